"""Measures what faults cost a long statement, and what running in waves costs one that meets none.

Each answer is compared with that of the same statement under `SET recovery = off`, without a fault. Choose
the data's scale and `--cores` so that the statement takes as long as it should.
"""

import argparse
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig, Row
from harness.process import Process
from harness.reference import assert_same_rows
from harness.workload import read_template

ROUTE_DAY = read_template("route_day").format(depot_id=7)
# Each join has another key, so each shuffles all events.
THREE_JOINS = """CREATE TABLE result AS
SELECT third.route_id, CAST(event.scanned_at AS DATE) AS day, count(*) AS event_count,
    sum(second.weight_grams) AS weight_grams, max(event.dwell_seconds) AS dwell_seconds
FROM scan_events AS event
LEFT JOIN parcels AS first ON first.parcel_id = event.parcel_id
LEFT JOIN parcels AS second ON second.parcel_id = first.parcel_id + event.dwell_seconds
LEFT JOIN parcels AS third ON third.parcel_id = coalesce(second.parcel_id, event.parcel_id) + event.depot_id
GROUP BY 1, 2"""
STATEMENTS = {"cold": ROUTE_DAY, "warm": ROUTE_DAY, "joins": THREE_JOINS}
PAUSE_SECONDS = 3.5


@dataclass
class Trial:
    cluster: Cluster
    base_seconds: float
    interval_seconds: float
    has_ended: threading.Event

    def list_workers(self) -> list[Process]:
        """Return the running workers, oldest first."""
        return [worker for worker in self.cluster.workers if worker.is_running()]

    def wait_for_fraction(self, fraction: float) -> bool:
        """Return whether the statement is still running after that part of its time without a fault."""
        return not self.has_ended.wait(fraction * self.base_seconds)


def kill_once(trial: Trial) -> None:
    if trial.wait_for_fraction(0.8):
        trial.list_workers()[0].kill()


def pause_once(trial: Trial) -> None:
    if trial.wait_for_fraction(0.8):
        trial.list_workers()[0].pause()
        time.sleep(PAUSE_SECONDS)
        trial.list_workers()[0].resume()


def kill_repeatedly(trial: Trial) -> None:
    while not trial.has_ended.wait(trial.interval_seconds):
        trial.list_workers()[0].kill()
        trial.cluster.add_worker()


def drain_in_turn(trial: Trial) -> None:
    while not trial.has_ended.wait(1):
        trial.list_workers()[0].stop(timeout_seconds=120)
        trial.cluster.wait_for_workers([trial.cluster.add_worker()])


def drain_four(trial: Trial) -> None:
    if trial.wait_for_fraction(0.5):
        with ThreadPoolExecutor(4) as executor:
            for _ in executor.map(lambda worker: worker.stop(timeout_seconds=120), trial.list_workers()[:4]):
                trial.cluster.add_worker()


def double_workers(trial: Trial) -> None:
    if trial.wait_for_fraction(0.15):
        for _ in trial.list_workers():
            trial.cluster.add_worker()


FAULTS: dict[str, Callable[[Trial], None]] = {
    "kill": kill_once,
    "pause": pause_once,
    "kills": kill_repeatedly,
    "rolling-drain": drain_in_turn,
    "drain-four": drain_four,
    "double": double_workers,
}


def run_trial(
    cluster: Cluster, arguments: argparse.Namespace, mode: str, fault: str = "", base_seconds: float = 0
) -> tuple[float, list[Row]]:
    """Print one line, and return the statement's seconds and rows."""
    trial = Trial(cluster, base_seconds, arguments.interval, threading.Event())
    for worker in trial.list_workers()[arguments.workers :]:
        worker.stop()
    cluster.wait_for_workers(
        [cluster.add_worker() for _ in range(arguments.workers - len(trial.list_workers()))]
    )
    sql, is_warm = STATEMENTS[arguments.statement], arguments.statement == "warm"
    if count := arguments.digests:
        sql = sql.replace("count(*)", f"max({'md5(' * count}dwell_seconds::text{')' * count}), count(*)", 1)
    with cluster.connect("trial") as connection, ThreadPoolExecutor(1) as executor:
        connection.execute(
            f"SET partition_cache = {'force' if is_warm else 'off'}; SET statement_timeout = 0"
        )
        connection.execute(sql if is_warm else "DROP TABLE IF EXISTS result")
        connection.execute(f"SET recovery = {mode}")
        injection, start_time = executor.submit(FAULTS.get(fault, lambda _: None), trial), time.monotonic()
        try:
            cursor = connection.execute(sql)
        finally:
            seconds = time.monotonic() - start_time
            trial.has_ended.set()
        injection.result()
        rows = cursor.fetchall() if cursor.description else cluster.fetch_rows("SELECT * FROM result")
    [(cpu_ms, spilled_bytes, attempt_count)] = cluster.fetch_rows(
        """SELECT cpu_ms, spilled_bytes, attempt_count FROM system.queries
        WHERE user_name = 'trial' ORDER BY submitted_at DESC LIMIT 1"""
    )
    print(
        f"recovery = {mode:5} {fault or 'no fault':13} {seconds:7.1f} s,",
        f"{seconds / (base_seconds or seconds):.2f} times,",
        f"{cpu_ms / 1000:.1f} CPU seconds, {spilled_bytes / 1e9:.2f} GB spilled, {attempt_count} attempts",
        flush=True,
    )
    return seconds, rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="the freight tables")
    parser.add_argument("statement", choices=STATEMENTS)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=["kill", "pause"])
    parser.add_argument("--workers", type=int, default=8, help="each has one thread")
    parser.add_argument("--cores", type=int, help="pins all processes to this many cores")
    parser.add_argument("--digests", type=int, default=0, help="lengthens it by this many MD5 sums an event")
    parser.add_argument("--interval", type=float, default=30, help="the seconds between repeated kills")
    parser.add_argument("--recovery", default="on", help="the setting of all trials but the first")
    parser.add_argument("--work-dir", type=Path, default=Path("/var/tmp"), help="holds the spill files")
    arguments = parser.parse_args()
    cores = range(arguments.cores) if arguments.cores else None
    config = ClusterConfig(data=arguments.data, worker_count=arguments.workers, thread_count=1, cores=cores)
    with (
        tempfile.TemporaryDirectory(prefix="recovery-", dir=arguments.work_dir) as directory,
        Cluster(config, Path(directory)) as cluster,
    ):
        streaming_seconds, expected_rows = run_trial(cluster, arguments, "off")
        base_seconds, rows = run_trial(cluster, arguments, arguments.recovery, base_seconds=streaming_seconds)
        assert_same_rows(rows, expected_rows)
        for fault in arguments.faults:
            assert_same_rows(
                run_trial(cluster, arguments, arguments.recovery, fault, base_seconds)[1], expected_rows
            )
        cluster.check_memory_cap()


if __name__ == "__main__":
    main()
