"""A query that a collector has ended is run three more times, and fails with 58030 instead of 40001.

Promise: docs/store.md, "a coordinator that was merely paused finds a tombstone and fails its query with SQLSTATE 40001".
Trigger: two coordinators. One is paused past --orphan-timeout while its SELECT writes result parts.
Cause: the collector deletes the directory of each attempt of a query with a tombstone. The worker's write fails with
ENOENT, and fail_reported_query (crates/coordinator/src/scheduler) retries it without reading the tombstone.
Also in 32040ee. Argument: the seconds of the pause (7). With 0 the query succeeds.
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.logs import list_retries
from harness.process import wait_until

IS_DETERMINISTIC = False
SQL = """SELECT md5(a.n || '-' || b.n) FROM numbers a, numbers b WHERE b.n <= 30 UNION ALL
    SELECT count(*)::text FROM numbers a, numbers b WHERE b.n <= 100 AND md5(repeat(a.n || '-' || b.n, 100)) = ''"""


def run_check(directory, pause_seconds=7):
    config = ClusterConfig(None, 2, 1, coordinator_arguments=["--orphan-timeout=3s"])
    with ThreadPoolExecutor() as executor, Cluster(config, directory, 2) as cluster:
        cluster.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 10000) n")
        future = executor.submit(cluster.execute, SQL)
        wait_until(lambda: list(directory.glob("store/results/*/*")), "a part is written")
        cluster.coordinators[0].pause()
        time.sleep(pause_seconds)
        cluster.coordinators[0].resume()
        error = future.exception(90)
        print("error:", repr(error), "retries:", len(list_retries(cluster)))
        return int(error is not None and error.sqlstate != "40001")


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            sys.exit(run_check(Path(name), *map(int, sys.argv[1:])))
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
