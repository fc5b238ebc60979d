"""`min` and `max` of a `numeric` column wrap by 2^64 once its unscaled values grow past the range of `bigint`.

The column is numeric(38, 10) and ascends through 922,337,203.68, which is 2^63 unscaled. With `--control` it stays
below that value. Exit status: 1 while the bug shows, 0 if all answers are right, 2 if the set-up failed.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import duckdb

from harness.cluster import Cluster, ClusterConfig
from harness.reference import connect_duckdb

ROW_COUNT = 1_000_000
QUERIES = [
    "SELECT max(meter_reading) FROM readings",
    "SELECT min(balance) FROM readings",
    "SELECT depot_id, max(meter_reading), min(balance), count(*) FROM readings GROUP BY 1 ORDER BY 1",
]


def main() -> int:
    first_value = 800_000_000 if "--control" in sys.argv else 912_700_000
    failure_count = 0
    with tempfile.TemporaryDirectory() as directory_name:
        data_directory = Path(directory_name) / "data"
        data_directory.mkdir()
        duckdb.connect().execute(
            f"""COPY (SELECT i % 3 AS depot_id,
                             ({first_value} + 10 * i)::DECIMAL(38, 10) AS meter_reading,
                             (-{first_value} - 10 * i)::DECIMAL(38, 10) AS balance
                      FROM range({ROW_COUNT}) AS numbers(i) ORDER BY i)
                TO '{data_directory}/readings.parquet' (ROW_GROUP_SIZE 250000)"""
        )
        reference = connect_duckdb(data_directory)
        with Cluster(ClusterConfig(data=data_directory), Path(directory_name) / "state") as cluster:
            for sql in QUERIES:
                expected, actual = reference.execute(sql).fetchall(), cluster.fetch_rows(sql)
                failure_count += actual != expected
                print(
                    f"{'ok' if actual == expected else 'WRONG'}: {sql}\n  expected {expected}\n  got      {actual}"
                )
    return int(failure_count > 0)


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
