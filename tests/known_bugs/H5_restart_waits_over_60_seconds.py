"""Within 60 s after a worker crashes, each query that ran on it must have been started again or have failed (B5, F1).

Two long queries run on one table, and one of four workers is killed. The more urgent one restarts at once. The
other waits for as long as that one reads. `--control` leaves out the more urgent query.
"""

import sys
import tempfile
import time
import traceback
from contextlib import nullcontext
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.session import ENDLESS_QUERY, run_in_background


def run_case(directory: Path) -> int:
    (directory / "data/numbers").mkdir(parents=True)
    for index in range(256):
        pq.write_table(
            pa.table({"value": range(index, 600_000, 256)}), directory / f"data/numbers/{index}.parquet"
        )
    with Cluster(
        ClusterConfig(data=directory / "data", worker_count=4, thread_count=1), directory
    ) as cluster:
        with (
            cluster.connect("first") as first,
            cluster.connect("second") as second,
            run_in_background(first, ENDLESS_QUERY) as (query_id, _),
        ):
            status_sql = (
                f"SELECT state, attempt_count, wait_reason FROM system.queries WHERE query_id = '{query_id}'"
            )
            time.sleep(2)
            with (
                nullcontext()
                if "--control" in sys.argv
                else run_in_background(second, ENDLESS_QUERY + " AND b.value < 300000")
            ):
                time.sleep(3)
                [(state, attempt_count, _)] = cluster.fetch_rows(status_sql)
                assert state == "running", f"the first query has state={state} before the crash"
                cluster.workers[0].kill()
                start_time = time.monotonic()
                while (
                    (row := cluster.fetch_rows(status_sql)[0])[1] == attempt_count
                    and row[0] != "failed"
                    and time.monotonic() < start_time + 75
                ):
                    time.sleep(0.5)
                seconds = time.monotonic() - start_time
                print(
                    f"expected: attempt {attempt_count + 1} or a failure within 60 s\ngot after {seconds:.1f} s: {row}"
                )
                return int(seconds > 60)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
