"""Measures the control plane on local clusters of several sizes: `python -m bench.control DATA 8 1000`."""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds, wait_until
from harness.workload import ENDLESS_SQL

IDLE_SECONDS = 10
QUERY_COUNT = 200
ONE_PARTITION_SQL = "SELECT count(*) FROM routes WHERE route_id % 2 = 0"


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.perf_counter()
    action()
    return time.perf_counter() - start_time


def report_overhead(cluster: Cluster) -> None:
    pid = cluster.coordinators[0].pid
    cpu_seconds = read_cpu_seconds(pid)
    time.sleep(IDLE_SECONDS)
    print(f"  idle coordinator: {(read_cpu_seconds(pid) - cpu_seconds) / IDLE_SECONDS:.1%} of a core")
    with cluster.connect() as connection:
        durations = [
            measure_seconds(lambda: connection.execute(ONE_PARTITION_SQL)) for _ in range(QUERY_COUNT)
        ]
    percentiles_ms = [seconds * 1000 for seconds in statistics.quantiles(durations, n=100)]
    print(f"  one-partition query: p50 {percentiles_ms[49]:.1f} ms, p95 {percentiles_ms[94]:.1f} ms")


def report_retry_times(cluster: Cluster) -> None:
    """Needs data large enough that the query runs on every worker."""

    def wait_for_attempt(attempt_count: int) -> None:
        sql = f"SELECT 1 FROM system.queries WHERE state = 'running' AND attempt_count = {attempt_count}"
        wait_until(lambda: cluster.fetch_rows(sql), f"attempt {attempt_count} runs")

    with cluster.connect() as connection, ThreadPoolExecutor(1) as executor:
        executor.submit(connection.execute, ENDLESS_SQL)
        try:
            wait_for_attempt(1)
            cluster.workers[0].kill()
            print(f"  retry after a crash: {measure_seconds(lambda: wait_for_attempt(2)):.2f} s")
            cluster.workers[1].pause()
            print(f"  retry after a pause: {measure_seconds(lambda: wait_for_attempt(3)):.2f} s")
        finally:
            connection.cancel_safe()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="freight tables")
    parser.add_argument("worker_counts", type=int, nargs="+")
    parser.add_argument("--retries", action="store_true", help="also time retries, which loads every worker")
    options = parser.parse_args()
    for worker_count in options.worker_counts:
        config = ClusterConfig(data=options.data, worker_count=worker_count, thread_count=1)
        with tempfile.TemporaryDirectory() as directory, Cluster(config, Path(directory)) as cluster:
            print(f"{worker_count} workers")
            report_overhead(cluster)
            if options.retries:
                report_retry_times(cluster)


if __name__ == "__main__":
    main()
