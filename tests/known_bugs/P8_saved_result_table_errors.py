"""`query_result` cannot be used as a table for some ordinary results, mostly only once they exceed 8,192 values.

--control   uses results of the same size with other column types and names
"""

import sys
import tempfile
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig

ROW_COUNT = 10_000
# The select list that fails, and the control's.
CASES = [
    ("n, n * interval '1 minute' AS transit_time", "n, n * 60 AS transit_time"),
    ("n, NULL AS note", "n, NULL::text AS note"),
    ("n AS a, n + 1 AS a, n + 2 AS a_2", "n AS a, n + 1 AS a, n + 2 AS b"),
]


def main() -> int:
    failure_count, query_ids = 0, []
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name)) as cluster:
        with cluster.connect() as connection:
            connection.add_notice_handler(lambda notice: query_ids.append(notice.message_primary.split()[-1]))
            connection.execute(f"CREATE TABLE numbers AS SELECT n FROM generate_series(1, {ROW_COUNT}) n")
            for case in CASES:
                columns = case["--control" in sys.argv]
                connection.execute(f"SELECT {columns} FROM numbers")
                sql = f"SELECT count(*) FROM (SELECT DISTINCT * FROM query_result('{query_ids[-1]}')) distinct_rows"
                try:
                    [(actual,)] = connection.execute(sql).fetchall()
                except psycopg.Error as error:
                    actual = f"ERROR {error.sqlstate} ...{str(error)[-80:]}"
                print(
                    f"the distinct rows of the result of SELECT {columns}\n    expected: {ROW_COUNT}\n    got: {actual}"
                )
                failure_count += actual != ROW_COUNT
    return int(failure_count > 0)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
