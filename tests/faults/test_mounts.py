"""A detached, hung or full file system loses nothing, and stops only the queries that need it."""

import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import (
    hang_directory,
    require_mount_namespace,
    restart_in_namespace,
    run_in_namespace,
    start_in_namespace,
)
from harness.process import (
    REPOSITORY_ROOT,
    get_binary_path,
    is_listening,
    read_proc_field,
    run_command,
    run_plimsoll,
    wait_until,
)
from harness.session import raises_sqlstate

SPILLED_ROW_COUNT = 6_000_000
SPILLING_SQL = "SELECT count(*) FROM (SELECT DISTINCT repeat(md5(value::text), 3) FROM numbers) AS digests"


def write_table(directory, values=(1, 2, 3)):
    directory.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"value": values}), directory / "0.parquet")


@pytest.fixture
def spilling_cluster(tmp_path):
    require_mount_namespace("/dev/loop-control")
    write_table(tmp_path / "data/numbers", pa.array(range(SPILLED_ROW_COUNT)))
    with Cluster(ClusterConfig(data=tmp_path / "data", thread_count=1), tmp_path) as cluster:
        yield cluster
    for image in tmp_path.glob("*.image"):
        image.unlink()


def restart_on_filled_disk(cluster, worker_index, free_kb):
    """Return the file that fills the worker's new spill disk."""
    image = cluster.state_directory / f"{worker_index}.image"
    spill_directory = cluster.state_directory / f"spill/worker-{worker_index}"
    run_command("truncate", "--size=6G", image)
    run_command("mkfs.ext4", "-q", "-m0", "-O^has_journal", image)
    script = f"""mount -o loop,noinit_itable {image} {spill_directory}
        free_kb=$(df --output=avail {spill_directory} | tail -1)
        fallocate --length $((free_kb - {free_kb}))K {spill_directory}/filler"""
    restart_in_namespace(cluster, cluster.workers[worker_index], script)
    return spill_directory / "filler"


@pytest.mark.parametrize(("free_kb", "arguments"), [(20_000, []), (900_000, ["--input-cache-size=1GB"])])
def test_worker_that_starts_on_a_full_spill_disk_fails_no_query(spilling_cluster, free_kb, arguments):
    cluster, (worker, other) = spilling_cluster, spilling_cluster.workers
    worker.command.extend(arguments)
    filler_path = restart_on_filled_disk(cluster, 0, free_kb)
    assert cluster.fetch_value(SPILLING_SQL) == SPILLED_ROW_COUNT
    [(reason,)] = cluster.fetch_rows("SELECT retry_reason FROM system.queries WHERE spilled_bytes > 0")
    assert "spill" in reason
    run_in_namespace(worker, "rm", filler_path)
    cluster.coordinators[0].kill()
    other.kill()
    cluster.workers.remove(other)
    cluster.coordinators[0].start()
    cluster.wait_until_whole()
    assert cluster.fetch_value(SPILLING_SQL) == SPILLED_ROW_COUNT


def test_runaway_fails_alone_on_nearly_full_disks(spilling_cluster):
    for worker_index in range(2):
        restart_on_filled_disk(spilling_cluster, worker_index, 100_000)
    with raises_sqlstate("53400"):
        spilling_cluster.execute(SPILLING_SQL)
    assert spilling_cluster.fetch_rows("SELECT attempt_count FROM system.queries") == [(1,)]


def create_store(directory, state_directory):
    run_plimsoll("init", f"--store={directory}", environment={"STATE_DIRECTORY": str(state_directory)})


@contextmanager
def start_with_mount(tmp_path, config):
    """Yield a cluster whose coordinator and worker see `tmp_path/disk` at `tmp_path/mount point`."""
    require_mount_namespace()
    for name in ("disk", "mount point"):
        (tmp_path / name).mkdir(exist_ok=True)
    with Cluster(replace(config, store=None, worker_count=1), tmp_path) as cluster:
        [coordinator], [worker] = cluster.coordinators, cluster.workers
        coordinator.kill()
        worker.kill()
        if config.store:
            create_store(tmp_path / "disk" / config.store.relative_to(tmp_path / "mount point"), tmp_path)
            coordinator.command = [
                f"--store={config.store}" if str(argument).startswith("--store=") else argument
                for argument in coordinator.command
            ]
        script = f'mount --bind "{tmp_path}/disk" "{tmp_path}/mount point"'
        for process in (coordinator, worker):
            start_in_namespace(process, script)
        cluster.wait_until_whole()
        yield cluster


