"""A cast to numeric with no precision is evaluated for rows that a guard excludes. So are some functions of a column's pattern, unit or zone.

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
    "CREATE TABLE attributes AS SELECT * FROM (VALUES (1, 'weight', '12.5'), (2, 'weight', '7'), (3, 'colour', 'red')) AS v (parcel_id, name, value)",
    "CREATE TABLE weighed AS SELECT * FROM (VALUES (1), (2)) AS v (parcel_id)",
    "CREATE TABLE depots AS SELECT * FROM (VALUES (1, 'Europe/Berlin', '^KF'), (3, '', '(')) AS v (parcel_id, zone, pattern)",
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "correlated subquery",
        "SELECT parcel_id, (SELECT value::numeric FROM attributes a WHERE a.parcel_id = w.parcel_id) FROM weighed w ORDER BY 1",
        [["1", "12.5"], ["2", "7"]],
        "SELECT parcel_id, (SELECT value::numeric(10,2) FROM attributes a WHERE a.parcel_id = w.parcel_id) FROM weighed w ORDER BY 1",
        [["1", "12.50"], ["2", "7.00"]],
    ),
    (
        "join with a subquery in FROM",
        "SELECT sum(weight) FROM (SELECT parcel_id, value::numeric AS weight FROM attributes) AS a JOIN weighed USING (parcel_id)",
        [["19.5"]],
        "SELECT sum(weight) FROM (SELECT parcel_id, value::numeric(10,2) AS weight FROM attributes) AS a JOIN weighed USING (parcel_id)",
        [["19.50"]],
    ),
    (
        "CASE",
        "SELECT CASE WHEN parcel_id > 100 THEN (SELECT max(value::numeric) FROM attributes) ELSE 0 END FROM weighed",
        [["0"], ["0"]],
        "SELECT CASE WHEN parcel_id > 100 THEN (SELECT max(value::numeric(10,2)) FROM attributes) ELSE 0 END FROM weighed",
        [["0"], ["0"]],
    ),
    (
        "LATERAL",
        "SELECT w.parcel_id, weight FROM weighed w LEFT JOIN LATERAL (SELECT sum(value::numeric) AS weight FROM attributes a WHERE a.parcel_id = w.parcel_id) AS l ON true ORDER BY 1",
        [["1", "12.5"], ["2", "7"]],
        "SELECT w.parcel_id, weight FROM weighed w LEFT JOIN LATERAL (SELECT sum(value::numeric(10,2)) AS weight FROM attributes a WHERE a.parcel_id = w.parcel_id) AS l ON true ORDER BY 1",
        [["1", "12.50"], ["2", "7.00"]],
    ),
    (
        "zone of date_trunc",
        "SELECT (SELECT date_trunc('day', TIMESTAMPTZ '2025-01-01 12:00+00', zone) FROM depots d WHERE d.parcel_id = w.parcel_id) FROM weighed w ORDER BY parcel_id",
        [["2024-12-31 23:00:00+00"], [None]],
        "SELECT (SELECT TIMESTAMPTZ '2025-01-01 12:00+00' AT TIME ZONE zone FROM depots d WHERE d.parcel_id = w.parcel_id) FROM weighed w ORDER BY parcel_id",
        [["2025-01-01 13:00:00"], [None]],
    ),
    (
        "pattern of ~",
        "SELECT (SELECT 'KF1' ~ pattern FROM depots d WHERE d.parcel_id = w.parcel_id) FROM weighed w ORDER BY parcel_id",
        [["t"], [None]],
        "SELECT (SELECT regexp_like('KF1', pattern) FROM depots d WHERE d.parcel_id = w.parcel_id) FROM weighed w ORDER BY parcel_id",
        [["t"], [None]],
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
