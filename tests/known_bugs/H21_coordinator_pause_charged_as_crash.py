"""Pauses must not count toward a query's four failures (F6, F9).

The coordinator is paused five times for 12 s, which is past the lease, while one long query runs. No worker crashes.
`--control` pauses for 6 s, which is within the lease.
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
    with Cluster(ClusterConfig(data=directory / "data", thread_count=1), directory) as cluster:
        with cluster.connect() as connection, run_in_background(connection, ENDLESS_QUERY) as (_, future):
            for _ in range(5):
                time.sleep(3)
                if future.done():
                    break
                cluster.coordinators[0].pause()
                time.sleep(6 if "--control" in sys.argv else 12)
                cluster.coordinators[0].resume()
            time.sleep(2)
            print(cluster.fetch_rows("SELECT state, attempt_count, retry_reason FROM system.queries"))
            print(
                f"expected: in progress\ngot: {f'failed: {future.exception()}' if future.done() else 'in progress'}"
            )
            return int(future.done())


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
