"""A second coordinator's collector ends a live query while the store is full.

Promise: docs/store.md, "no collector ends a live query for an outage". In 73f8706 the query succeeds.
Trigger: two coordinators. A query has saved a part and keeps computing. The store is full for more than two orphan
timeouts, and is freed before the query writes again.
Cause: Collector::is_orphan (crates/store/src/collector.rs) now ages result parts by `dropped_elapsed`, which counts
while the store is full. The query's coordinator cannot renew its activity then, so the other one writes a tombstone.
The query is then run again three times on a store with free space, each attempt's parts are deleted, and it fails with 58030.
Needs root. Arguments: the coordinator count (2), and the seconds for which the store is full (14).
"""

import ctypes
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.logs import list_retries
from harness.process import run_command, wait_until

IS_DETERMINISTIC = False
CLONE_NEWNS = 0x20000
LARGE_SQL = "SELECT md5(a.n || '-' || b.n) FROM numbers a, numbers b WHERE b.n <= 30"
SLOW_SQL = """SELECT count(*)::text FROM numbers a, numbers b
    WHERE b.n <= {} AND md5(repeat(a.n || '-' || b.n, 100)) = ''"""


def fill_disk(path, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(OSError), open(path, "ab", buffering=0) as file:
            while True:
                file.write(bytes(4096))
        time.sleep(0.05)
    path.unlink()


def run_check(directory, disk, coordinator_count=2, full_seconds=14):
    config = ClusterConfig(None, 1, 1, store=disk / "store", coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, directory, coordinator_count) as cluster, ThreadPoolExecutor() as executor:
        cluster.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 10000) n")
        start_time = time.monotonic()
        cluster.fetch_rows(SLOW_SQL.format(50))
        sql = f"{LARGE_SQL} UNION ALL {SLOW_SQL.format(int(50 * 24 / (time.monotonic() - start_time)))}"
        future = executor.submit(cluster.fetch_rows, sql)
        wait_until(lambda: list(disk.glob("store/results/*/*.arrows")), "a part is saved", 20)
        time.sleep(2)
        fill_disk(disk / "filler", full_seconds)
        time.sleep(2)
        has_parts = bool(list(disk.glob("store/results/*.1/*")))
        print(
            "running:",
            not future.done(),
            "has parts:",
            has_parts,
            "manifests:",
            len(list(disk.glob("store/manifests/*"))),
        )
        try:
            print("rows:", len(future.result(60)))
            return 0
        except (psycopg.Error, TimeoutError) as error:
            print("failed:", repr(error), *list_retries(cluster), sep="\n")
            cluster.close()
            return 1


def main():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    run_command("mount", "--make-rprivate", "/")
    with tempfile.TemporaryDirectory() as name:
        (disk := Path(name) / "disk").mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
        try:
            return run_check(Path(name), disk, *map(int, sys.argv[1:]))
        finally:
            run_command("umount", "--lazy", disk)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
