"""The field after an interval literal is applied only if the literal is one bare number. Otherwise a bare number is read as seconds and truncated away.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up fails. `--control` leaves the trigger out.
A refusal with 0A000, 42601 or 42883 also passes. The expected rows are PostgreSQL 15's, for an equivalent query where it lacks the syntax.
"""

import sys
import tempfile
from decimal import Decimal, InvalidOperation
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig

SETUP = [
    "CREATE TABLE parcels AS SELECT n AS id, n % 4 AS route_id, n * 37 % 101 AS weight FROM generate_series(1, 100) AS n"
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "hours after days",
        "SELECT INTERVAL '2 days 12' HOUR",
        [["2 days 12:00:00"]],
        "SELECT INTERVAL '2 days 12:00' HOUR",
        [["2 days 12:00:00"]],
    ),
    (
        "days after years and months",
        "SELECT INTERVAL '1-6 15' DAY",
        [["1 year 6 mons 15 days"]],
        "SELECT INTERVAL '1-6 15 days' DAY",
        [["1 year 6 mons 15 days"]],
    ),
    (
        "expression",
        "SELECT DATE '2025-03-01' + INTERVAL (weight::text) DAY FROM parcels WHERE id = 1",
        [["2025-04-07 00:00:00"]],
        "SELECT DATE '2025-03-01' + weight * INTERVAL '1' DAY FROM parcels WHERE id = 1",
        [["2025-04-07 00:00:00"]],
    ),
    (
        "precision",
        "SELECT INTERVAL(0) '1.6 seconds'",
        [["00:00:02"]],
        "SELECT INTERVAL '2 seconds'",
        [["00:00:02"]],
    ),
]
REFUSAL_PREFIXES = ("error 0A000", "error 42601", "error 42883")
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
                is_refused = isinstance(actual, str) and actual.startswith(REFUSAL_PREFIXES)
                is_equal = are_rows_equal(expected, actual) or (is_refused and not is_control)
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
