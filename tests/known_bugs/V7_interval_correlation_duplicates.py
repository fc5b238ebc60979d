"""A subquery that is correlated on an interval duplicates the outer rows whose intervals are equal but differ in their fields, as 30 days and 1 mon do.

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
    "CREATE TABLE customers AS SELECT * FROM (VALUES (1, DATE '2025-01-01', DATE '2025-01-31', 100), (2, DATE '2025-02-01', DATE '2025-03-01', 200), (3, DATE '2025-01-01', DATE '2025-06-01', 400)) AS v "
    "(id, joined_on, left_on, revenue)",
    "CREATE VIEW tenures AS SELECT id, revenue, age(left_on::timestamp, joined_on::timestamp) AS tenure FROM customers",
    "CREATE VIEW normalized_tenures AS SELECT id, revenue, justify_days(tenure) AS tenure FROM tenures",
    "CREATE TABLE tiers AS SELECT * FROM (VALUES ('new', 0), ('regular', 1), ('loyal', 3)) AS v (name, month_count)",
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "scalar subquery",
        "SELECT id, (SELECT max(month_count) FROM tiers WHERE month_count * INTERVAL '1 month' <= tenure) FROM tenures ORDER BY id",
        [["1", "1"], ["2", "1"], ["3", "3"]],
        "SELECT id, (SELECT max(month_count) FROM tiers WHERE month_count * INTERVAL '1 month' <= tenure) FROM normalized_tenures ORDER BY id",
        [["1", "1"], ["2", "1"], ["3", "3"]],
    ),
    (
        "filter",
        "SELECT count(*), sum(revenue) FROM tenures WHERE (SELECT count(*) FROM tiers WHERE month_count * INTERVAL '1 month' <= tenure) > 0",
        [["3", "700"]],
        "SELECT count(*), sum(revenue) FROM normalized_tenures WHERE (SELECT count(*) FROM tiers WHERE month_count * INTERVAL '1 month' <= tenure) > 0",
        [["3", "700"]],
    ),
    (
        "rank by counting",
        "SELECT id, (SELECT count(*) FROM tenures o WHERE o.tenure > t.tenure) FROM tenures t ORDER BY id",
        [["1", "1"], ["2", "1"], ["3", "0"]],
        "SELECT id, (SELECT count(*) FROM normalized_tenures o WHERE o.tenure > t.tenure) FROM normalized_tenures t ORDER BY id",
        [["1", "1"], ["2", "1"], ["3", "0"]],
    ),
    (
        "LATERAL",
        "SELECT id, tier_count FROM tenures, LATERAL (SELECT count(*) AS tier_count FROM tiers WHERE month_count * INTERVAL '1 month' <= tenure) AS l ORDER BY id",
        [["1", "2"], ["2", "2"], ["3", "3"]],
        "SELECT id, tier_count FROM normalized_tenures, LATERAL (SELECT count(*) AS tier_count FROM tiers WHERE month_count * INTERVAL '1 month' <= tenure) AS l ORDER BY id",
        [["1", "2"], ["2", "2"], ["3", "3"]],
    ),
    (
        "value of another row",
        "SELECT id, (SELECT DATE '2025-02-01' + tenure FROM tiers ORDER BY month_count LIMIT 1) FROM tenures ORDER BY id",
        [["1", "2025-03-03 00:00:00"], ["2", "2025-03-01 00:00:00"], ["3", "2025-07-01 00:00:00"]],
        "SELECT id, (SELECT DATE '2025-02-01' + tenure FROM tiers ORDER BY month_count LIMIT 1) FROM normalized_tenures ORDER BY id",
        [["1", "2025-03-01 00:00:00"], ["2", "2025-03-01 00:00:00"], ["3", "2025-07-01 00:00:00"]],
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
