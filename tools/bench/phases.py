"""Shows where the time of `route_day` goes on a local cluster, and checks each answer.

    python -m bench.phases ./tables --workers 16 --threads 2

For each run it prints when half, 90% and all of the workers had finished each stage, and what the workers did
until 90% had finished all stages. The partition cache is off, so that every run shuffles.
"""

import argparse
import json
import math
import random
import statistics
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.machine import load_into_page_cache
from bench.options import parse_size
from bench.report import print_table
from harness.cluster import Cluster, ClusterConfig
from harness.process import read_thread_files
from harness.reference import assert_same_rows, connect_duckdb
from harness.session import run_in_background
from harness.workload import draw_query

POLL_SECONDS = 0.02
TIMELINE_SQL = "SELECT timeline::text FROM system.queries WHERE query_id = %s"
# These decode the columns of route_day, and neither join nor group.
SCAN_STATEMENTS = (
    "SELECT max(parcel_id), max(scanned_at), max(dwell_seconds) FROM scan_events WHERE depot_id <> 1",
    "SELECT max(parcel_id), max(route_id), max(weight_grams), max(price) FROM parcels WHERE route_id <> 1",
)
ACTIVITIES = ("computing", "sending", "on disk", "waiting for other workers")


@dataclass
class Observations:
    # Seconds since the submission, and the number of workers in each of `ACTIVITIES`.
    activity_samples: list[tuple[float, Counter[str]]] = field(default_factory=list)
    # By stage, the seconds until a poll first saw 90% of its workers finished.
    p90_seconds: dict[int, float] = field(default_factory=dict)


def classify_worker(pid: int) -> str:
    """A runnable thread counts as active, also while it waits for a core."""
    threads = [stat.partition("(")[2].rpartition(") ") for (stat,) in read_thread_files(pid, "stat")]
    states = {(name, fields[0]) for name, _, fields in threads}
    conditions = (
        ("compute", "R") in states,
        ("network", "R") in states,
        any(state in "RD" and name not in ("compute", "network") for name, state in states),
        True,
    )
    return ACTIVITIES[conditions.index(True)]


def read_thread_times(pid: int) -> Counter[str]:
    """Return the nanoseconds that each group of threads has run, and that all have waited for a core."""
    thread_times: Counter[str] = Counter()
    for name, schedstat in read_thread_files(pid, "comm", "schedstat"):
        run_ns, wait_ns = map(int, schedstat.split()[:2])
        group = name.strip() if name.strip() in ("compute", "network") else "other"
        thread_times.update({group: run_ns, "run queue": wait_ns})
    return thread_times


def list_stages(timeline_text: str) -> list[dict[str, Any]]:
    spans = json.loads(timeline_text)["spans"]
    return next((span.get("stages", []) for span in reversed(spans) if span["kind"] == "attempt"), [])


def observe_query(cluster: Cluster, sql: str) -> tuple[list[Any], str, Observations]:
    """Return the rows and the timeline of `sql`, and what was sampled meanwhile."""
    observations, has_ended = Observations(), threading.Event()

    def sample_activities() -> None:
        while not has_ended.wait(POLL_SECONDS):
            workers = random.sample(cluster.workers, min(16, len(cluster.workers)))
            counts = Counter(classify_worker(worker.pid) for worker in workers)
            observations.activity_samples.append((time.monotonic() - start_time, counts))

    with cluster.connect() as connection, cluster.connect() as monitor, ThreadPoolExecutor(1) as executor:
        start_time = time.monotonic()
        sampler = executor.submit(sample_activities)
        try:
            with run_in_background(connection, sql) as (query_id, future):
                while not future.done():
                    [(timeline_text,)] = monitor.execute(TIMELINE_SQL, [query_id]).fetchall()
                    for stage in list_stages(timeline_text):
                        if stage["finished_count"] >= math.ceil(0.9 * stage["worker_count"]):
                            observations.p90_seconds.setdefault(stage["stage"], time.monotonic() - start_time)
                    time.sleep(POLL_SECONDS)
                rows = future.result().fetchall()
        finally:
            has_ended.set()
        sampler.result()
        [(timeline_text,)] = monitor.execute(TIMELINE_SQL, [query_id]).fetchall()
    return rows, timeline_text, observations


