"""A query that crashes workers must fail alone (F7): the query beside it is retried.

The crashes are `kill -9` of one worker 0.3 s into each attempt of the second query. The worker restarts at once.
The first query takes minutes, and must still be in progress when the second has failed.

- By default the second query is submitted once. It fails the first at its fourth attempt, 30 s after its third.
- With `--resubmit` the second query is cheaper, so its last attempt goes first, and it is submitted twice.
- `--control` is `--resubmit` with one submission.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background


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
    is_cheaper = "--resubmit" in sys.argv or "--control" in sys.argv
    with (
        Cluster(ClusterConfig(data=directory / "data", worker_count=4, thread_count=1), directory) as cluster,
        cluster.connect("first") as connection,
        run_in_background(connection, ENDLESS_QUERY) as (query_id, future),
    ):
        wait_until(lambda: read_query(cluster, query_id)[0] == "running", "the first query runs")
        for _ in range(2 if "--resubmit" in sys.argv else 1):
            run_crashing_query(cluster, ENDLESS_QUERY + " AND b.value < 60000" * is_cheaper)
            time.sleep(2)
        outcome = f"failed: {future.exception()}" if future.done() else "in progress"
        print(f"first query\n  expected: in progress\n  got: {outcome}")
        return int(future.done())


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
