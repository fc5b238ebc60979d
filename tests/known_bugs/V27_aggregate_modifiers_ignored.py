"""IGNORE NULLS of array_agg and ORDER BY of any_value are parsed and then ignored.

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
    "CREATE TABLE scans AS SELECT n AS id, n % 3 AS parcel_id, TIMESTAMP '2025-03-01' + n * 7 % 31 * INTERVAL '1 hour' AS scanned_at, CASE WHEN n % 4 = 0 THEN 'damaged' ELSE 'ok' END AS status, 'depot "
    "' || n AS depot, CASE WHEN n % 2 = 0 THEN n END AS temperature FROM generate_series(1, 30) AS n"
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "ignore nulls",
        "SELECT parcel_id, (array_agg(temperature ORDER BY scanned_at) IGNORE NULLS)[1] FROM scans GROUP BY parcel_id ORDER BY parcel_id",
        [["0", "18"], ["1", "10"], ["2", "14"]],
        "SELECT parcel_id, (array_agg(temperature ORDER BY scanned_at) FILTER (WHERE temperature IS NOT NULL))[1] FROM scans GROUP BY parcel_id ORDER BY parcel_id",
        [["0", "18"], ["1", "10"], ["2", "14"]],
    ),
    (
        "any_value with an order",
        "SELECT parcel_id, any_value(depot ORDER BY scanned_at DESC) FROM scans GROUP BY parcel_id ORDER BY parcel_id",
        [["0", "depot 30"], ["1", "depot 22"], ["2", "depot 26"]],
        "SELECT parcel_id, (array_agg(depot ORDER BY scanned_at DESC))[1] FROM scans GROUP BY parcel_id ORDER BY parcel_id",
        [["0", "depot 30"], ["1", "depot 22"], ["2", "depot 26"]],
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