@contextmanager
def detach_mount(cluster, tmp_path):
    """Detach the mount of `start_with_mount` on the coordinator, which must write nothing below it."""
    mount_point = tmp_path / "mount point"
    run_in_namespace(cluster.coordinators[0], "umount", "--lazy", mount_point)
    yield
    assert not list(mount_point.rglob("*.*"))
    run_in_namespace(cluster.coordinators[0], "mount", "--bind", tmp_path / "disk", mount_point)


@pytest.mark.parametrize("has_catalog", [False, True])
def test_detached_store_confirms_nothing_and_recovers(tmp_path, has_catalog):
    statements = [
        "COPY (SELECT * FROM generate_series(1, 1)) TO 'one.csv'",
        "CREATE VIEW later AS SELECT 1",
        "CREATE USER reader PASSWORD 'long secret'",
    ]
    with start_with_mount(tmp_path, ClusterConfig(store=tmp_path / "mount point/store")) as cluster:
        if has_catalog:
            cluster.execute("CREATE VIEW earlier AS SELECT 1")
        with cluster.connect() as connection, detach_mount(cluster, tmp_path):
            for sql in statements:
                with raises_sqlstate("58030"):
                    connection.execute(sql)
        for sql in statements:
            cluster.execute(sql)
        assert cluster.fetch_rows("TABLE later") == [(1,)]
        assert (tmp_path / "disk/store/exports/one.csv").read_text() == "1\n"


def restart_without_mount(cluster):
    """Restart the coordinator of `start_with_mount` outside its namespace. Return whether it has started."""
    [coordinator] = cluster.coordinators
    coordinator.kill()
    if coordinator.command[0] == "unshare":
        del coordinator.command[:6]
    coordinator.start()
    wait_until(lambda: is_listening(cluster.port) or not coordinator.is_running(), "the process has a port")
    try:
        cluster.connect().close()
    except psycopg.OperationalError:
        wait_until(lambda: not coordinator.is_running(), "the coordinator has exited")
    return coordinator.is_running()


def delete_mount_record(error_message):
    Path(re.findall(r"is not mounted; mount it, or delete (\S+) to use", error_message)[-1]).unlink()


@pytest.mark.parametrize(
    "local_content", ["nothing", "no directory", "a file", "another store", "a store of 7eb0671"]
)
def test_coordinator_that_restarts_before_its_store_is_mounted_refuses_to_start(tmp_path, local_content):
    mount_point = tmp_path / "mount point"
    config = ClusterConfig(store=mount_point / "store", worker_count=0)
    if local_content == "another store":
        with Cluster(config, tmp_path / "earlier"):
            wait_until((config.store / "probe").exists, "the store has been used")
    elif local_content == "a store of 7eb0671":
        shutil.copytree(REPOSITORY_ROOT / "tests/store/released_store", config.store)
    with start_with_mount(tmp_path, config) as cluster:
        [coordinator] = cluster.coordinators
        cluster.execute("CREATE VIEW earlier AS SELECT 1")
        mounting_command = list(coordinator.command)
        # Removing the mount point unmounts it, and a write that is then in progress would recreate it.
        coordinator.kill()
        if local_content == "a file":
            (mount_point / "NOT_MOUNTED").touch()
        elif local_content == "no directory":
            mount_point.rmdir()
        local_paths = set(mount_point.rglob("*"))
        assert not restart_without_mount(cluster)
        assert set(mount_point.rglob("*")) == local_paths
        mount_point.mkdir(exist_ok=True)
        coordinator.command = mounting_command
        coordinator.start()
        coordinator.wait_for_port(cluster.port)
        assert cluster.fetch_rows("TABLE earlier") == [(1,)]
        [record] = (path for path in tmp_path.glob(".mounts/*/*") if "mount point" in path.read_text())
        record.unlink()
        create_store(config.store, tmp_path)
        assert restart_without_mount(cluster)


