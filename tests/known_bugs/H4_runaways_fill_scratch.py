"""No query may starve behind underestimated ones, however many they are.

Each of 30 costly joins starts as a short query, and keeps a task's scratch while it waits for a CPU. On a
worker of 200 MB they leave none for a cheap query. `--control` has 12 of them.
"""

import sys
import tempfile
import time
import traceback
from contextlib import ExitStack
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.session import run_in_background

IS_DETERMINISTIC = False
COSTLY_SQL = """SELECT count(*) FROM depots a JOIN depots b ON a.id / 10000 = b.id / 10000
    JOIN depots c ON c.id / 10000 = a.id / 10000 AND a.id + b.id <> c.id"""


def run_case(directory: Path) -> int:
    (directory / "data").mkdir()
    duckdb.execute(f"COPY (SELECT id FROM range(3000) t(id)) TO '{directory}/data/depots.parquet'")
    config = ClusterConfig(data=directory / "data", worker_count=1)
    with Cluster(config, directory) as cluster, ExitStack() as stack:
        for index in range(12 if "--control" in sys.argv else 30):
            connection = stack.enter_context(cluster.connect(f"user_{index}", options="-csharing=off"))
            stack.enter_context(run_in_background(connection, COSTLY_SQL))
            time.sleep(0.5)
        with cluster.connect("neighbour", options="-cstatement_timeout=10s") as connection:
            try:
                outcome = connection.execute("SELECT count(*) FROM depots WHERE id % 3 = 0").fetchall()
            except psycopg.errors.QueryCanceled as error:
                outcome = error
        print(f"expected: [(1000,)]\ngot: {outcome}")
        return int(outcome != [(1000,)])


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
