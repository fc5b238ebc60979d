"""The spill files of a cancelled query must be released within 30 s (B6, F12), also if it shared a pass.

Two aggregations of one large table share a pass. Only the first spills, and it is cancelled. `--control` leaves out the second.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import run_in_background

SPILLING_SQL = "SELECT max(total) FROM (SELECT sum(amount) AS total FROM events GROUP BY key) AS totals"
OTHER_SQL = (
    "SELECT count(*) FROM events"
    if "--control" in sys.argv
    else "SELECT key % 10, sum(amount) FROM events GROUP BY 1"
)


def run_case(directory: Path) -> int:
    table_directory = directory / "data/events"
    table_directory.mkdir(parents=True)
    keys = pa.array(key * 7919 % 6_000_011 for key in range(6_000_000))
    pq.write_table(pa.table({"key": keys, "amount": keys}), table_directory / "0.parquet")
    for index in range(1, 1500):
        os.link(table_directory / "0.parquet", table_directory / f"{index}.parquet")
    with Cluster(
        ClusterConfig(data=directory / "data", worker_count=1, thread_count=1), directory
    ) as cluster:

        def read_spill_bytes():
            return cluster.fetch_value("SELECT sum(spill_bytes) FROM system.workers")

        with cluster.connect("first") as first, cluster.connect("second") as second:
            with (
                run_in_background(first, SPILLING_SQL) as (_, cancelled),
                run_in_background(second, OTHER_SQL) as (_, other),
            ):
                time.sleep(3)
                wait_until(lambda: read_spill_bytes() > 20e6, "the first query has spilled")
                print(cluster.fetch_rows("SELECT user_name, state, shared_with_count FROM system.queries"))
                first.cancel_safe()
                assert cancelled.exception(10).sqlstate == "57014"
                deadline = time.monotonic() + 40
                while (spill_bytes := read_spill_bytes()) and time.monotonic() < deadline:
                    time.sleep(0.5)
                print(
                    f"expected: 0 spill bytes within 30 s\ngot after {time.monotonic() - deadline + 40:.1f} s: {spill_bytes}; the other query has ended: {other.done()}"
                )
                return int(time.monotonic() > deadline - 10)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
