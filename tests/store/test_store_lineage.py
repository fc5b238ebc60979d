"""Copies and old disks of a store whose `lineage` names another location, or is missing."""

import shutil
from contextlib import closing

from harness.cluster import ClusterConfig, Coordinator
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


def test_backup_over_a_moved_idle_store_replays_no_commit(tmp_path):
    store, backup = tmp_path / "store", tmp_path / "backup"
    run_statements(store, tmp_path, "CREATE VIEW kept AS SELECT 1")
    copy_store(store, backup)
    run_statements(store, tmp_path, "DROP VIEW kept")
    store = store.rename(tmp_path / "moved")
    assert run_statements(store, tmp_path) == []
    copy_store(backup, store)
    assert run_statements(store, tmp_path) is None
    (store / "catalog" / f"{2:020}").unlink()
    (store / "catalog" / f"{3:020}").unlink()
    assert run_statements(store, tmp_path) == ["kept"]


def test_earlier_releases_empty_disk_is_refused(tmp_path):
    store, snapshot = tmp_path / "store", tmp_path / "snapshot"
    run_statements(store, tmp_path)
    # 0.5.0 wrote no `lineage`.
    shutil.copytree(store, snapshot, ignore=shutil.ignore_patterns("lineage"))
    run_statements(store, tmp_path, "CREATE VIEW confirmed AS SELECT 1")
    shutil.rmtree(store)
    snapshot.rename(store)
    assert run_statements(store, tmp_path) is None
