"""Documented constructs that fail with a syntax or type error.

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
    "CREATE TABLE parcels AS SELECT * FROM (VALUES (1, TIMESTAMPTZ '2025-03-01 23:30+00', TIMESTAMPTZ '2025-03-03 10:00+00'), (2, TIMESTAMPTZ '2025-03-05 10:00+00', TIMESTAMPTZ '2025-03-06 10:00+00')) "
    "AS v (id, created_at, delivered_at)"
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "ROLLUP key that starts with a parenthesis",
        "SELECT (created_at AT TIME ZONE 'Europe/Berlin')::date, count(*) FROM parcels GROUP BY ROLLUP ((created_at AT TIME ZONE 'Europe/Berlin')::date) ORDER BY 1",
        [["2025-03-02", "1"], ["2025-03-05", "1"], [None, "2"]],
        "SELECT (created_at AT TIME ZONE 'Europe/Berlin')::date, count(*) FROM parcels GROUP BY ROLLUP (1) ORDER BY 1",
        [["2025-03-02", "1"], ["2025-03-05", "1"], [None, "2"]],
    ),
    (
        "IN list that starts with a subquery",
        "SELECT count(*) FROM parcels WHERE id IN ((SELECT min(id) FROM parcels), (SELECT max(id) FROM parcels))",
        [["2"]],
        "SELECT count(*) FROM parcels WHERE id IN (0, (SELECT min(id) FROM parcels), (SELECT max(id) FROM parcels))",
        [["2"]],
    ),
    (
        "OVERLAPS with two quoted bounds",
        "SELECT count(*) FROM parcels WHERE (created_at, delivered_at) OVERLAPS ('2025-03-02', '2025-03-04')",
        [["1"]],
        "SELECT count(*) FROM parcels WHERE (created_at, delivered_at) OVERLAPS (DATE '2025-03-02', DATE '2025-03-04')",
        [["1"]],
    ),
    (
        "RANGE offset with a cast",
        "SELECT count(*) OVER (ORDER BY created_at RANGE BETWEEN '7 days'::interval PRECEDING AND CURRENT ROW) FROM parcels ORDER BY id",
        [["1"], ["2"]],
        "SELECT count(*) OVER (ORDER BY created_at RANGE BETWEEN INTERVAL '7 days' PRECEDING AND CURRENT ROW) FROM parcels ORDER BY id",
        [["1"], ["2"]],
    ),
    (
        "nested join without parentheses",
        "SELECT count(*) FROM parcels a LEFT JOIN parcels b JOIN parcels c ON c.id = b.id ON b.id = a.id + 1",
        [["2"]],
        "SELECT count(*) FROM parcels a LEFT JOIN (parcels b JOIN parcels c ON c.id = b.id) ON b.id = a.id + 1",
        [["2"]],
    ),
    (
        "wider default of lag",
        "SELECT lag(0.125::numeric(5,4), 1, 100) OVER (ORDER BY id) FROM parcels ORDER BY id",
        [["100"], ["0.1250"]],
        "SELECT lag(0.125::numeric(9,4), 1, 100) OVER (ORDER BY id) FROM parcels ORDER BY id",
        [["100"], ["0.1250"]],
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
