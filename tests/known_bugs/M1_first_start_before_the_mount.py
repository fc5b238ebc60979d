"""The first coordinator on a machine creates an empty store if the store is not mounted, unless /etc/fstab has the mount.

--control   an earlier coordinator on that machine has seen the mount
"""

import sys
import tempfile
import traceback
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.mounts import restart_in_namespace
from harness.process import wait_until


def check_bug(root):
    (root / "disk").mkdir()
    config = ClusterConfig(store=root / "mount/store", worker_count=0)
    with Cluster(config, root / "state") as cluster:
        restart_in_namespace(cluster, cluster.coordinators[0], f"mount --bind {root}/disk {root}/mount")
        cluster.execute("CREATE VIEW earlier AS SELECT 1")
    config.store.rename(root / "unused")
    (root / "other").mkdir()
    other = Coordinator(config, root / ("state" if "--control" in sys.argv else "other"), 1)
    try:
        wait_until(lambda: "ready" in other.read_log() or not other.is_running(), "the start has ended")
    finally:
        other.close()
    return (config.store / "format").exists()


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_bug_present = check_bug(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_bug_present))
