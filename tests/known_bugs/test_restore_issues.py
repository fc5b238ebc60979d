"""Copies and old disks of a store that a coordinator takes for what they are not."""

import shutil
from contextlib import closing

from known_issues import check_equal, deterministic_issue

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.process import wait_until


@deterministic_issue
def test_restored_empty_snapshot_admits_every_coordinator(tmp_path):
    store, snapshot, state_directory = tmp_path / "store", tmp_path / "snapshot", tmp_path / "first"
    config = ClusterConfig(worker_count=0, store=store)
    with Cluster(config, state_directory):
        wait_until((store / "probe").exists, "the store is in use")
    shutil.copytree(store, snapshot)
    with Cluster(config, state_directory) as cluster:
        cluster.execute("CREATE SCHEMA later")
        wait_until(lambda: list(state_directory.glob(".stores/*/record")), "the commit is recorded")
    shutil.rmtree(store)
    snapshot.rename(store)
    (store / "probe").unlink()
    with Cluster(config, tmp_path / "second"):
        wait_until((store / "probe").exists, "the restored store is in use")
        with closing(Coordinator(config, state_directory, 9)) as coordinator:
            wait_until(
                lambda: "coordinator ready" in coordinator.read_log() or not coordinator.is_running(),
                "the start ends",
            )
            check_equal(coordinator.is_running(), True)
