"""A query that crashes workers must fail alone: the queries beside it are retried.

The crashes are `kill -9` of one worker 0.3 s into each attempt of the last query. The worker restarts at
once. Two other queries take minutes. One gets its last attempt alone, but the other's starts together with
that of the crashing query. `--control` has only one other query.
"""

import sys
import tempfile
import time
import traceback
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background

IS_DETERMINISTIC = False


def read_query(cluster: Cluster, query_id: str) -> tuple[str, int]:
    return cluster.fetch_rows(
        f"SELECT state, attempt_count FROM system.queries WHERE query_id = '{query_id}'"
    )[0]


def run_crashing_query(cluster: Cluster, sql: str) -> None:
    with (
        cluster.connect("second", options="-csharing=off") as connection,
        run_in_background(connection, sql) as (query_id, future),
    ):
        crash_count, start_time = 0, time.monotonic()
        while (
            wait_until(
                lambda: future.done() or read_query(cluster, query_id)[1] > crash_count,  # noqa: B023
                "an attempt starts",
            )
            and not future.done()
        ):
            time.sleep(0.3)
            worker = cluster.workers[crash_count % len(cluster.workers)]
            worker.kill()
            worker.start()
            crash_count += 1
            print(f"  crash {crash_count} at {time.monotonic() - start_time:.1f} s")
        print(f"second query: {future.exception()}")


def run_case(directory: Path) -> int:
    (directory / "data/numbers").mkdir(parents=True)
    for index in range(16):
        pq.write_table(
            pa.table({"value": range(index, 600_000, 16)}), directory / f"data/numbers/{index}.parquet"
        )
    config = ClusterConfig(data=directory / "data", worker_count=4, thread_count=1)
    with Cluster(config, directory) as cluster, ExitStack() as stack:
        futures = []
        for _ in range(1 if "--control" in sys.argv else 2):
            connection = stack.enter_context(cluster.connect("first", options="-csharing=off"))
            query_id, future = stack.enter_context(run_in_background(connection, ENDLESS_QUERY))
            wait_until(lambda: read_query(cluster, query_id)[1] == 1, "the query runs")  # noqa: B023
            futures.append(future)
        run_crashing_query(cluster, ENDLESS_QUERY)
        time.sleep(2)
        errors = [future.exception() for future in futures if future.done()]
        print(f"failures of the other queries\n  expected: []\n  got: {errors}")
        return int(bool(errors))


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
