"""While a mount on which a coordinator has read a table is missing, no query gives fewer or older rows."""

import os
import re
import shutil
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import require_mount_namespace, restart_in_namespace, run_in_namespace, start_in_namespace
from harness.session import raises_sqlstate

TOTAL_SQL = "SELECT sum(amount) FROM fees"


def write_file(path, amount):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"amount": [amount]}), path)


@contextmanager
def start_with_script(tmp_path, script, *arguments):
    """Yield a cluster on `tmp_path/data` whose processes each have the mounts of the shell `script`."""
    require_mount_namespace()
    (tmp_path / "data").mkdir(exist_ok=True)
    with Cluster(ClusterConfig(tmp_path / "data", 1, coordinator_arguments=arguments), tmp_path) as cluster:
        for process in cluster.processes:
            restart_in_namespace(cluster, process, f"cd {tmp_path}; {script}")
        yield cluster


def restart_without_mounts(cluster, script=""):
    for process in cluster.processes:
        process.kill()
        del process.command[:6]
        start_in_namespace(process, script)
    cluster.wait_until_whole()


def unmount(cluster, path):
    for process in cluster.processes:
        run_in_namespace(process, "umount", "--lazy", path)


@pytest.fixture
def cluster(tmp_path):
    """`fees` is on a mount at an external location, and has older rows under the mount point."""
    write_file(tmp_path / "mount/fees/0.parquet", 1)
    write_file(tmp_path / "disk/fees/0.parquet", 30)
    arguments = [f"--external-location={tmp_path}/mount"]
    with start_with_script(tmp_path, "mount --bind disk mount", *arguments) as cluster:
        cluster.execute(f"CREATE EXTERNAL TABLE fees LOCATION '{tmp_path}/mount/fees'")
        assert cluster.fetch_value(TOTAL_SQL) == 30
        yield cluster


def find_entry(tmp_path):
    [path] = (path for path in tmp_path.glob(".mounts/*/*") if f"{tmp_path}/mount" in path.read_text())
    return path


def test_mount_that_replaced_another_is_recorded(cluster, tmp_path):
    write_file(tmp_path / "second/fees/0.parquet", 40)
    for process in cluster.processes:
        run_in_namespace(process, "mount", "--bind", tmp_path / "second", tmp_path / "mount")
    assert cluster.fetch_value(TOTAL_SQL) == 40
    restart_without_mounts(cluster)
    with raises_sqlstate("58030", "is not mounted"):
        cluster.execute(TOTAL_SQL)


@pytest.mark.parametrize("suffix", ["\n", "/\n", "\n\n"])
def test_entry_of_0_5_0_is_read(cluster, tmp_path, suffix):
    entry_path = find_entry(tmp_path)
    cluster.coordinators[0].kill()
    entry_path.write_text(entry_path.read_text().rstrip("/\n") + suffix)
    entry_path.parent.rename(tmp_path / ".mounts/0123456789abcdef")
    restart_without_mounts(cluster)
    with raises_sqlstate("58030", "is not mounted"):
        cluster.execute(TOTAL_SQL)


def test_failed_read_of_an_entry_does_not_drop_it(cluster, tmp_path):
    entry_path, [coordinator] = find_entry(tmp_path), cluster.coordinators
    unmount(cluster, tmp_path / "mount")
    # A read of this file at offset 0 fails with EIO.
    run_in_namespace(coordinator, "mount", "--bind", f"/proc/{os.getpid()}/mem", entry_path)
    with raises_sqlstate("58030", "cannot read the record of mounts"):
        cluster.execute(TOTAL_SQL)
    run_in_namespace(coordinator, "umount", "--lazy", entry_path)
    with raises_sqlstate("58030", "is not mounted"):
        cluster.execute(TOTAL_SQL)


def test_corrupted_entry_fails_the_start(cluster, tmp_path):
    entry_path, [coordinator] = find_entry(tmp_path), cluster.coordinators
    coordinator.kill()
    entry_path.write_text("")
    coordinator.start()
    assert coordinator.popen.wait(30) == 1
    assert f"delete {entry_path}" in coordinator.read_log()


