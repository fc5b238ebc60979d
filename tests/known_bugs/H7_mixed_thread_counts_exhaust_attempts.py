"""A query must complete on healthy workers that differ in --threads (F10, A1, B5).

46 workers have 4 threads and 44 have 1. There is no fault. `--control` gives all 90 workers 4 threads, which is more
contention for the same cores.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig

LARGE_WORKER_COUNT, SMALL_WORKER_COUNT, FILE_COUNT, FILE_ROW_COUNT = 46, 44, 300, 500_000
SQL = "SELECT count(*), count(*) FILTER (WHERE md5(repeat(name, 20)) < 'g') FROM events"


def run_case(directory: Path) -> int:
    table = directory / "data/events"
    table.mkdir(parents=True)
    duckdb.execute(
        f"COPY (SELECT 'K' || i AS name FROM range({FILE_ROW_COUNT}) r(i)) TO '{table}/0.parquet' (ROW_GROUP_SIZE 30000)"
    )
    for index in range(1, FILE_COUNT):
        os.link(table / "0.parquet", table / f"{index}.parquet")
    config = ClusterConfig(data=directory / "data", worker_count=0, cores=sorted(os.sched_getaffinity(0))[:4])
    with Cluster(config, directory) as cluster:
        for thread_count in [4] * LARGE_WORKER_COUNT + [
            4 if "--control" in sys.argv else 1
        ] * SMALL_WORKER_COUNT:
            cluster.config = ClusterConfig(thread_count=thread_count, cores=config.cores)
            cluster.add_worker()
        cluster.wait_for_workers(cluster.workers)
        start_time = time.monotonic()
        try:
            outcome = cluster.fetch_rows(SQL)
        except psycopg.Error as error:
            outcome = f"{error.sqlstate}: {error}"
        elapsed_seconds = time.monotonic() - start_time
        attempt_count = cluster.fetch_value("SELECT max(attempt_count) FROM system.queries")
        print(
            "(threads, weight, workers):",
            cluster.fetch_rows(
                "SELECT thread_count, weight, count(*) FROM system.workers GROUP BY 1, 2 ORDER BY 1, 2"
            ),
        )
        expected = [(FILE_COUNT * FILE_ROW_COUNT,) * 2]
        print(
            f"expected: {expected}\ngot: {outcome}, in {attempt_count} attempts and {elapsed_seconds:.0f} s"
        )
        return int(outcome != expected)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
