"""A described statement's parameter takes the type of a set operation's first operand, and loses part of its value.

The statement is prepared and described before it is bound, as JDBC does from its fifth execution.
Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up fails. `--control` exchanges the operands.
The expected counts are those of PostgreSQL 15.
"""

import sys
import tempfile
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig

SETUP = """CREATE TABLE scans AS SELECT DATE '2025-01-01' + n % 10 AS booked_on, TIMESTAMP '2025-01-01' + n * INTERVAL '1 hour' AS scanned_at,
  (TIMESTAMP '2025-01-01' + n * INTERVAL '1 hour') AT TIME ZONE 'UTC' AS received_at, n AS piece_count, (n * 0.25)::numeric(9,2) AS charge,
  (n * 0.5)::real AS estimate, (n * 0.1)::float8 AS weight FROM generate_series(1, 200) AS n"""
QUERY = "SELECT count(*) FROM (SELECT {first} AS value FROM scans UNION ALL SELECT {second} FROM scans) AS operands WHERE value {operator} $1"
# Each case is (narrower column, wider column, operator, parameter, expected count).
CASES = [
    ("booked_on", "scanned_at", "<", "2025-01-03 18:00", "125"),
    ("scanned_at", "received_at", "<", "2025-01-03 00:00-08", "110"),
    ("estimate", "weight", "=", "0.3", "1"),
    ("piece_count", "charge", "<", "2.5", "11"),
]


def execute_described(connection, sql, value):
    connection.pgconn.prepare(b"", sql.encode())
    type_id = connection.pgconn.describe_prepared(b"").param_type(0)
    result = connection.pgconn.exec_prepared(b"", [value.encode()])
    return type_id, (result.error_message or result.get_value(0, 0)).decode().strip()


def run_cases(is_control):
    failure_count = 0
    with tempfile.TemporaryDirectory() as directory:
        with (
            Cluster(ClusterConfig(worker_count=2), Path(directory)) as cluster,
            cluster.connect() as connection,
        ):
            connection.execute(SETUP)
            for narrower, wider, operator, value, expected in CASES:
                first, second = (wider, narrower) if is_control else (narrower, wider)
                sql = QUERY.format(first=first, second=second, operator=operator)
                type_id, actual = execute_described(connection, sql, value)
                failure_count += actual != expected
                print(
                    f"{'ok' if actual == expected else 'FAILED'}: {sql}\n  $1 = {value!r}, type {type_id}\n  expected {expected}\n  got      {actual}"
                )
    return failure_count


if __name__ == "__main__":
    try:
        exit_code = int(run_cases("--control" in sys.argv) > 0)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        exit_code = 2
    sys.exit(exit_code)
