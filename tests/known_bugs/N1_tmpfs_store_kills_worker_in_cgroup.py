"""A worker must survive in a cgroup of its cap (M1, B1).

Trigger: a directory store on tmpfs, such as /dev/shm or a Kubernetes emptyDir in memory, and a table or result larger than
the worker's free memory. The kernel kills the worker, since the parts that it wrote are charged to its cgroup and cannot be
evicted. The retry then kills the next worker. A spill directory on tmpfs is refused for this reason, but a store is not.
Cause: PartFile::write_buffer (crates/store/src/part_file.rs) writes parts from the worker's process, and neither
Worker::attach_store nor the coordinator calls find_memory_file_system (crates/spill/src/file_system.rs) for the store.

--control   the store is on a disk
It needs root, for cgroups and for a tmpfs in a private mount namespace.
"""

import ctypes
import sys
import tempfile
import traceback
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_command

CLONE_NEWNS = 0x20000
SQL = "CREATE TABLE large AS SELECT md5(n || '-' || k) FROM numbers, generate_series(1, 16) k"


def run_case(directory, disk):
    (directory / "tables").mkdir()
    duckdb.sql(f"COPY (SELECT range AS n FROM range(1000000)) TO '{directory}/tables/numbers.parquet'")
    config = ClusterConfig(data=directory / "tables", store=disk / "store", use_cgroups=True)
    with Cluster(config, directory) as cluster:
        try:
            cluster.execute(SQL)
        except psycopg.Error as error:
            print(error.sqlstate, error)
        kill_count = sum(worker.cgroup.read_oom_kill_count() for worker in cluster.workers)
        print(f"expected: 0 workers killed\ngot: {kill_count}")
        return int(kill_count > 0)


if __name__ == "__main__":
    try:
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        run_command("mount", "--make-rprivate", "/")
        with tempfile.TemporaryDirectory() as name:
            (disk := Path(name) / "disk").mkdir()
            run_command(
                "mount", *(["--bind", disk] if "--control" in sys.argv else ["-t", "tmpfs", "tmpfs"]), disk
            )
            try:
                status = run_case(Path(name), disk)
            finally:
                run_command("umount", "--lazy", disk)
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
