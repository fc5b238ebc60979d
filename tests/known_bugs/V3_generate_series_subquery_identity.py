"""Two subqueries that differ only in the arguments of generate_series are taken for the same one. In the control, one also has OFFSET 0.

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
    "CREATE TABLE parcels AS SELECT n AS id, DATE '2025-01-01' + n AS shipped_on FROM generate_series(0, 364) AS n"
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "two peak seasons",
        "SELECT count(*) FROM parcels WHERE shipped_on IN (SELECT generate_series(DATE '2025-04-14', DATE '2025-04-21', INTERVAL '1 day')) OR shipped_on IN (SELECT generate_series(DATE '2025-11-24', DATE "
        "'2025-12-24', INTERVAL '1 day'))",
        [["39"]],
        "SELECT count(*) FROM parcels WHERE shipped_on IN (SELECT generate_series(DATE '2025-04-14', DATE '2025-04-21', INTERVAL '1 day')) OR shipped_on IN (SELECT generate_series(DATE '2025-11-24', DATE "
        "'2025-12-24', INTERVAL '1 day') OFFSET 0)",
        [["39"]],
    ),
    (
        "two aggregates",
        "SELECT count(*) FILTER (WHERE shipped_on IN (SELECT generate_series(DATE '2025-04-14', DATE '2025-04-21', INTERVAL '1 day'))), count(*) FILTER (WHERE shipped_on IN (SELECT generate_series(DATE "
        "'2025-11-24', DATE '2025-12-24', INTERVAL '1 day'))) FROM parcels",
        [["8", "31"]],
        "SELECT count(*) FILTER (WHERE shipped_on IN (SELECT generate_series(DATE '2025-04-14', DATE '2025-04-21', INTERVAL '1 day'))), count(*) FILTER (WHERE shipped_on IN (SELECT generate_series(DATE "
        "'2025-11-24', DATE '2025-12-24', INTERVAL '1 day') OFFSET 0)) FROM parcels",
        [["8", "31"]],
    ),
    (
        "working days of July minus those of February",
        "SELECT (SELECT count(*) FROM generate_series(DATE '2025-07-01', DATE '2025-07-31', INTERVAL '1 day') AS d WHERE extract(isodow FROM d) < 6) - (SELECT count(*) FROM generate_series(DATE "
        "'2025-02-01', DATE '2025-02-28', INTERVAL '1 day') AS d WHERE extract(isodow FROM d) < 6)",
        [["3"]],
        "SELECT (SELECT count(*) FROM generate_series(DATE '2025-07-01', DATE '2025-07-31', INTERVAL '1 day') AS d WHERE extract(isodow FROM d) < 6) - (SELECT count(*) FROM generate_series(DATE "
        "'2025-02-01', DATE '2025-02-28', INTERVAL '1 day') AS d WHERE extract(isodow FROM d) < 6 OFFSET 0)",
        [["3"]],
    ),
    (
        "a range without a part of it",
        "SELECT count(*) FROM parcels WHERE id IN (SELECT generate_series(1, 100)) AND NOT id IN (SELECT generate_series(10, 20))",
        [["89"]],
        "SELECT count(*) FROM parcels WHERE id IN (SELECT generate_series(1, 100)) AND NOT id IN (SELECT generate_series(10, 20) OFFSET 0)",
        [["89"]],
    ),
    (
        "sort key",
        "SELECT id, id IN (SELECT generate_series(1, 2)) FROM parcels WHERE id < 5 ORDER BY id IN (SELECT generate_series(3, 4)) DESC, id",
        [["3", "f"], ["4", "f"], ["0", "f"], ["1", "t"], ["2", "t"]],
        "SELECT id, id IN (SELECT generate_series(1, 2)) FROM parcels WHERE id < 5 ORDER BY id IN (SELECT generate_series(3, 4) OFFSET 0) DESC, id",
        [["3", "f"], ["4", "f"], ["0", "f"], ["1", "t"], ["2", "t"]],
    ),
    (
        "window functions",
        "SELECT DISTINCT count(*) FILTER (WHERE id IN (SELECT generate_series(1, 2))) OVER (), count(*) FILTER (WHERE id IN (SELECT generate_series(1, 40))) OVER () FROM parcels",
        [["2", "40"]],
        "SELECT DISTINCT count(*) FILTER (WHERE id IN (SELECT generate_series(1, 2))) OVER (), count(*) FILTER (WHERE id IN (SELECT generate_series(1, 40) OFFSET 0)) OVER () FROM parcels",
        [["2", "40"]],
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
