"""No confirmed commit is on a disk that a mount hides."""

import shutil
import subprocess
import sys
from contextlib import suppress
from itertools import count

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import require_mount_namespace, restart_in_namespace, start_in_namespace

REMOUNTING_SCRIPT = """
import ctypes, random, sys, time
libc, (disk, mount_point), generator = ctypes.CDLL(None), map(str.encode, sys.argv[1:]), random.Random(1)
for _ in range(1500):
    time.sleep(generator.uniform(0, 0.004))
    assert libc.umount2(mount_point, 2) == 0
    time.sleep(generator.uniform(0, 0.0005))
    assert libc.mount(disk, mount_point, None, 4096, None) == 0
"""


def start_on_mount(tmp_path):
    """Return a cluster whose store is on `tmp_path/disk`, which its coordinator has at `tmp_path/mount`."""
    require_mount_namespace()
    cluster = Cluster(ClusterConfig(store=tmp_path / "mount/store", worker_count=0), tmp_path)
    cluster.coordinators[0].kill()
    (tmp_path / "mount").rename(tmp_path / "disk")
    (tmp_path / "mount").mkdir()
    restart_in_namespace(cluster, cluster.coordinators[0], f"mount --bind {tmp_path}/disk {tmp_path}/mount")
    return cluster


def list_views(cluster):
    return {name for (name,) in cluster.fetch_rows("SELECT name FROM system.relations")}


def test_brief_unmounts_divert_no_write(tmp_path):
    with start_on_mount(tmp_path) as cluster:
        [coordinator], confirmed_names, indexes = cluster.coordinators, set(), count()
        command = [
            "nsenter",
            f"--target={coordinator.pid}",
            "--mount",
            sys.executable,
            "-c",
            REMOUNTING_SCRIPT,
        ]
        with (
            cluster.connect() as connection,
            subprocess.Popen([*command, tmp_path / "disk", tmp_path / "mount"]) as remounts,
        ):
            while remounts.poll() is None or not confirmed_names:
                with suppress(psycopg.errors.IoError, psycopg.errors.StatementCompletionUnknown):
                    connection.execute(f"CREATE VIEW {(name := f'view_{next(indexes)}')} AS SELECT 1")
                    confirmed_names.add(name)
        assert remounts.returncode == 0
        assert not list((tmp_path / "mount").iterdir())
        coordinator.kill()
        coordinator.start()
        cluster.wait_until_whole()
        assert confirmed_names <= list_views(cluster)


def test_mount_that_returns_over_a_restored_store_is_refused(tmp_path):
    with start_on_mount(tmp_path) as cluster:
        [coordinator] = cluster.coordinators
        cluster.execute("CREATE VIEW earlier AS SELECT 1")
        coordinator.kill()
        shutil.copytree(
            tmp_path / "disk/store", tmp_path / "mount/store", ignore=shutil.ignore_patterns("probe")
        )
        del coordinator.command[:6]
        coordinator.start()
        cluster.wait_until_whole()
        cluster.execute("CREATE VIEW later AS SELECT 1")
        coordinator.kill()
        start_in_namespace(coordinator, f"mount --bind {tmp_path}/disk {tmp_path}/mount")
        assert coordinator.popen.wait(30) == 1
        assert "whose commits it would hide" in coordinator.read_log()
        del coordinator.command[:6]
        coordinator.start()
        cluster.wait_until_whole()
        assert list_views(cluster) == {"earlier", "later"}