def test_store_is_deleted_or_restored_without_its_former_mount(tmp_path):
    store = tmp_path / "mount point/store"
    with start_with_mount(tmp_path, ClusterConfig(store=store)) as cluster:
        [coordinator] = cluster.coordinators
        coordinator.kill()
        shutil.rmtree(tmp_path / "disk/store")
        create_store(tmp_path / "disk/store", tmp_path)
        coordinator.start()
        cluster.wait_until_whole()
        cluster.execute("CREATE VIEW earlier AS SELECT 1")
        coordinator.kill()
        shutil.copytree(tmp_path / "disk/store", store, ignore=shutil.ignore_patterns("probe"))
        for index in range(2):
            assert restart_without_mount(cluster)
            cluster.execute(f"COPY (TABLE earlier) TO '{index}.csv'")
            wait_until((store / "probe").exists, "the store has been used")


def test_container_that_restarts_before_the_hosts_mount_refuses_to_start(tmp_path):
    (tmp_path / "bare").mkdir()
    with start_with_mount(tmp_path, ClusterConfig(store=tmp_path / "mount point/store")) as cluster:
        [coordinator] = cluster.coordinators
        coordinator.kill()
        del coordinator.command[:6]
        start_in_namespace(coordinator, f'mount --bind {tmp_path}/bare "{tmp_path}/mount point"')
        wait_until(lambda: not coordinator.is_running(), "the coordinator has exited", 30)
        assert "there is no store" in coordinator.read_log()
        assert not list((tmp_path / "bare").iterdir())


@pytest.mark.parametrize("is_linked", [False, True], ids=["mounted", "linked"])
def test_partitions_mount_is_missed_after_a_restart_although_another_was_retired(tmp_path, is_linked):
    require_mount_namespace()
    table, exports = tmp_path / "data/events", tmp_path / "exports"
    mount_point = tmp_path / "archive" if is_linked else table / "year=2020"
    for directory in (table / "year=2021", tmp_path / "disk", exports):
        write_table(directory)
    mount_point.mkdir()
    if is_linked:
        (table / "year=2020").symlink_to(mount_point)
    config = ClusterConfig(tmp_path / "data", 1, coordinator_arguments=[f"--export-location={exports}"])
    with Cluster(config, tmp_path) as cluster:
        script = f"mount --bind {tmp_path}/disk {mount_point}; mount -t tmpfs exports {exports}"
        for process in cluster.processes:
            restart_in_namespace(cluster, process, script)
        assert cluster.fetch_value("SELECT sum(value) FROM events") == 12
        cluster.execute("COPY (SELECT 1) TO 'first.csv'")
        assert restart_without_mount(cluster)
        with pytest.raises(psycopg.errors.IoError) as failure:
            cluster.execute("COPY (SELECT 1) TO 'second.csv'")
        delete_mount_record(str(failure.value))
        cluster.execute("COPY (SELECT 1) TO 'second.csv'")
        with raises_sqlstate("58030", "is not mounted"):
            cluster.execute("TABLE events")


def test_directory_that_a_sandbox_has_mounted_on_itself_is_not_missed(tmp_path):
    require_mount_namespace()
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        restart_in_namespace(cluster, cluster.coordinators[0], f"mount --bind {tmp_path} {tmp_path}")
        cluster.execute("CREATE VIEW earlier AS SELECT 1")
        assert restart_without_mount(cluster)
        assert cluster.fetch_rows("TABLE earlier") == [(1,)]


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_files_under_a_bare_mount_point_permit_no_export_or_query(tmp_path, is_restarted):
    mount_point = tmp_path / "mount point"
    write_table(mount_point / "events", [0])
    write_table(tmp_path / "disk/events")
    statements = ["TABLE events", "TABLE one_file", "COPY (SELECT 1) TO 'one.csv'"]
    config = ClusterConfig(coordinator_arguments=[f"--export-location={mount_point}"])
    with start_with_mount(tmp_path, config) as cluster:
        cluster.execute(f"CREATE EXTERNAL TABLE events LOCATION '{mount_point}/events'")
        cluster.execute(f"CREATE EXTERNAL TABLE one_file LOCATION '{mount_point}/events/0.parquet'")
        if is_restarted:
            assert restart_without_mount(cluster)
        else:
            run_in_namespace(cluster.coordinators[0], "umount", "--lazy", mount_point)
        for sql in statements:
            with pytest.raises(psycopg.errors.IoError, match="is not mounted") as failure:
                cluster.execute(sql)
        delete_mount_record(str(failure.value))
        cluster.execute(statements[-1])
        assert (mount_point / "one.csv").read_text() == "1\n"


