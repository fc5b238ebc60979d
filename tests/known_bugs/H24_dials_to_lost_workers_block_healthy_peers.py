"""After workers pause, the retry on the remaining workers must make progress within 60 s (B5, F1, F13).

95 of 200 workers are paused while a query scans, before the workers have connected to each other. The coordinator
restarts the query on the 105 others after 2.5 s. `--control` kills the 95 workers instead, so that dials fail at once.
"""

import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until

WORKER_COUNT, PAUSED_COUNT, ROW_COUNT, MAX_SECONDS = 200, 95, 2_000_000, 60
OPTIONS = "-cforce_distribution=hash -cforce_routing=direct -cstatement_timeout=110s"
SQL = (
    "SELECT count(*) FROM (SELECT id % 20000 FROM events WHERE md5(repeat(id::text, 100)) < 'g' GROUP BY 1) t"
)


def run_query(cluster: Cluster) -> tuple[object, float]:
    start_time = time.monotonic()
    try:
        with cluster.connect(options=OPTIONS) as connection:
            outcome = connection.execute(SQL).fetchone()[0]
    except Exception as error:
        outcome = error
    return outcome, time.monotonic() - start_time


def run_case(directory: Path) -> int:
    (directory / "data").mkdir()
    duckdb.execute(
        f"COPY (SELECT i AS id FROM range({ROW_COUNT}) r(i)) TO '{directory}/data/events.parquet' (ROW_GROUP_SIZE 4096)"
    )
    config = ClusterConfig(data=directory / "data", worker_count=WORKER_COUNT, thread_count=1)
    with Cluster(config, directory) as cluster, ThreadPoolExecutor() as executor:
        future = executor.submit(run_query, cluster)
        is_scanning = "SELECT 1 FROM system.queries WHERE sql LIKE 'SELECT count(*) FROM (%' AND progress > 0"
        wait_until(lambda: cluster.fetch_rows(is_scanning), "the query scans")
        for worker in cluster.workers[:PAUSED_COUNT]:
            worker.kill() if "--control" in sys.argv else worker.pause()
        outcome, elapsed_seconds = future.result()
        attempt_count = cluster.fetch_value("SELECT max(attempt_count) FROM system.queries")
        for line in cluster.coordinators[0].read_log().splitlines():
            if "retrying a query" in line or (
                "query ended" in line and "attempt_count=0" not in line and "attempt_count=1 " not in line
            ):
                print(line[11:19], line[line.index("query_id") + 42 :])
        print(
            f"expected: 20000 within {MAX_SECONDS} s\ngot: {outcome} after {elapsed_seconds:.0f} s and {attempt_count} attempts"
        )
        print("the same query again on the 105 workers: {} after {:.1f} s".format(*run_query(cluster)))
        return int(outcome != 20000 or elapsed_seconds > MAX_SECONDS)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
