"""SELECT TOP, LATERAL VIEW, SORT BY and CLUSTER BY are parsed and then ignored.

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
        "top in a subquery",
        "SELECT count(*), sum(weight) FROM (SELECT TOP 3 weight FROM parcels ORDER BY weight DESC) AS heaviest",
        [["3", "297"]],
        "SELECT count(*), sum(weight) FROM (SELECT weight FROM parcels ORDER BY weight DESC LIMIT 3) AS heaviest",
        [["3", "297"]],
    ),
    (
        "top under IN",
        "SELECT count(*) FROM parcels WHERE route_id IN (SELECT TOP 1 route_id FROM parcels GROUP BY route_id ORDER BY sum(weight) DESC)",
        [["25"]],
        "SELECT count(*) FROM parcels WHERE route_id IN (SELECT route_id FROM parcels GROUP BY route_id ORDER BY sum(weight) DESC LIMIT 1)",
        [["25"]],
    ),
    (
        "top of a result",
        "SELECT TOP 2 id FROM parcels WHERE id <= 5 ORDER BY id DESC",
        [["5"], ["4"]],
        "SELECT id FROM parcels WHERE id <= 5 ORDER BY id DESC LIMIT 2",
        [["5"], ["4"]],
    ),
    (
        "lateral view",
        "SELECT count(*) FROM parcels LATERAL VIEW explode(ARRAY[1, 2, 3]) legs AS leg",
        [["300"]],
        "SELECT count(*) FROM parcels, unnest(ARRAY[1, 2, 3]) AS leg",
        [["300"]],
    ),
    (
        "sort by",
        "SELECT id FROM parcels WHERE id <= 4 SORT BY id DESC",
        [["4"], ["3"], ["2"], ["1"]],
        "SELECT id FROM parcels WHERE id <= 4 ORDER BY id DESC",
        [["4"], ["3"], ["2"], ["1"]],
    ),
    (
        "cluster by",
        "SELECT weight FROM parcels WHERE id <= 4 CLUSTER BY weight",
        [["10"], ["37"], ["47"], ["74"]],
        "SELECT weight FROM parcels WHERE id <= 4 ORDER BY weight",
        [["10"], ["37"], ["47"], ["74"]],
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
