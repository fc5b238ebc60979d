"""A view that 7eb0671 stored has other names for its unaliased casts of CASE.

A view stores only its text. 73f8706 adopted PostgreSQL's names, and the catalog does not record which names
a view's users have seen.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT
from harness.store_documents import encode_document


def write_store(directory, sql):
    shutil.copytree(REPOSITORY_ROOT / "tests/store/released_store", directory)
    definition = {"kind": "view", "sql": sql, "column_names": [], "dependencies": []}
    change = {"change": "set_relation", "name": "v", "relation": {"owner": "admin", "definition": definition}}
    document = encode_document("catalog", {"nonce": 1, "changes": [change]})
    (directory / "catalog" / f"{13:020}").write_bytes(document)


def main():
    alias = ' AS "case"' if "--control" in sys.argv else ""
    with tempfile.TemporaryDirectory() as name:
        write_store(store := Path(name, "released"), f"SELECT CASE WHEN true THEN 1 END::int{alias}")
        config = ClusterConfig(store=str(store), admin_password="admin-password", worker_count=1)
        with Cluster(config, Path(name, "state")) as cluster:
            try:
                return int(cluster.fetch_rows('SELECT "case" FROM v') != [(1,)])
            except psycopg.errors.UndefinedColumn as error:
                print(error)
                return 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
