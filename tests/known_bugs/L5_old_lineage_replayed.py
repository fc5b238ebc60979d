"""A backup that an earlier release made over a longer catalog replays the abandoned versions.

The destination held versions 1 to 3. The store was then restored to version 1, and the earlier release committed
another version 2. journal/bugs/backups-of-earlier-releases.md shows why no coordinator can detect this.

--control   copies it to an empty destination
"""

import sys
import tempfile
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.store_documents import encode_document

VIEW = {
    "owner": "",
    "definition": {"kind": "view", "sql": "SELECT 1", "column_names": [], "dependencies": []},
}


def write_log(store, relations):
    for version, (name, relation) in enumerate(relations, 1):
        change = {"change": "set_relation", "name": name, "relation": relation}
        (store / f"catalog/{version:020}").write_bytes(
            encode_document("catalog", {"nonce": version, "changes": [change]})
        )


def main():
    with tempfile.TemporaryDirectory() as name:
        backup = Path(name) / "store"
        (backup / "catalog").mkdir(parents=True)
        if "--control" not in sys.argv:
            write_log(backup, [("kept", VIEW), ("abandoned", VIEW), ("kept", None)])
        write_log(backup, [("kept", VIEW), ("later", VIEW)])
        with Cluster(ClusterConfig(worker_count=0), backup.parent) as cluster:
            names = cluster.fetch_rows("SELECT name FROM system.relations ORDER BY 1")
            sys.exit(names != [("kept",), ("later",)])


if __name__ == "__main__":
    main()