def test_link_in_data_to_a_detached_mount_is_a_storage_error(tmp_path):
    write_table(tmp_path / "disk/archive")
    (tmp_path / "data").mkdir()
    (tmp_path / "data/archive").symlink_to(tmp_path / "mount point/archive")
    columns_sql = "SELECT column_name FROM information_schema.columns WHERE table_name = 'archive'"
    with start_with_mount(tmp_path, ClusterConfig(data=tmp_path / "data")) as cluster:
        with detach_mount(cluster, tmp_path):
            for sql in (columns_sql, "TABLE archive"):
                with raises_sqlstate("58030", "is not mounted"):
                    cluster.execute(sql)
        assert cluster.fetch_rows(columns_sql) == [("value",)]


@pytest.mark.parametrize(
    ("subdirectory", "configured_path"),
    [("store", "mount"), ("", "mount"), ("store", "parent_link/mount"), ("store", "link")],
    ids=["below", "at", "through-link", "link"],
)
def test_init_creates_no_store_under_a_configured_mount_point(tmp_path, subdirectory, configured_path):
    require_mount_namespace()
    if not Path("/etc/fstab").exists():
        pytest.skip("needs /etc/fstab as a mount point")
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    (tmp_path / "link").symlink_to("mount")
    (tmp_path / "parent_link").symlink_to(".")
    (tmp_path / "fstab").write_text(f"server:/export {tmp_path / configured_path} nfs nofail 0 0\n")
    store = mount_point / subdirectory

    def run_init():
        script = (
            f"mount --bind {tmp_path}/fstab /etc/fstab; STATE_DIRECTORY={tmp_path} $0 init --store={store}"
        )
        command = ["unshare", "--mount", "sh", "-ec", script, get_binary_path("plimsoll")]
        return subprocess.run(command, capture_output=True, text=True).stderr

    assert "is not mounted" in run_init()
    assert not list(mount_point.iterdir())
    (mount_point / "local").touch()
    assert not run_init()
    assert (store / "format").exists()


@pytest.mark.parametrize("suffix", ["", "/exports"], ids=["at", "below"])
def test_export_to_a_detached_mount_fails(tmp_path, suffix):
    location = f"{tmp_path}/mount point{suffix}"
    config = ClusterConfig(coordinator_arguments=[f"--export-location={location}"])
    with start_with_mount(tmp_path, config) as cluster:
        cluster.execute("COPY (SELECT 1 AS value) TO 'daily/1.parquet'")
        cluster.execute(f"CREATE EXTERNAL TABLE daily LOCATION '{location}/daily'")
        export_sql = "COPY (SELECT 2 AS value) TO 'daily/2.parquet'"
        with detach_mount(cluster, tmp_path):
            for sql in (export_sql, "TABLE daily"):
                with raises_sqlstate("58030", "is not mounted"):
                    cluster.execute(sql)
        cluster.execute(export_sql)
        assert cluster.fetch_value("SELECT sum(value) FROM daily") == 3


def test_table_at_or_above_a_detached_mount_fails(tmp_path):
    mount_point = tmp_path / "mount point"
    write_table(tmp_path / "disk")
    write_table(tmp_path / "events/day=1")
    (tmp_path / "events/day=2").symlink_to(mount_point)
    (tmp_path / "events/day=3").mkdir()
    config = ClusterConfig(coordinator_arguments=[f"--external-location={mount_point},{tmp_path}/events"])
    with start_with_mount(tmp_path, config) as cluster:
        cluster.execute(f"CREATE EXTERNAL TABLE mounted (value bigint) LOCATION '{mount_point}'")
        cluster.execute(f"CREATE EXTERNAL TABLE events LOCATION '{tmp_path}/events'")
        with detach_mount(cluster, tmp_path):
            for sql in (
                "SELECT count(*) FROM mounted",
                "SELECT count(*) FROM events",
                "SELECT column_name FROM information_schema.columns WHERE table_name = 'mounted'",
            ):
                with raises_sqlstate("58030", "is not mounted"):
                    cluster.execute(sql)
        assert cluster.fetch_value("SELECT count(*) FROM events") == 6
        (tmp_path / "disk/0.parquet").unlink()
        assert cluster.fetch_value("SELECT count(*) FROM mounted") == 0


