"""A coordinator that starts before its store is mounted creates an empty store, unless /etc/fstab has the mount.

A rename stands in for the missing mount, since a new process sees the same in both cases.

--control   the store is present at the restart
"""

import sys
import tempfile
import traceback
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import is_listening, wait_until


def check_bug(root):
    mount_point = root / "mount"
    with Cluster(ClusterConfig(store=mount_point / "store", worker_count=1), root / "state") as cluster:
        cluster.execute("CREATE VIEW earlier AS SELECT 1")
        [coordinator] = cluster.coordinators
        coordinator.stop()
        if "--control" not in sys.argv:
            mount_point.rename(root / "disk")
            mount_point.mkdir()
        coordinator.start()
        wait_until(lambda: is_listening(cluster.port) or not coordinator.is_running(), "the start has ended")
        try:
            cluster.execute("TABLE earlier")
        except psycopg.Error as error:
            return error.sqlstate == "42P01"
    return False


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_bug_present = check_bug(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_bug_present))
