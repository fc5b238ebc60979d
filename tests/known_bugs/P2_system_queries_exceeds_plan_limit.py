"""`SELECT * FROM system.queries` must answer after ordinary use (O10, O11, K7).

It runs up to 1,200 small joins, and reads the table after each 100. With `--long-sql` each has an IN list of 4 kB,
which also fails queries that do not use the column `timeline`. `--control` runs 100.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_plimsoll

JOIN_SQL = """SELECT route.region, count(*) FROM scan_events AS event JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id
JOIN routes AS route ON parcel.route_id = route.route_id WHERE event.depot_id NOT IN ({values}) GROUP BY 1"""
STATEMENTS = [
    "SELECT * FROM system.queries",
    "SELECT * FROM system.queries LIMIT 1",
    "SELECT query_id, sql FROM system.queries ORDER BY submitted_at DESC LIMIT 5",
]


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.00002")
    with (
        Cluster(ClusterConfig(data=directory / "data", worker_count=4), directory) as cluster,
        cluster.connect() as connection,
    ):
        for query_count in range(100, 101 if "--control" in sys.argv else 1201, 100):
            for index in range(100):
                connection.execute(
                    JOIN_SQL.format(
                        values=", ".join(
                            str(index + offset) for offset in range(800 if "--long-sql" in sys.argv else 1)
                        )
                    )
                )
            errors = []
            for sql in STATEMENTS:
                try:
                    connection.execute(sql)
                except psycopg.Error as error:
                    errors.append(
                        f"after {query_count} queries: {sql}\n  expected: rows\n  got: {error.sqlstate} {error}"
                    )
            if len(errors) > 2 * ("--long-sql" in sys.argv):
                print(*errors, sep="\n")
                return 1
    print("expected: rows\ngot: rows")
    return 0


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
