"""A backup that is copied over a longer catalog of an earlier release replays its abandoned versions.

--control   copies it to an empty destination
"""

import shutil
import sys
import tempfile
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.store_documents import encode_document


def main():
    with tempfile.TemporaryDirectory() as name:
        store, backup = Path(name) / "restored/store", Path(name) / "store"
        with Cluster(ClusterConfig(worker_count=0), store.parent) as cluster:
            cluster.execute("CREATE VIEW kept AS SELECT 1")
        (backup / "catalog").mkdir(parents=True)
        if "--control" not in sys.argv:
            transaction = {
                "nonce": 2,
                "changes": [{"change": "set_relation", "name": "kept", "relation": None}],
            }
            (backup / f"catalog/{2:020}").write_bytes(encode_document("catalog", transaction))
        shutil.copy(store / "catalog_head", backup)
        shutil.copytree(store / "catalog", backup / "catalog", dirs_exist_ok=True)
        with Cluster(ClusterConfig(worker_count=0), backup.parent) as cluster:
            sys.exit(cluster.fetch_rows("SELECT name FROM system.relations") != [("kept",)])


if __name__ == "__main__":
    main()