def test_hung_link_in_data_delays_no_other_table_or_its_metadata(tmp_path):
    require_mount_namespace("/dev/fuse")
    for directory in ("data/numbers", "mount/archive"):
        write_table(tmp_path / directory)
    (tmp_path / "data/archive").symlink_to(tmp_path / "mount/archive")
    (tmp_path / "data/Linked.parquet").symlink_to(tmp_path / "data/numbers/0.parquet")
    with Cluster(ClusterConfig(data=tmp_path / "data", worker_count=1), tmp_path) as cluster:
        restart_in_namespace(cluster, cluster.coordinators[0])
        with hang_directory(cluster.coordinators[0], tmp_path / "mount"):
            cluster.execute("CREATE TABLE managed AS TABLE numbers")
            for name in ("numbers", "linked", "managed", "generate_series(1, 3)"):
                assert cluster.fetch_value(f"SELECT count(*) FROM {name}") == 3
            sql = "SELECT table_name FROM information_schema.tables ORDER BY 1"
            assert cluster.fetch_rows(sql) == [("Linked",), ("archive",), ("managed",), ("numbers",)]
            sql = "SELECT column_name FROM information_schema.columns WHERE table_name = 'numbers'"
            assert cluster.fetch_rows(sql) == [("value",)]
        with hang_directory(cluster.coordinators[0], tmp_path / "data"):
            for name in ("managed", "generate_series(1, 3)"):
                assert cluster.fetch_value(f"SELECT count(*) FROM {name}") == 3
            cluster.execute("DROP TABLE managed")


def test_table_with_a_cycle_of_links_hides_no_other_tables_columns(tmp_path):
    for name in ("healthy", "cyclic"):
        write_table(tmp_path / "data" / name)
    (tmp_path / "data/cyclic/link").symlink_to("link")
    with Cluster(ClusterConfig(data=tmp_path / "data", worker_count=1), tmp_path) as cluster:
        assert ("healthy",) in cluster.fetch_rows("SELECT table_name FROM information_schema.columns")
        with raises_sqlstate("22000", "loop"):
            cluster.execute("TABLE cyclic")


def test_paths_on_a_hung_mount_do_not_each_keep_a_thread(tmp_path):
    require_mount_namespace("/dev/fuse")
    write_table(tmp_path / "data/numbers")
    (tmp_path / "mount").mkdir()
    config = ClusterConfig(
        tmp_path / "data", 1, coordinator_arguments=[f"--export-location={tmp_path}/mount"]
    )
    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor(30) as executor:
        [coordinator] = cluster.coordinators

        def submit_export(index):
            with cluster.connect(options="-cstatement_timeout=200") as connection, raises_sqlstate("57014"):
                connection.execute(f"COPY (SELECT 1) TO '{index}.csv'")

        restart_in_namespace(cluster, coordinator)
        with hang_directory(coordinator, tmp_path / "mount"):
            list(executor.map(submit_export, range(1200)))
            assert read_proc_field(coordinator.pid, "status", "Threads") < 700
            assert cluster.fetch_value("SELECT count(*) FROM numbers") == 3


def test_remains_of_a_write_that_raced_with_an_unmount_permit_no_export(tmp_path):
    exports = tmp_path / "mount point/exports"
    config = ClusterConfig(coordinator_arguments=[f"--export-location={exports}"])
    with start_with_mount(tmp_path, config) as cluster, detach_mount(cluster, tmp_path):
        (exports / "daily").mkdir(parents=True)
        with raises_sqlstate("58030"):
            cluster.execute("COPY (SELECT 1) TO 'daily/one.csv'")


def test_readers_of_a_hung_table_do_not_keep_others_from_column_metadata(tmp_path):
    require_mount_namespace("/dev/fuse")
    for name in ["mount/archive", *(f"data/healthy_{index}" for index in range(40))]:
        write_table(tmp_path / name)
    config = ClusterConfig(
        tmp_path / "data", 1, coordinator_arguments=[f"--external-location={tmp_path}/mount"]
    )
    sql = "SELECT count(*) FROM information_schema.columns"
    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor(6) as executor:
        [coordinator] = cluster.coordinators
        restart_in_namespace(cluster, coordinator)
        cluster.execute(f"CREATE EXTERNAL TABLE archive LOCATION '{tmp_path}/mount/archive'")
        with (
            hang_directory(coordinator, tmp_path / "mount"),
            cluster.connect(options="-cstatement_timeout=25s") as connection,
        ):
            futures = [executor.submit(cluster.fetch_value, sql) for _ in range(6)]
            while not any(future.done() for future in futures):
                assert connection.execute(f"{sql} WHERE table_name LIKE 'healthy%'").fetchall() == [(40,)]