def print_run(
    cluster: Cluster, timeline_text: str, observations: Observations, thread_times: dict[int, Counter[str]]
) -> None:
    """`thread_times` has the result of `read_thread_times` during the run for each process id."""
    pids: dict[str, int] = dict(cluster.fetch_rows("SELECT address, pid FROM system.workers"))
    medians = {
        name: statistics.median(each[name] for each in thread_times.values())
        for name in ("compute", "run queue")
    }
    rows, p90_times = [], []
    for stage in list_stages(timeline_text):
        half_seconds, last_seconds = stage["median_finish_us"] / 1e6, stage["last_finish_us"] / 1e6
        # A poll can only be late.
        p90_times.append(min(observations.p90_seconds.get(stage["stage"], math.inf), last_seconds))
        times = (stage["start_us"] / 1e6, half_seconds, p90_times[-1], last_seconds)
        ratios = (thread_times[pids[stage["last_worker"]]][name] / median for name, median in medians.items())
        counts = (stage["stage"], stage["worker_count"], stage["sent_bytes"] // 10**6)
        rows.append([*map(str, counts), *(f"{number:.2f}" for number in (*times, *ratios))])
    header = ["Stage", "Workers", "Sent MB", "Start s", "Half s", "90% s", "Last s"]
    print_table([*header, "Last's CPU / median", "Last's run queue / median"], rows)
    spans = json.loads(timeline_text)["spans"]
    print(", ".join(f"{span['kind']} {(span['end_us'] - span['start_us']) / 1e6:.2f} s" for span in spans))
    samples = (counts for offset, counts in observations.activity_samples if offset <= max(p90_times))
    totals = sum(samples, Counter[str]())
    print(
        ", ".join(f"{name} {totals[name] / totals.total():.0%}" for name in ACTIVITIES),
        f"of {totals.total()} samples",
    )
    print(
        "Thread seconds:",
        ", ".join(
            f"{name} {total / 1e9:.1f}" for name, total in sum(thread_times.values(), Counter[str]()).items()
        ),
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path, help="the tables of `plimsoll generate`")
    parser.add_argument("--workers", type=int, default=16, help="default: 16")
    parser.add_argument("--threads", type=int, default=2, help="per worker (default: 2)")
    parser.add_argument("--memory-cap", type=parse_size, default="200MB", help="default: 200MB")
    parser.add_argument("--repeats", type=int, default=3, help="default: 3")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    data_directory = options.data.resolve()
    load_into_page_cache(data_directory)
    sql = draw_query("route_day", random.Random(1)).sql
    with connect_duckdb(data_directory, 16) as reference:
        reference.execute("SET memory_limit = '40GB'")
        expected_rows = reference.execute(sql).fetchall()
    config = ClusterConfig(
        data=data_directory,
        worker_count=options.workers,
        thread_count=options.threads,
        memory_cap_bytes=options.memory_cap,
        worker_arguments=["--partition-cache-size=0", f"--spill-quota={20 * 10**9 // options.workers}"],
    )
    with tempfile.TemporaryDirectory() as directory, Cluster(config, Path(directory)) as cluster:
        for index in range(options.repeats):
            start_time = time.monotonic()
            for statement in SCAN_STATEMENTS:
                cluster.fetch_rows(statement)
            print(f"\nRun {index + 1}. Only scanning its columns takes {time.monotonic() - start_time:.2f} s")
            initial_times = {worker.pid: read_thread_times(worker.pid) for worker in cluster.workers}
            rows, timeline_text, observations = observe_query(cluster, sql)
            thread_times = {pid: read_thread_times(pid) - each for pid, each in initial_times.items()}
            assert_same_rows(rows, expected_rows)
            print_run(cluster, timeline_text, observations, thread_times)
        cluster.check_memory_cap()


if __name__ == "__main__":
    main()
