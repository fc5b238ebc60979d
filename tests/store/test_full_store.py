"""A full store frees its own space, and a hung file system fails an export."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.mounts import enter_mount_namespace
from harness.process import run_command, wait_until
from harness.session import ENDLESS_QUERY, Store, raises_sqlstate, run_in_background, watch_query_ids

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")

LARGE_SQL = "SELECT md5(value || '-' || n) FROM numbers, generate_series(1, {}) n"


@pytest.fixture
def mount_point(tmp_path):
    enter_mount_namespace()
    (directory := tmp_path / "objects").mkdir()
    yield directory
    run_command("umount", "--lazy", directory)


@pytest.fixture
def disk(mount_point, monkeypatch):
    """It holds the store, or MinIO's objects."""
    monkeypatch.setenv("PLIMSOLL_ALLOW_MEMORY_STORE", "true")
    run_command("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", mount_point)
    return mount_point


@pytest.fixture
def store(request, disk):
    with ExitStack() as stack:
        is_bucket = getattr(request, "param", None) == "s3"
        yield Store.create(disk / "store", stack.enter_context(Minio(disk.parent)) if is_bucket else None)


@pytest.fixture
def cluster(start_cluster, store):
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE small AS SELECT 1 AS one")
        yield cluster


def fill_disk(disk):
    with suppress(OSError), open(disk / "filler", "ab", buffering=0) as file:
        while True:
            file.write(bytes(4096))


def restart_on_full_disk(cluster, disk):
    cluster.coordinators[0].kill()
    fill_disk(disk)
    cluster.coordinators[0].start()
    cluster.wait_until_whole()


def wait_until_usable(cluster, disk, min_free_bytes):
    def is_free():
        # MinIO purges deleted objects only every five minutes.
        for path in disk.glob(".minio.sys/tmp/.trash/*"):
            with suppress(OSError):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        return shutil.disk_usage(disk).free > min_free_bytes

    wait_until(is_free, "the space is free", 60)
    assert cluster.fetch_rows("TABLE small") == [(1,)]


@pytest.mark.parametrize(
    ("store", "prefix"),
    [("directory", ""), ("directory", "CREATE TABLE large AS "), ("s3", "")],
    indirect=["store"],
)
def test_statement_that_fills_the_store_is_deleted(cluster, disk, prefix):
    with pytest.raises(psycopg.Error, match=r"No space left|cannot access results"):
        cluster.execute(prefix + LARGE_SQL.format(10))
    wait_until_usable(cluster, disk, 48 << 20)


@pytest.mark.parametrize("used_block_indexes", [[], [0, 1, 2]], ids=["whole_reserve", "half_reserve"])
def test_table_of_a_lost_coordinator_is_collected(cluster, store, disk, used_block_indexes):
    with cluster.connect() as connection:
        query_ids = watch_query_ids(connection)
        connection.execute(f"BEGIN; CREATE TABLE uncommitted AS {LARGE_SQL.format(2)}")
        query_id = query_ids.get_nowait()
        wait_until(lambda: store.is_claimed(query_id), "the table is claimed")
        wait_until(lambda: "reserve/0" in store.list_keys("reserve"), "the reserve is complete")
        cluster.coordinators[0].kill()
        for index in used_block_indexes:
            store.filesystem.delete_file(f"reserve/{index}")
        restart_on_full_disk(cluster, disk)
        connection.close()
    wait_until_usable(cluster, disk, 10 << 20)


@pytest.mark.parametrize("store", ["directory", "s3"], indirect=True)
def test_table_is_dropped(cluster, disk):
    cluster.execute(f"CREATE TABLE large AS {LARGE_SQL.format(2)}")
    restart_on_full_disk(cluster, disk)
    cluster.execute("DROP TABLE large")
    wait_until_usable(cluster, disk, 10 << 20)


