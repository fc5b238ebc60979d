"""The quoted default of lag and lead is read in UTC, not in the session's time zone.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up fails. `--control` leaves the trigger out.
The expected rows were recorded from PostgreSQL 15.
"""

import sys
import tempfile
from decimal import Decimal, InvalidOperation
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig

SETUP = [
    "SET TIME ZONE 'America/New_York'",
    "CREATE TABLE scans AS SELECT * FROM (VALUES (1, TIMESTAMPTZ '2025-03-31 09:00'), (1, TIMESTAMPTZ '2025-03-31 15:00'), (2, TIMESTAMPTZ '2025-03-31 22:00')) AS v (parcel_id, scanned_at)",
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "lead",
        "SELECT parcel_id, lead(scanned_at, 1, '2025-04-01') OVER (PARTITION BY parcel_id ORDER BY scanned_at) FROM scans ORDER BY scanned_at",
        [["1", "2025-03-31 15:00:00-04"], ["1", "2025-04-01 00:00:00-04"], ["2", "2025-04-01 00:00:00-04"]],
        "SELECT parcel_id, lead(scanned_at, 1, TIMESTAMPTZ '2025-04-01') OVER (PARTITION BY parcel_id ORDER BY scanned_at) FROM scans ORDER BY scanned_at",
        [["1", "2025-03-31 15:00:00-04"], ["1", "2025-04-01 00:00:00-04"], ["2", "2025-04-01 00:00:00-04"]],
    ),
    (
        "dwell time until the end of the month",
        "SELECT parcel_id, sum(dwell) FROM (SELECT parcel_id, lead(scanned_at, 1, '2025-04-01') OVER (PARTITION BY parcel_id ORDER BY scanned_at) - scanned_at AS dwell FROM scans) AS d GROUP BY 1 ORDER BY "
        "1",
        [["1", "15:00:00"], ["2", "02:00:00"]],
        "SELECT parcel_id, sum(dwell) FROM (SELECT parcel_id, lead(scanned_at, 1, TIMESTAMPTZ '2025-04-01') OVER (PARTITION BY parcel_id ORDER BY scanned_at) - scanned_at AS dwell FROM scans) AS d GROUP "
        "BY 1 ORDER BY 1",
        [["1", "15:00:00"], ["2", "02:00:00"]],
    ),
    (
        "lag",
        "SELECT (lag(scanned_at, 1, '2025-03-01') OVER (ORDER BY scanned_at))::date FROM scans ORDER BY scanned_at",
        [["2025-03-01"], ["2025-03-31"], ["2025-03-31"]],
        "SELECT (lag(scanned_at, 1, TIMESTAMPTZ '2025-03-01') OVER (ORDER BY scanned_at))::date FROM scans ORDER BY scanned_at",
        [["2025-03-01"], ["2025-03-31"], ["2025-03-31"]],
    ),
]
RELATIVE_TOLERANCE = Decimal("1e-12")


def fetch_text_rows(connection, sql):
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        return f"error {error.sqlstate}: {error}"
    values = [
        [result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)
    ]
    return [[None if value is None else value.decode() for value in row] for row in values]


def are_values_equal(expected, actual):
    if expected == actual or None in (expected, actual):
        return expected == actual
    try:
        return abs(Decimal(expected) - Decimal(actual)) <= RELATIVE_TOLERANCE * abs(Decimal(expected))
    except InvalidOperation:
        return False


def are_rows_equal(expected, actual):
    if isinstance(actual, str) or len(expected) != len(actual):
        return False
    return all(all(map(are_values_equal, left, right)) for left, right in zip(expected, actual, strict=False))


def run_cases(is_control):
    failure_count = 0
    with tempfile.TemporaryDirectory() as directory:
        with (
            Cluster(ClusterConfig(worker_count=2), Path(directory)) as cluster,
            cluster.connect() as connection,
        ):
            for statement in SETUP:
                connection.execute(statement)
            for name, *variants in CASES:
                sql, expected = variants[2:] if is_control else variants[:2]
                actual = fetch_text_rows(connection, sql)
                is_equal = are_rows_equal(expected, actual)
                failure_count += not is_equal
                print(
                    f"{'ok' if is_equal else 'FAILED'}: {name}\n  {sql}\n  expected {expected}\n  got      {actual}"
                )
    return failure_count


if __name__ == "__main__":
    try:
        exit_code = int(run_cases("--control" in sys.argv) > 0)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        exit_code = 2
    sys.exit(exit_code)
