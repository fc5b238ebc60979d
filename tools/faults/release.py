"""What workers still hold, according to both the coordinators and the kernel."""

import os
import time
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

import duckdb

from faults.injection import NODE_ID_PATH, list_open_files
from faults.record import Request
from faults.rules import RECOVERY_SECONDS, Fault
from faults.testbed import Testbed
from harness.cluster import Coordinator
from harness.process import Process, wait_until
from harness.session import run_in_background

RELEASE_SECONDS = 30
# The metadata of an empty file system.
EMPTY_DISK_BYTES = 1 << 20
# During these faults of a worker, the time for its release does not run.
SUSPENDING_FAULTS = ("pause worker", "hang spill disk", "hang worker's store", "hang worker's tables")
# The first spills, and the second reads for minutes without spilling.
MEMBER_STATEMENTS = (
    "SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY key % 99 ORDER BY key) AS n FROM repeated_keys) t",
    "SELECT sum(key) FROM repeated_keys",
)


def read_used_bytes(disk: Path) -> int:
    status = os.statvfs(disk)
    return (status.f_blocks - status.f_bfree) * status.f_frsize


def wait_for_release(testbed: Testbed, coordinators: list[Coordinator], workers: list[Process]) -> list[str]:
    """Return those `workers` that keep a reservation, a spill file or disk blocks for `RELEASE_SECONDS`.

    A worker may keep the blocks of its published segments.
    """
    sql = """SELECT pid, reserved_bytes + spill_bytes, partition_cache_bytes
        FROM system.workers WHERE state <> 'lost'"""

    def list_holders() -> list[str]:
        rows = [row for coordinator in coordinators for row in coordinator.fetch_rows(sql)]
        pids = {pid for pid, held_bytes, _ in rows if held_bytes}
        cache_bytes = {pid: cache_bytes for pid, _, cache_bytes in rows}
        segments_sql = "SELECT coalesce(sum(disk_bytes), 0) FROM system.partition_cache"
        published_bytes = max(coordinator.fetch_value(segments_sql) for coordinator in coordinators)
        has_unpublished_bytes = sum(cache_bytes.get(worker.pid, 0) for worker in workers) > published_bytes
        return ["cache files that belong to no segment"] * has_unpublished_bytes + [
            worker.log_path.stem
            for worker in workers
            if worker.pid in pids
            or list_open_files(worker, testbed.spill_disks[worker], NODE_ID_PATH)
            or read_used_bytes(testbed.spill_disks[worker])
            > EMPTY_DISK_BYTES + cache_bytes.get(worker.pid, 0)
        ]

    deadline = time.monotonic() + RELEASE_SECONDS
    while (holders := list_holders()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return holders


def find_oldest_owner_time(worker_name: str, requests: Iterable[Request], faults: list[Fault]) -> float:
    """Return the start of the oldest request that may still own a spill file on the worker."""
    cutoff_time = time.monotonic() - RELEASE_SECONDS
    for fault in reversed(faults):
        if fault.name in SUSPENDING_FAULTS and fault.target == worker_name and fault.end_time > cutoff_time:
            cutoff_time = min(cutoff_time, fault.start_time - RELEASE_SECONDS)
    owners = [request for request in requests if request.get_end_time() > cutoff_time]
    return min((request.start_time for request in owners), default=cutoff_time)


def list_stale_write_times(worker: Process, disk: Path, oldest_start_time: float) -> list[float]:
    """Return the mtimes of open files on `disk` last written before the monotonic `oldest_start_time`."""
    # The threshold is a timestamp, so the result does not depend on the duration of the listing.
    min_modification_time = time.time() - time.monotonic() + oldest_start_time
    statuses = list_open_files(worker, disk).values()
    return [status.st_mtime for status in statuses if status.st_mtime < min_modification_time]


def write_repeated_keys(data_directory: Path) -> None:
    """Write a table of 100 billion rows, whose files are links to one."""
    first_path = data_directory / "repeated_keys/0.parquet"
    first_path.parent.mkdir()
    sql = "SELECT i * 7919 % 10007 AS key FROM range(50_000_000) AS t(i)"
    duckdb.execute(f"COPY ({sql}) TO '{first_path}' (ROW_GROUP_SIZE 5_000_000)")
    for index in range(1, 2000):
        first_path.with_stem(str(index)).hardlink_to(first_path)


def check_member_release(testbed: Testbed) -> None:
    """Cancel the only member of a long pass that spills. Raises TimeoutError if its spill stays.

    Spill files have no names, so only on an otherwise idle cluster is their owner known.
    """
    cluster = testbed.cluster

    def count_spill_bytes() -> int:
        used_bytes = sum(
            max(0, read_used_bytes(disk) - EMPTY_DISK_BYTES) for disk in testbed.spill_disks.values()
        )
        return used_bytes + int(cluster.fetch_value("SELECT sum(spill_bytes) FROM system.workers"))

    with ExitStack() as stack:
        query_ids = []
        for sql in MEMBER_STATEMENTS:
            connection = stack.enter_context(cluster.connect(options="-cforce_group_size=2"))
            query_ids.append(stack.enter_context(run_in_background(connection, sql))[0])
        state_sql = f"SELECT state, shared_with_count FROM system.queries WHERE query_id = '{query_ids[1]}'"
        wait_until(
            lambda: cluster.fetch_rows(state_sql) == [("running", 1)] and count_spill_bytes() > 10e6,
            "a member of a shared pass has spilled",
            RECOVERY_SECONDS,
        )
        cluster.execute(f"CANCEL QUERY '{query_ids[0]}'")
        wait_until(lambda: not count_spill_bytes(), "a cancelled member's spill is released", RELEASE_SECONDS)
