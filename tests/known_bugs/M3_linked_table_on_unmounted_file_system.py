"""A table of --data that is a symbolic link into an unmounted file system appears to have no columns.

Promise: K1, docs/clients.md ("A storage error in one of them fails the query") and docs/cluster.md (58030 for the
tables at, above or below the mount point).
Trigger: data/archive is a link to MOUNT/archive, and MOUNT is unmounted.
Cause: check_mount (crates/storage/src/mounts.rs:57) takes the ancestors of the link's path, not of its target, so it
examines --data. The table fails with 42P01, which describe_relations takes for an invalid relation.

--control   an external table names MOUNT/archive directly
"""

import sys
import tempfile
import traceback
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import restart_in_namespace, run_in_namespace

SQL = "SELECT column_name FROM information_schema.columns WHERE table_name = 'archive'"


def fetch_outcome(cluster, sql):
    try:
        return cluster.fetch_rows(sql)
    except psycopg.Error as error:
        return error.sqlstate


def check_bug(root):
    for name in ("disk/archive", "mount", "data"):
        (root / name).mkdir(parents=True)
    pq.write_table(pa.table({"value": [1]}), root / "disk/archive/0.parquet")
    arguments = [f"--external-location={root}/mount"]
    config = ClusterConfig(data=root / "data", worker_count=1, coordinator_arguments=arguments)
    with Cluster(config, root / "state") as cluster:
        [coordinator] = cluster.coordinators
        restart_in_namespace(cluster, coordinator, f"mount --bind {root}/disk {root}/mount")
        if "--control" in sys.argv:
            cluster.execute(f"CREATE EXTERNAL TABLE archive LOCATION '{root}/mount/archive'")
        else:
            (root / "data/archive").symlink_to(root / "mount/archive")
        assert cluster.fetch_rows(SQL) == [("value",)]
        run_in_namespace(coordinator, "umount", root / "mount")
        outcomes = [fetch_outcome(cluster, sql) for sql in (SQL, "TABLE archive")]
    print("columns, rows:", outcomes)
    return outcomes[0] == []


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_bug_present = check_bug(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_bug_present))
