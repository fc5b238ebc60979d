"""`EXPLAIN` that begins while the only worker is unresponsive fails after 10 s, although the worker is back after 1 s.

With `--control` the statement is the query itself. Exit status: 1 while the bug shows, 0 if the statement succeeds,
2 if the set-up failed.
"""

import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig

QUERY = "SELECT count(*) FROM shipments WHERE weight > 5"
PAUSE_BEFORE_STATEMENT_SECONDS = 4.5
PAUSE_AFTER_STATEMENT_SECONDS = 1.0


def main() -> int:
    sql = QUERY if "--control" in sys.argv else f"EXPLAIN {QUERY}"
    with tempfile.TemporaryDirectory() as directory_name:
        data_directory = Path(directory_name) / "data"
        data_directory.mkdir()
        duckdb.connect().execute(
            f"COPY (SELECT i AS weight FROM range(1000) AS numbers(i)) TO '{data_directory}/shipments.parquet'"
        )
        config = ClusterConfig(data=data_directory, worker_count=1)
        with Cluster(config, Path(directory_name) / "state") as cluster, cluster.connect() as connection:
            connection.execute(sql).fetchall()
            worker = cluster.workers[0]
            worker.pause()
            time.sleep(PAUSE_BEFORE_STATEMENT_SECONDS)
            timer = threading.Timer(PAUSE_AFTER_STATEMENT_SECONDS, worker.resume)
            timer.start()
            start_time = time.monotonic()
            try:
                connection.execute(sql).fetchall()
                outcome = "success"
            except psycopg.Error as error:
                outcome = f"{error.sqlstate} {error}"
            timer.join()
            print(f"{sql}\n  expected success after about {PAUSE_AFTER_STATEMENT_SECONDS} s")
            print(f"  got      {outcome} after {time.monotonic() - start_time:.1f} s")
    return int(outcome != "success")


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