def test_mount_that_cannot_be_recorded_is_not_used(cluster, tmp_path):
    [coordinator], record_directory = cluster.coordinators, tmp_path / ".mounts"
    run_in_namespace(coordinator, "mount", "--options=bind,ro", record_directory, record_directory)
    run_in_namespace(coordinator, "mount", "--bind", tmp_path / "disk/fees", tmp_path / "mount/fees")
    with raises_sqlstate("58030", "set STATE_DIRECTORY"):
        cluster.execute(TOTAL_SQL)
    run_in_namespace(coordinator, "umount", record_directory)
    assert cluster.fetch_value(TOTAL_SQL) == 30


def test_record_outlasts_a_change_of_the_machine_id(cluster, tmp_path):
    if not Path("/etc/machine-id").exists():
        pytest.skip("needs /etc/machine-id as a mount point")
    (tmp_path / "machine-id").write_text("2" * 32 + "\n")
    restart_without_mounts(cluster, f"mount --bind {tmp_path}/machine-id /etc/machine-id")
    with raises_sqlstate("58030", "is not mounted"):
        cluster.execute(TOTAL_SQL)


def test_record_outlasts_a_restore_to_a_new_location(cluster, tmp_path):
    [coordinator] = cluster.coordinators
    coordinator.kill()
    shutil.copytree(tmp_path / "store", tmp_path / "restored", ignore=shutil.ignore_patterns("probe"))
    coordinator.command[coordinator.command.index(f"--store={tmp_path}/store")] = (
        f"--store={tmp_path}/restored"
    )
    restart_without_mounts(cluster)
    with raises_sqlstate("58030", "is not mounted"):
        cluster.execute(TOTAL_SQL)


@pytest.mark.parametrize("relative_path", ["year=2020", "year=2020/month=1"])
def test_partition_whose_mount_point_was_removed_is_not_omitted(tmp_path, relative_path):
    write_file(tmp_path / "data/fees" / relative_path.replace("2020", "2021") / "0.parquet", 1)
    write_file(tmp_path / "data/other/0.parquet", 2)
    write_file(tmp_path / "disk/0.parquet", 10)
    (mount_point := tmp_path / "data/fees" / relative_path).mkdir(parents=True)
    with start_with_script(tmp_path, f"mount --bind disk {mount_point}") as cluster:
        assert cluster.fetch_value(TOTAL_SQL) == 11
        unmount(cluster, mount_point)
        shutil.rmtree(tmp_path / "data/fees/year=2020")
        for is_restarted in (False, True):
            if is_restarted:
                restart_without_mounts(cluster)
            with pytest.raises(psycopg.errors.IoError, match="is not mounted") as failure:
                cluster.execute(TOTAL_SQL)
            assert cluster.fetch_rows("TABLE other") == [(2,)]
        Path(re.findall(r"delete (\S+) to use", str(failure.value))[0]).unlink()
        assert cluster.fetch_value(TOTAL_SQL) == 1


@pytest.mark.parametrize("kind", ["link", "chain of links", "mounted file"])
def test_file_on_a_missing_mount_is_not_replaced_by_an_older_one(tmp_path, kind):
    write_file(tmp_path / "data/fees/0.parquet", 1)
    path, mount_point, source = tmp_path / "data/fees/1.parquet", tmp_path / "mount", tmp_path / "disk"
    for directory, amount in [(mount_point, 777), (source, 10)]:
        directory.mkdir()
        write_file(tmp_path / f"{amount}.parquet", amount)
        if kind == "chain of links":
            (directory / "0.parquet").symlink_to(f"../{amount}.parquet")
        else:
            write_file(directory / "0.parquet", amount)
    if kind == "mounted file":
        path.touch()
        source, mount_point = source / "0.parquet", path
    else:
        path.symlink_to(mount_point / "0.parquet")
    with start_with_script(tmp_path, f"mount --bind {source} {mount_point}") as cluster:
        assert cluster.fetch_value(TOTAL_SQL) == 11
        unmount(cluster, mount_point)
        with raises_sqlstate("58030", "is not mounted"):
            cluster.execute(TOTAL_SQL)
