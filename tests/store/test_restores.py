"""A restore gives the state of the backup, whatever its destination held. A loss of commits is refused."""

import os
import shutil
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import pytest

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.memory_bucket import MemoryBucket
from harness.process import run_plimsoll, wait_until
from harness.session import Store, fetch_with_id, raises_sqlstate
from harness.store_documents import decode_document, encode_document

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


def test_restored_tables_have_the_rows_of_the_backup(store, create_store, tmp_path):
    """First in a backup on which a coordinator has run, and then over the store itself."""
    backup, names = create_store(), [*BACKUP_NAMES, "tables"]

    def check_and_change_tables(location):
        with Cluster(replace(build_config(location), worker_count=1), tmp_path) as cluster:
            assert cluster.fetch_value("SELECT sum(n) FROM invoices") == 5050
            assert cluster.fetch_rows("TABLE fees") == [(10,)]
            cluster.execute("INSERT INTO fees VALUES (999); DROP TABLE invoices")

    with Cluster(replace(build_config(store), worker_count=1), tmp_path) as cluster:
        cluster.execute("CREATE TABLE invoices AS SELECT n FROM generate_series(1, 100) AS n")
        cluster.execute("CREATE TABLE fees AS SELECT 10 AS amount")
    for _ in range(2):
        copy_store(store, backup, names)
        check_and_change_tables(backup)
    copy_store(store, backup := create_store(), names)
    check_and_change_tables(store)
    copy_store(backup, store, names)
    for key in set(store.list_keys("")) - set(backup.list_keys("")):
        store.filesystem.delete_file(key)
    check_and_change_tables(store)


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
    # This equals a backup without a checkpoint that was copied over its store.
    check_start_refused(build_config(store), tmp_path, "as in a snapshot, delete catalog_head")
    store.filesystem.delete_file("catalog_head")
    assert run_statements(store, tmp_path) == ["first", "second"]


def write_released_store(store, name, omitted_names=()):
    """Replace the content of `store`. The objects get new modification times."""
    for key in store.list_keys(""):
        store.filesystem.delete_file(key)
    directory = Path(__file__).with_name(name)
    for path in sorted(directory.rglob("*")):
        if path.is_file() and path.name not in omitted_names:
            store.write_object(str(path.relative_to(directory)), path.read_bytes())


def try_upgrade(store, state_directory):
    with Cluster(build_config(store), state_directory) as cluster:
        wait_until(lambda: "lineage" in store.list_keys(""), "the store has a lineage id", 20)
        cluster.execute("CREATE VIEW trial AS SELECT 1")
        version = decode_document(store.read_object("catalog_head"))["version"]

        def is_recorded(path):
            return decode_document(path.read_bytes())["head"]["version"] == version

        wait_until(lambda: any(map(is_recorded, state_directory.glob(".stores/*/record"))), "a record")


def write_later_probe(store):
    """A bucket's times are whole seconds, so the probe is written until its time has advanced by two."""

    def write_probe():
        store.write_object("probe", encode_document("store", {}))
        return store.filesystem.get_file_info("probe").mtime.timestamp()

    start_time = write_probe()
    wait_until(lambda: write_probe() >= start_time + 2, "the store's clock has advanced")


def append_released_version(store, format_version, store_url=None):
    """Commit an empty transaction, as 0.4.0 and 0.5.0 do when they start on a backup."""
    key = max(store.list_keys("catalog"))
    version, parent = int(key.partition("/")[2]) + 1, decode_document(store.read_object(key))
    transaction = {"nonce": 7, "parent_nonce": parent["nonce"], "store_url": store_url, "changes": []}
    store.write_object(f"catalog/{version:020}", encode_document("catalog", transaction, format_version))
    store.write_object("catalog_head", encode_document("head", {"version": version, "nonce": 7}))


