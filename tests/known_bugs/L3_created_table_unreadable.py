"""CREATE TABLE AS confirms tables that the reader then refuses, or reads without their rows.

Each case passes if the statement fails, or if the table can be read back.

    --control   uses inputs of the same kind that stay within the reader's limits
"""

import sys
import tempfile
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig

IS_CONTROL = "--control" in sys.argv
ROW_COUNT = 220_000
COLUMN_PREFIX = "late" if IS_CONTROL else "late_delivery_count_for_express_service_in_destination_dep"
WIDE_COLUMNS = ", ".join(f"0::bigint AS {COLUMN_PREFIX}_{index:04}" for index in range(1600))
AGGREGATED_ROW_COUNT = 100_000 if IS_CONTROL else 200_000

# The name, the query, the query that reads the table back, and its expected value.
CASES = [
    (
        "footer over 64 MiB",
        f"SELECT n, {WIDE_COLUMNS} FROM numbers",
        "SELECT count(*) FROM created",
        ROW_COUNT,
    ),
    (
        "row over 8 MiB",
        "SELECT string_agg(md5(n::text), ',') AS a, string_agg(md5((-n)::text), ',') AS b"
        f" FROM numbers WHERE n < {AGGREGATED_ROW_COUNT}",
        "SELECT length(a) + length(b) FROM created",
        2 * (33 * AGGREGATED_ROW_COUNT - 1),
    ),
    (
        "no columns",
        f"SELECT {'n' if IS_CONTROL else ''} FROM numbers WHERE n < 5",
        "SELECT count(*) FROM created",
        5,
    ),
]


def main() -> int:
    failure_count = 0
    with tempfile.TemporaryDirectory() as name:
        data_directory = Path(name) / "data"
        data_directory.mkdir()
        pq.write_table(pa.table({"n": range(ROW_COUNT)}), data_directory / "numbers.parquet")
        config = ClusterConfig(data=data_directory, worker_count=1, thread_count=1, memory_cap_bytes=10**9)
        with Cluster(config, Path(name)) as cluster, cluster.connect() as connection:
            for case_name, query, check_sql, expected in CASES:
                try:
                    tag = connection.execute(f"CREATE OR REPLACE TABLE created AS {query}").statusmessage
                except psycopg.Error as error:
                    print(f"{case_name}: refused with {error.sqlstate}, which is acceptable")
                    continue
                try:
                    [(actual,)] = connection.execute(check_sql).fetchall()
                except psycopg.Error as error:
                    actual = f"ERROR {error.sqlstate} ...{str(error)[-90:]}"
                print(
                    f"{case_name}: confirmed with '{tag}'\n    {check_sql}\n    expected: {expected}\n    got: {actual}"
                )
                failure_count += actual != expected
    return int(failure_count > 0)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
