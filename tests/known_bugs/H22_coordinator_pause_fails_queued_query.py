"""A coordinator that resumes after a pause must run its queued queries to a result (F9).

A query waits behind its user's limit while its coordinator is paused for 31 s. It starts after the pause, runs to
its end, and fails with 40001, because the other coordinator's collector has written its tombstone.
`--control` pauses for 12 s, which is past the lease and within `--orphan-timeout`.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.session import ENDLESS_QUERY, run_in_background


def run_case(directory: Path) -> int:
    (directory / "data/numbers").mkdir(parents=True)
    for index in range(16):
        pq.write_table(
            pa.table({"value": range(index, 600_000, 16)}), directory / f"data/numbers/{index}.parquet"
        )
    arguments = ["--max-running-queries-per-user=1"]
    config = ClusterConfig(data=directory / "data", thread_count=1, coordinator_arguments=arguments)
    with (
        Cluster(config, directory, coordinator_count=2) as cluster,
        cluster.connect() as first,
        cluster.connect() as second,
    ):
        with run_in_background(first, ENDLESS_QUERY):
            time.sleep(1)
            with run_in_background(second, "SELECT count(DISTINCT value) FROM numbers") as (_, future):
                time.sleep(2)
                assert not future.done(), "the second query did not wait for the user's limit"
                cluster.coordinators[0].pause()
                time.sleep(12 if "--control" in sys.argv else 31)
                cluster.coordinators[0].resume()
                time.sleep(2)
                first.cancel_safe()
                error = future.exception(60)
                print(
                    f"expected: [(600000,)]\ngot: {f'{error.sqlstate} {error}' if error else future.result().fetchall()}"
                )
                return int(error is not None)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
