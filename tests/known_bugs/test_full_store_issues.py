"""Beside many other writers on a full store, a write neither ends nor restarts within 60 s."""

import os
import shutil
import threading
import time
from contextlib import suppress

import psycopg
import pytest
from known_issues import check_at_most, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import enter_mount_namespace, require_mount_namespace
from harness.process import run_command, wait_until

WRITER_COUNT = 48
STATEMENTS = ["INSERT INTO log VALUES ({})", "INSERT INTO log SELECT {}", "CREATE VIEW view_{} AS SELECT 1"]


@pytest.fixture
def disk(tmp_path, monkeypatch):
    require_mount_namespace()
    monkeypatch.setenv("PLIMSOLL_ALLOW_MEMORY_STORE", "true")
    enter_mount_namespace()
    (directory := tmp_path / "disk").mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", directory)
    yield directory
    run_command("umount", "--lazy", directory)


@intermittent_issue
def test_write_to_a_full_store_ends_beside_many_writers(disk, tmp_path):
    start_times, is_stopped = {}, threading.Event()

    def run_writer(index):
        with suppress(psycopg.Error), cluster.coordinators[index % 2].connect() as connection:
            number = index * 1_000_000
            while not is_stopped.wait(0.1):
                number, start_times[index] = number + 1, time.monotonic()
                with suppress(psycopg.Error):
                    connection.execute(STATEMENTS[number % 3].format(number))

    config = ClusterConfig(thread_count=1, store=disk / "store", worker_arguments=["--spill-quota=200MB"])
    with Cluster(config, tmp_path, coordinator_count=2) as cluster:
        cluster.execute("CREATE TABLE log (id bigint)")
        wait_until(lambda: len(list(disk.glob("store/reserve/?"))) == 6, "the reserve is written")
        with open(disk / "filler", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - 300_000)
        for index in range(WRITER_COUNT):
            threading.Thread(target=run_writer, args=[index], daemon=True).start()
        deadline = time.monotonic() + 130
        try:
            while time.monotonic() < deadline:
                time.sleep(1)
                check_at_most(time.monotonic() - min(start_times.values(), default=deadline), 70)
        finally:
            is_stopped.set()