def test_dropped_table_is_deleted_after_other_writes_have_used_the_reserve(cluster, store, disk):
    cluster.execute(f"CREATE TABLE large AS {LARGE_SQL.format(2)}")
    cluster.execute("DROP TABLE large")
    cluster.coordinators[0].kill()
    store.filesystem.delete_dir("reserve")
    restart_on_full_disk(cluster, disk)
    wait_until_usable(cluster, disk, 10 << 20)


def test_lost_result_is_collected_after_other_writes_have_used_the_reserve(cluster, store, disk):
    wait_until(lambda: "reserve/0" in store.list_keys("reserve"), "the reserve is complete")
    cluster.coordinators[0].kill()
    store.write_object(f"results/{1:032x}.1/0000-000000.v1.arrows", bytes(20 << 20))
    for index in range(3):
        store.filesystem.delete_file(f"reserve/{index}")
    restart_on_full_disk(cluster, disk)
    wait_until_usable(cluster, disk, 10 << 20)


def test_small_orphans_leave_half_of_the_reserve_for_drop_table(cluster, store, disk):
    wait_until(lambda: "reserve/0" in store.list_keys("reserve"), "the reserve is complete")
    with closing(cluster.connect()) as connection:
        connection.execute("BEGIN; CREATE TABLE uncommitted AS SELECT 1")
        cluster.coordinators[0].kill()
    store.write_object(f"results/{1:032x}.1/0000-000000.v1.arrows", bytes(1 << 16))
    for index in range(3):
        store.filesystem.delete_file(f"reserve/{index}")
    restart_on_full_disk(cluster, disk)
    # Their collection is due after two orphan timeouts.
    with pytest.raises(TimeoutError):
        wait_until(lambda: len(store.list_keys("reserve")) != 3, "the reserve changes", 12)


def test_claim_that_cannot_be_withdrawn_keeps_no_dropped_table(cluster, store, disk):
    cluster.execute(f"CREATE TABLE large AS {LARGE_SQL.format(2)}")
    sql = "SELECT count(*) FROM large a, large b WHERE md5(a.md5 || b.md5) = ''"
    with closing(cluster.connect()) as connection, run_in_background(connection, sql) as (query_id, future):
        wait_until(lambda: store.is_claimed(query_id), "the reader is listed")
        cluster.execute("DROP TABLE large")
        cluster.coordinators[0].kill()
        future.exception()
    store.filesystem.delete_dir("reserve")
    restart_on_full_disk(cluster, disk)
    wait_until_usable(cluster, disk, 10 << 20)


def test_full_store_ends_no_query_or_transaction_of_a_responsive_coordinator(start_cluster, store, disk):
    with (
        start_cluster(coordinator_count=2, worker_count=1, thread_count=1) as cluster,
        cluster.connect() as writer,
        cluster.connect() as reader,
        run_in_background(reader, ENDLESS_QUERY) as (query_id, future),
    ):
        part_key = f"results/{query_id}.1/0000-000000.v1.arrows"
        wait_until(lambda: store.is_claimed(query_id), "the query is listed")
        store.write_object(part_key, bytes(2 << 20))
        writer.execute("BEGIN; CREATE TABLE uncommitted AS SELECT md5(value::text) FROM numbers")
        # The claims would lapse after one orphan timeout, and the files would go after another.
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline:
            fill_disk(disk)
            time.sleep(0.05)
        (disk / "filler").unlink()
        assert store.list_keys("results") == [part_key]
        assert not future.done()
        writer.execute("COMMIT")
        assert cluster.fetch_value("SELECT count(*) FROM uncommitted") == 300_000


def mount_ext4(mount_point):
    run_command("truncate", "--size=64M", image := mount_point.parent / "disk.image")
    run_command("mkfs.ext4", "-q", image)
    run_command("mount", "-o", "loop", image, mount_point)


def count_uninterruptible_threads(pid):
    thread_count = 0
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            thread_count += "State:\tD" in (path / "status").read_text()
    return thread_count


