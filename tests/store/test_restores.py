"""A restore gives the state of the backup, whatever its destination held. A loss of commits is refused."""

import os
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.process import wait_until
from harness.session import fetch_with_id, raises_sqlstate

BACKUP_NAMES = ["format", "catalog_head", "checkpoint", "catalog"]


def copy_store(source, destination, names=BACKUP_NAMES):
    """Copy as 0.5.0 documented it, which deletes only `probe`."""
    for name in names:
        for key in source.list_keys(""):
            if key.partition("/")[0] == name and "#" not in key:
                destination.write_object(key, source.read_object(key))
    if "probe" in destination.list_keys(""):
        destination.filesystem.delete_file("probe")


def build_config(store):
    arguments = ["--orphan-timeout=3s", "--result-retention=4s"]
    return ClusterConfig(
        store=store.url, environment=store.environment, worker_count=0, coordinator_arguments=arguments
    )


def run_statements(store, directory, *statements):
    """Run `statements` until the checkpoint includes them, and return the views that exist then."""
    with Cluster(build_config(store), directory) as cluster:
        for sql in statements:
            cluster.execute(sql)
        expected = f'"version":{int(max(store.list_keys("catalog")).split("/")[1][:20])},'.encode()
        wait_until(
            lambda: "checkpoint" in store.list_keys("") and expected in store.read_object("checkpoint"),
            "a checkpoint",
        )
        wait_until(lambda: store.list_keys("reserve"), "the collector has run")
        return sorted(name for (name,) in cluster.fetch_rows("SELECT name FROM system.relations"))


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("new_views", [[], ["new"]])
def test_backup_over_a_tested_one_has_nothing_of_the_test(
    store, create_store, tmp_path, has_checkpoint, new_views
):
    backup, second_copy = create_store(), create_store()
    names = [name for name in BACKUP_NAMES if has_checkpoint or name != "checkpoint"]
    run_statements(store, tmp_path, "CREATE VIEW kept AS SELECT 1")
    copy_store(store, backup, names)
    run_statements(backup, tmp_path, "CREATE VIEW tested AS SELECT 1", "DROP VIEW kept")
    run_statements(store, tmp_path, *(f"CREATE VIEW {name} AS SELECT 1" for name in new_views))
    copy_store(store, backup, names)
    copy_store(backup, second_copy)
    for restored in (backup, second_copy):
        assert run_statements(restored, tmp_path) == ["kept", *new_views]


def test_restore_over_the_store_undoes_later_commits(store, create_store, tmp_path):
    run_statements(store, tmp_path, "CREATE VIEW kept AS SELECT 1")
    copy_store(store, backup := create_store())
    run_statements(store, tmp_path, "DROP VIEW kept", "CREATE VIEW later AS SELECT 1")
    copy_store(backup, store)
    for key in set(store.list_keys("")) - set(backup.list_keys("")):
        store.filesystem.delete_file(key)
    assert run_statements(store, tmp_path, "CREATE VIEW new AS SELECT 1") == ["kept", "new"]
    assert run_statements(store, tmp_path) == ["kept", "new"]


def test_snapshot_whose_head_lags_keeps_every_commit(store, tmp_path):
    run_statements(store, tmp_path, "CREATE VIEW first AS SELECT 1")
    old_head = store.read_object("catalog_head")
    run_statements(store, tmp_path, "CREATE VIEW second AS SELECT 1")
    store.write_object("catalog_head", old_head)
    store.filesystem.delete_file("probe")
    assert run_statements(store, tmp_path) == ["first", "second"]


def test_store_is_upgraded_again_after_a_rollback(tmp_path):
    for _ in range(2):
        shutil.copytree(Path(__file__).with_name("released_store_edab888"), tmp_path / "store")
        with Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster:
            wait_until((tmp_path / "store/lineage").exists, "the store has a lineage id", 20)
            cluster.execute("CREATE VIEW trial AS SELECT 1")
        shutil.rmtree(tmp_path / "store")


def test_overtaken_head_is_written_again(store, tmp_path):
    with Cluster(build_config(store), tmp_path) as cluster:
        heads = []
        for name in ["first", "second"]:
            cluster.execute(f"CREATE VIEW {name} AS SELECT 1")
            heads.append(store.read_object("catalog_head"))
        store.write_object("catalog_head#1", heads[0])
        store.filesystem.move("catalog_head#1", "catalog_head")
        wait_until(
            lambda: store.read_object("catalog_head") == heads[1], "the head names the newest version", 20
        )


def test_loss_of_the_newest_writes_is_noticed_at_a_restart(store, tmp_path):
    run_statements(store, tmp_path, "CREATE VIEW durable AS SELECT 1")
    durable_objects = {key: store.read_object(key) for key in ["catalog_head", "checkpoint"]}
    with Cluster(build_config(store), tmp_path) as cluster:
        cluster.execute("CREATE VIEW lost AS SELECT 1")
    store.filesystem.delete_file(lost_key := max(store.list_keys("catalog")))
    for key, content in durable_objects.items():
        store.write_object(key, content)
    with closing(Coordinator(build_config(store), tmp_path, 1)) as coordinator:
        assert coordinator.popen.wait(30) == 1
        assert f"has lost the committed transaction {lost_key}" in coordinator.read_log()
    store.filesystem.delete_file("probe")
    assert run_statements(store, tmp_path) == ["durable"]


def test_lost_write_of_the_checkpoint_is_repeated(store, tmp_path):
    run_statements(store, tmp_path, "CREATE VIEW first AS SELECT 1")
    old_content = store.read_object("checkpoint")
    with Cluster(build_config(store), tmp_path) as cluster:
        cluster.execute("CREATE VIEW second AS SELECT 1")
        wait_until(lambda: b"second" in store.read_object("checkpoint"), "the checkpoint has the view")
        store.write_object("checkpoint#1", old_content)
        store.filesystem.move("checkpoint#1", "checkpoint")
        wait_until(lambda: b"second" in store.read_object("checkpoint"), "the checkpoint has it again", 20)


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
def test_running_coordinator_of_format_1_reads_no_new_result(start_cluster):
    with (
        start_cluster(
            worker_count=1, binary_directory=os.environ["HARNESS_FORMAT_1_BINARY_DIRECTORY"]
        ) as old,
        start_cluster(worker_count=1) as new,
        new.connect() as connection,
    ):
        query_id, _ = fetch_with_id(connection, "TABLE shipments")
        with raises_sqlstate("0A000", "format version"):
            old.execute(f"SELECT * FROM query_result('{query_id}')")
