"""Copies and old disks of a store that a coordinator takes for what they are not."""

import shutil
from contextlib import closing

from known_issues import check_equal, deterministic_issue

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.process import wait_until


def copy_store(source, destination):
    shutil.copytree(source / "catalog", destination / "catalog", dirs_exist_ok=True)
    for name in ["format", "catalog_head", "checkpoint"]:
        if (source / name).exists():
            shutil.copy(source / name, destination)
    (destination / "probe").unlink(missing_ok=True)


def run_statements(store, state_directory, *statements):
    """Return the names of the relations afterwards, or None if the start is refused."""
    with closing(Coordinator(ClusterConfig(store=store), state_directory, 0)) as coordinator:
        wait_until(
            lambda: "coordinator ready" in coordinator.read_log() or not coordinator.is_running(),
            "the start ends",
        )
        coordinator.log_path.unlink()
        if not coordinator.is_running():
            return None
        for sql in statements:
            coordinator.execute(sql)
        wait_until((store / "reserve/0").exists, "the collector has run")
        wait_until(lambda: str(store) in (store / "lineage").read_text(), "the location is recorded")
        return [name for (name,) in coordinator.fetch_rows("SELECT name FROM system.relations")]


@deterministic_issue
def test_backup_over_a_moved_idle_store_replays_no_commit(tmp_path):
    store, backup = tmp_path / "store", tmp_path / "backup"
    run_statements(store, tmp_path, "CREATE VIEW kept AS SELECT 1")
    copy_store(store, backup)
    run_statements(store, tmp_path, "DROP VIEW kept")
    store = store.rename(tmp_path / "moved")
    assert run_statements(store, tmp_path) == []
    copy_store(backup, store)
    if (names := run_statements(store, tmp_path)) is not None:
        check_equal(names, ["kept"])


@deterministic_issue
def test_earlier_releases_empty_disk_is_refused(tmp_path):
    store, snapshot = tmp_path / "store", tmp_path / "snapshot"
    run_statements(store, tmp_path)
    # 0.5.0 wrote no `lineage`.
    shutil.copytree(store, snapshot, ignore=shutil.ignore_patterns("lineage"))
    run_statements(store, tmp_path, "CREATE VIEW confirmed AS SELECT 1")
    shutil.rmtree(store)
    snapshot.rename(store)
    check_equal(run_statements(store, tmp_path), None)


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