@pytest.mark.parametrize(
    ("name", "format_version"),
    [("released_store_73f8706", 1), ("released_store_edab888", 1), ("released_store_3760657", 2)],
)
def test_store_is_upgraded_again_after_a_rollback(store, tmp_path, name, format_version):
    write_released_store(store, name)
    try_upgrade(store, tmp_path)
    write_released_store(store, name, ["probe"])
    append_released_version(store, format_version)
    try_upgrade(store, tmp_path)


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
def test_second_upgrade_starts_once_the_probe_is_deleted(tmp_path):
    store, backup = (Store.create(tmp_path / name, None) for name in ["store", "backup"])
    old_directory = os.environ["HARNESS_FORMAT_1_BINARY_DIRECTORY"]
    old_config = ClusterConfig(worker_count=0, binary_directory=old_directory, creates_store=False)
    with Cluster(old_config, tmp_path) as cluster:
        cluster.execute("CREATE VIEW first AS SELECT 1")
    (tmp_path / "backup").mkdir()
    copy_store(store, backup)
    try_upgrade(store, tmp_path)
    (tmp_path / "store").rename(tmp_path / "abandoned")
    shutil.copytree(backup.url, store.url)
    with Cluster(old_config, tmp_path) as cluster:
        cluster.execute("CREATE VIEW later AS SELECT 1")
        wait_until((tmp_path / "store/probe").exists, "the earlier release has written its probe")
    store.filesystem.delete_file("probe")
    assert run_statements(store, tmp_path) == ["first", "later"]
    shutil.rmtree(store.url)
    (tmp_path / "abandoned").rename(store.url)
    check_start_refused(build_config(store), tmp_path, "was replaced by a new or restored one")


@pytest.mark.parametrize("name", ["released_store_edab888", "released_store_3760657"])
def test_old_disk_with_a_new_probe_is_no_rollback(store, tmp_path, name):
    write_released_store(store, name)
    try_upgrade(store, tmp_path)
    write_released_store(store, name)
    write_later_probe(store)
    check_start_refused(build_config(store), tmp_path)


@pytest.mark.parametrize("is_first_coordinator", [True, False])
def test_copy_of_an_earlier_version_is_no_rollback(store, tmp_path, is_first_coordinator):
    write_released_store(store, "released_store_3760657")
    append_released_version(store, 2)
    if not is_first_coordinator:
        run_statements(store, tmp_path / "first")
    try_upgrade(store, tmp_path)
    write_released_store(store, "released_store_3760657")
    write_later_probe(store)
    check_start_refused(build_config(store), tmp_path)


@pytest.mark.parametrize("store_url", [None, "file:///tested"])
def test_copy_of_a_store_that_forked_before_the_upgrade_is_refused(store, tmp_path, store_url):
    """It is an abandoned store, or a backup that was tested elsewhere."""
    write_released_store(store, "released_store_3760657")
    try_upgrade(store, tmp_path)
    write_released_store(store, "released_store_3760657")
    append_released_version(store, 2, store_url)
    write_later_probe(store)
    check_start_refused(build_config(store), tmp_path)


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


def create_recorded_view(cluster):
    """A commit waits only a second for the state directory."""

    def read_records():
        return [path.read_bytes() for path in cluster.state_directory.glob(".stores/*/record")]

    cluster.execute("CREATE VIEW earlier AS SELECT 1")
    records = wait_until(read_records, "the store is recorded")
    cluster.execute("CREATE VIEW confirmed AS SELECT 1")
    wait_until(lambda: read_records() != records, "the commit is recorded")


def check_start_refused(config, state_directory, message="has lost the committed transaction"):
    with closing(Coordinator(config, state_directory, 9)) as coordinator:
        assert coordinator.popen.wait(60) == 1
        assert message in coordinator.read_log()


@pytest.mark.parametrize("name", ["released_store_edab888", "released_store_3760657"])
def test_disk_from_before_the_upgrade_is_refused(tmp_path, name):
    config, store = ClusterConfig(worker_count=0), tmp_path / "store"
    shutil.copytree(Path(__file__).with_name(name), store)
    with Cluster(config, tmp_path) as cluster:
        create_recorded_view(cluster)
    store.rename(tmp_path / "right")
    shutil.copytree(Path(__file__).with_name(name), store)
    check_start_refused(config, tmp_path)
    shutil.rmtree(store)
    (tmp_path / "right").rename(store)
    (store / "lineage").write_text("damaged")
    with Cluster(config, tmp_path) as cluster:
        cluster.execute("DROP VIEW confirmed")
        wait_until(lambda: (store / "lineage").read_text() != "damaged", "the id is written again")


@pytest.mark.parametrize("is_id_replaced", [False, True])
def test_second_coordinator_ends_no_check_of_the_first(tmp_path, is_id_replaced):
    store, first_state = tmp_path / "store", tmp_path / "first"
    config = ClusterConfig(store=store, worker_count=0, coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, first_state) as first, Cluster(config, tmp_path / "second"):
        first.execute("CREATE VIEW early AS SELECT 1")
        if is_id_replaced:
            # Each of the coordinators that start together on a backup writes one.
            (store / "lineage#1").write_bytes(encode_document("lineage", {"id": 1234567890123}))
            (store / "lineage#1").rename(store / "lineage")
            [record] = wait_until(lambda: list(first_state.glob(".stores/*/record")), "the store is recorded")
            wait_until(lambda: "1234567890123" in record.read_text(), "the id is adopted")
        wait_until((store / "probe").exists, "the store is in use")
        head, paths = (store / "catalog_head").read_bytes(), set(store.glob("catalog/*"))
        create_recorded_view(first)
    for path in set(store.glob("catalog/*")) - paths:
        path.unlink()
    (store / "checkpoint").unlink(missing_ok=True)
    (store / "catalog_head").write_bytes(head)
    check_start_refused(config, first_state)


