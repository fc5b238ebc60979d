"""After one crash, a query is refused with 53000 if a worker with a smaller cap takes the crashed worker's position.

The restart keeps the plan, since the number of workers is the same. The same SQL succeeds on those workers when it is
submitted again. With `--control` the third worker has the same cap as the others. Exit status: 1 while the bug shows,
0 if the query finishes, 2 if the set-up failed.
"""

import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until

JOIN_COUNT = 40
JOINS = " ".join(
    f"JOIN events e{n} ON e{n}.id = e.id + {n} AND e{n}.code < {990 + n}" for n in range(JOIN_COUNT)
)
SQL = f"SELECT count(*) FROM events e {JOINS} WHERE md5(repeat(e.id::text, 3000)) <> ''"


def run_query(cluster: Cluster) -> str:
    with cluster.connect("ann") as connection:
        connection.execute("SET statement_timeout = '50s'")
        try:
            return str(connection.execute(SQL).fetchone()[0])
        except psycopg.Error as error:
            return f"{error.sqlstate} {error}"


def main() -> int:
    with tempfile.TemporaryDirectory() as directory_name:
        data_directory = Path(directory_name) / "data"
        data_directory.mkdir()
        duckdb.connect().execute(
            f"""COPY (SELECT i AS id, i % 1000 AS code FROM range(300000) AS numbers(i))
                TO '{data_directory}/events.parquet' (ROW_GROUP_SIZE 50000)"""
        )
        expected = str(sum(i % 1000 < 990 for i in range(300_000 - JOIN_COUNT + 1)))
        config = ClusterConfig(data=data_directory, memory_cap_bytes=2_000_000_000)
        with Cluster(config, Path(directory_name) / "state") as cluster, ThreadPoolExecutor(1) as executor:
            future = executor.submit(run_query, cluster)
            running_sql = "SELECT 1 FROM system.queries WHERE user_name = 'ann' AND state = 'running'"
            wait_until(lambda: cluster.fetch_rows(running_sql), "the query runs")
            if "--control" not in sys.argv:
                cluster.config = replace(config, memory_cap_bytes=140_000_000, thread_count=1)
            cluster.wait_for_workers([cluster.add_worker()])
            assert not future.done(), "the query ended before the crash"
            cluster.workers[0].kill()
            actual = future.result()
            print(f"expected {expected}\ngot      {actual}\nsubmitted again: {run_query(cluster)}")
    return int(actual != expected)


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
