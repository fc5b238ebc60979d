"""The references to a CTE that reads an outer row see different rows if it has LIMIT, DISTINCT ON or random().

Each query counts the rows of the CTE that are missing from its other reference, which must be 0.
Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up fails. A refusal with 0A000 also passes.
`--control` gives each CTE a total order, so that any evaluation of it has the same rows.
"""

import sys
import tempfile
from pathlib import Path

import numpy
import psycopg
import pyarrow
import pyarrow.parquet

from harness.cluster import Cluster, ClusterConfig

FILE_COUNT, FILE_ROW_COUNT, ROUTE_COUNT, REPEAT_COUNT = 12, 50_000, 200, 5
QUERY = """SELECT sum(missing_count) FROM routes, LATERAL (WITH chosen AS ({body})
  SELECT count(*) - count(b.id) AS missing_count FROM chosen AS a LEFT JOIN chosen AS b USING (id)) AS counts"""
SOURCE = "id FROM scans WHERE scans.route_id = routes.id"
# Each case is (name, body of the CTE, body of the control).
CASES = [
    (
        "LIMIT with ties",
        f"SELECT {SOURCE} ORDER BY day DESC LIMIT 5",
        f"SELECT {SOURCE} ORDER BY day DESC, id LIMIT 5",
    ),
    (
        "DISTINCT ON",
        f"SELECT DISTINCT ON (day) {SOURCE} ORDER BY day",
        f"SELECT DISTINCT ON (day) {SOURCE} ORDER BY day, id",
    ),
    (
        "random sample",
        f"SELECT {SOURCE} ORDER BY random() LIMIT 5",
        f"SELECT {SOURCE} ORDER BY md5(id::text) LIMIT 5",
    ),
]


def write_tables(data_directory):
    (data_directory / "scans").mkdir(parents=True)
    for index in range(FILE_COUNT):
        ids = numpy.arange(index * FILE_ROW_COUNT, (index + 1) * FILE_ROW_COUNT)
        table = pyarrow.table({"id": ids, "route_id": ids % ROUTE_COUNT, "day": ids % 7})
        pyarrow.parquet.write_table(
            table, data_directory / "scans" / f"{index}.parquet", row_group_size=10_000
        )
    pyarrow.parquet.write_table(
        pyarrow.table({"id": numpy.arange(ROUTE_COUNT)}), data_directory / "routes.parquet"
    )


def fetch_count(connection, sql):
    try:
        return int(connection.execute(sql).fetchone()[0])
    except psycopg.Error as error:
        return f"error {error.sqlstate}"


def run_cases(is_control):
    failure_count = 0
    passing_values = {0} if is_control else {0, "error 0A000"}
    with tempfile.TemporaryDirectory() as directory:
        write_tables(Path(directory, "data"))
        config = ClusterConfig(data=Path(directory, "data"), worker_count=3)
        with Cluster(config, Path(directory, "state")) as cluster, cluster.connect() as connection:
            for name, body, control_body in CASES:
                sql = QUERY.format(body=control_body if is_control else body)
                counts = [fetch_count(connection, sql) for _ in range(REPEAT_COUNT)]
                is_correct = passing_values.issuperset(counts)
                failure_count += not is_correct
                print(
                    f"{'ok' if is_correct else 'FAILED'}: {name}\n  {sql}\n  expected 0 in each run\n  got      {counts}"
                )
    return failure_count


if __name__ == "__main__":
    try:
        exit_code = int(run_cases("--control" in sys.argv) > 0)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        exit_code = 2
    sys.exit(exit_code)