def test_abandoned_exports_to_a_frozen_file_system_do_not_each_keep_a_thread(data, mount_point, tmp_path):
    mount_ext4(mount_point)
    config = ClusterConfig(data, 1, coordinator_arguments=[f"--export-location={mount_point}"])
    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor(4) as executor:

        def submit_export(_index):
            with cluster.connect(options="-cstatement_timeout=500") as connection, raises_sqlstate("57014"):
                connection.execute("COPY shipments TO 'shipments.csv'")

        run_command("fsfreeze", "--freeze", mount_point)
        try:
            list(executor.map(submit_export, range(80)))
            assert count_uninterruptible_threads(cluster.coordinators[0].pid) < 30
        finally:
            run_command("fsfreeze", "--unfreeze", mount_point)


def test_export_to_a_hung_file_system_ends(data, mount_point, tmp_path):
    mount_ext4(mount_point)
    config = ClusterConfig(data=data, coordinator_arguments=[f"--export-location={mount_point}"])
    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor() as executor:
        run_command("fsfreeze", "--freeze", mount_point)
        try:
            futures = {
                sqlstate: executor.submit(cluster.execute, f"{setting} COPY numbers TO '{sqlstate}.csv'")
                for sqlstate, setting in [("57014", "SET statement_timeout = '5s';"), ("58030", "")]
            }
            for (sqlstate, future), timeout_seconds in zip(futures.items(), [20, 60], strict=True):
                with raises_sqlstate(sqlstate):
                    future.result(timeout_seconds)
        finally:
            run_command("fsfreeze", "--unfreeze", mount_point)
        assert list(mount_point.glob("*.csv")) == []


def test_query_that_is_cancelled_on_a_frozen_store_releases_its_memory(data, mount_point, tmp_path):
    mount_ext4(mount_point)
    with Cluster(ClusterConfig(data=data, store=mount_point / "store", worker_count=1), tmp_path) as cluster:
        run_command("fsfreeze", "--freeze", mount_point)
        try:
            with cluster.connect() as connection, run_in_background(connection, LARGE_SQL.format(2)):
                worker_pid = cluster.workers[0].pid
                wait_until(lambda: count_uninterruptible_threads(worker_pid), "the worker's write is blocked")
                sql = "SELECT reserved_bytes FROM system.workers"
                wait_until(lambda: cluster.fetch_value(sql), "the worker reports its reservation")
                connection.cancel()
                with suppress(TimeoutError):
                    wait_until(lambda: not cluster.fetch_value(sql), "the reservation is released", 30)
                assert cluster.fetch_value(sql) == 0
        finally:
            run_command("fsfreeze", "--unfreeze", mount_point)


def test_dropped_temporary_table_is_deleted_while_another_is_claimed(cluster, store, disk):
    with cluster.connect() as connection:
        connection.execute(
            f"CREATE TEMP TABLE kept AS SELECT 1; CREATE TEMP TABLE large AS {LARGE_SQL.format(2)}"
        )
        wait_until(lambda: "reserve/0" in store.list_keys("reserve"), "the reserve is complete")
        for index in [0, 1, 2]:
            store.filesystem.delete_file(f"reserve/{index}")
        fill_disk(disk)
        connection.execute("DROP TABLE large")
        wait_until_usable(cluster, disk, 10 << 20)
        assert connection.execute("TABLE kept").fetchall() == [(1,)]


def test_temporary_table_of_a_lost_coordinator_expires(start_cluster, store, disk):
    with start_cluster("--result-retention=5s") as cluster, closing(cluster.connect()) as connection:
        cluster.execute("CREATE TABLE small AS SELECT 1 AS one")
        connection.execute(f"CREATE TEMP TABLE large AS {LARGE_SQL.format(2)}")
        wait_until(lambda: "reserve/0" in store.list_keys("reserve"), "the reserve is complete")
        for index in [0, 1, 2]:
            store.filesystem.delete_file(f"reserve/{index}")
        restart_on_full_disk(cluster, disk)
        wait_until_usable(cluster, disk, 10 << 20)
