"""A coordinator creates a store under an unmounted mount point of /etc/fstab whose path contains a symbolic link.

Promise: docs/store.md ("it refuses an empty mount point of /etc/fstab"); README's M1 excludes such mounts.
Trigger: /etc/fstab names LINK/mount, which mount(8) accepts, and the coordinator starts before the mount.
Cause: record_mount_points (crates/storage/src/mounts.rs) keeps the paths as written, and check_mount compares them with
a canonical path.

--control   /etc/fstab has the canonical path
"""

import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import start_in_namespace
from harness.process import is_listening, wait_until


def check_bug(root):
    (root / "volumes/mount").mkdir(parents=True)
    (root / "link").symlink_to("volumes")
    mount_point = root / ("volumes" if "--control" in sys.argv else "link") / "mount"
    (root / "fstab").write_text(f"server:/export {mount_point} nfs nofail 0 0\n")
    config = ClusterConfig(store=mount_point / "store", worker_count=0)
    with Cluster(config, root / "state") as cluster:
        [coordinator] = cluster.coordinators
        coordinator.kill()
        shutil.rmtree(config.store)
        start_in_namespace(coordinator, f"mount --bind {root}/fstab /etc/fstab")
        wait_until(lambda: is_listening(cluster.port) or not coordinator.is_running(), "the start has ended")
        assert coordinator.is_running() or "is not mounted" in coordinator.read_log()
        return (config.store / "format").exists()


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_bug_present = check_bug(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_bug_present))
