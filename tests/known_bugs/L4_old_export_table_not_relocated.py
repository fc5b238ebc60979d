"""In a backup from before the upgrade, an external table over `exports/` names the original store.

--control   restores the backup at its original location
"""

import sys
import tempfile
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.store_documents import encode_document


def main():
    with tempfile.TemporaryDirectory() as name:
        store = Path(name) / "store"
        original = store if "--control" in sys.argv else Path(name) / "original"
        for prefix in ["catalog", "exports"]:
            (store / prefix).mkdir(parents=True)
        pq.write_table(pa.table({"one": [1]}), store / "exports/one.parquet")
        definition = {"kind": "external", "location": f"file://{original}/exports/one.parquet", "columns": []}
        change = {
            "change": "set_relation",
            "name": "exported",
            "relation": {"owner": "", "definition": definition},
        }
        (store / f"catalog/{1:020}").write_bytes(
            encode_document("catalog", {"nonce": 1, "changes": [change]})
        )
        with Cluster(ClusterConfig(worker_count=1), Path(name)) as cluster:
            try:
                sys.exit(cluster.fetch_rows("TABLE exported") != [(1,)])
            except psycopg.errors.InsufficientPrivilege as error:
                sys.exit(str(error))


if __name__ == "__main__":
    main()
