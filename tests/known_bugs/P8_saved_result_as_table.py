"""A saved result must be usable as a table (R3), whatever its size, types and column names.

`--control` uses results of 100 rows with distinct column names.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.session import fetch_with_id

COLUMN_LISTS = [
    "value, interval '1 minute' * value AS transit_time",
    "value, NULL AS remark",
    "value AS id, value + 1 AS other_id, value + 2 AS id_2"
    if "--control" in sys.argv
    else "value AS id, value + 1 AS id, value + 2 AS id_2",
]


def run_case(directory: Path) -> int:
    row_count, failure_count = 100 if "--control" in sys.argv else 5000, 0
    with Cluster(ClusterConfig(), directory) as cluster, cluster.connect() as connection:
        connection.execute(
            f"CREATE TABLE numbers AS SELECT value FROM generate_series(1, {row_count}) AS series(value)"
        )
        for columns in COLUMN_LISTS:
            query_id, _ = fetch_with_id(connection, f"SELECT {columns} FROM numbers")
            try:
                outcome = len(
                    connection.execute(f"SELECT * FROM query_result('{query_id}') ORDER BY 1").fetchall()
                )
            except psycopg.Error as error:
                outcome = f"{error.sqlstate} {error}"
            failure_count += outcome != row_count
            print(f"{columns}\n  expected row count: {row_count}\n  got: {outcome}")
    return int(failure_count > 0)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