@pytest.mark.parametrize(
    ("keeps_later_commits", "has_checkpoint", "is_moved"),
    [
        (False, True, False),
        (True, True, False),
        (False, False, False),
        (False, True, True),
        (True, False, True),
    ],
)
def test_restore_that_leaves_later_commits_is_refused(
    store, create_store, tmp_path, keeps_later_commits, has_checkpoint, is_moved
):
    run_statements(store, tmp_path, "CREATE VIEW kept AS SELECT 1")
    names = [name for name in BACKUP_NAMES if has_checkpoint or name != "checkpoint"]
    copy_store(store, backup := create_store(), names)
    run_statements(store, tmp_path, "DROP VIEW kept", "CREATE VIEW later AS SELECT 1")
    copy_store(backup, store)
    if is_moved:
        copy_store(store, moved := create_store(), [*BACKUP_NAMES, "reserve", "lineage"])
        store = moved
    last_key = max(backup.list_keys("catalog"))
    for _ in range(2):
        check_start_refused(build_config(store), tmp_path, f"the versions after {last_key}")
    later_keys = [key for key in store.list_keys("catalog") if key > last_key]
    for key in ["catalog_head"] if keeps_later_commits else later_keys:
        store.filesystem.delete_file(key)
    assert run_statements(store, tmp_path) == ["later" if keeps_later_commits else "kept"]


def test_backup_over_a_store_that_has_moved_and_committed_since_is_refused(store, create_store, tmp_path):
    run_statements(store, tmp_path, "CREATE VIEW kept AS SELECT 1")
    copy_store(store, backup := create_store())
    run_statements(store, tmp_path, "DROP VIEW kept")
    copy_store(store, moved := create_store(), [*BACKUP_NAMES, "reserve", "lineage"])
    moved.write_object("probe", store.read_object("probe"))
    run_statements(moved, tmp_path, "CREATE VIEW after_move AS SELECT 1")
    copy_store(backup, moved)
    check_start_refused(
        build_config(moved), tmp_path, f"the versions after {max(backup.list_keys('catalog'))}"
    )


def test_backup_from_before_the_migration_over_its_store_is_refused(store, create_store, tmp_path):
    write_released_store(backup := create_store(), "released_store_edab888", ["probe"])
    write_released_store(store, "released_store_edab888")
    expected = run_statements(store, tmp_path)
    run_statements(store, tmp_path, "DROP VIEW summary CASCADE")
    copy_store(backup, store)
    last_key = max(backup.list_keys("catalog"))
    check_start_refused(build_config(store), tmp_path, f"the versions after {last_key}")
    for key in store.list_keys("catalog"):
        if key > last_key:
            store.filesystem.delete_file(key)
    assert run_statements(store, tmp_path) == expected


def test_backup_under_load_opens_where_an_earlier_one_was_tested(store, create_store, tmp_path):
    run_statements(store, tmp_path, "CREATE VIEW kept AS SELECT 1")
    copy_store(store, backup := create_store())
    run_statements(backup, tmp_path, "CREATE VIEW tested AS SELECT 1")
    copy_store(store, backup, ["format", "catalog_head", "checkpoint"])
    run_statements(store, tmp_path, "CREATE VIEW concurrent AS SELECT 1")
    copy_store(store, backup, ["catalog"])
    assert run_statements(backup, tmp_path) == ["concurrent", "kept"]


def test_no_store_is_created_in_a_bucket_that_has_lost_its_disk(tmp_path):
    with MemoryBucket() as bucket:
        config = ClusterConfig(
            store="s3://bucket/store", worker_count=0, environment=bucket.client_environment
        )
        with Cluster(config, tmp_path) as cluster:
            create_recorded_view(cluster)
        bucket.objects.clear()
        bucket.add_objects([])
        check_start_refused(config, tmp_path, "plimsoll init --store s3://bucket/store")
        assert not bucket.objects
        environment = {**config.environment, "STATE_DIRECTORY": str(tmp_path)}
        run_plimsoll("init", f"--store={config.store}", environment=environment)
        with Cluster(config, tmp_path) as cluster:
            cluster.execute("CREATE VIEW confirmed AS SELECT 2")
