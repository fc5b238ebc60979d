"""An operand that calls random() is evaluated again for each WHEN of a simple CASE, and twice in nullif and in a square. Each count must be 0.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up fails. `--control` leaves the trigger out.
The expected rows were recorded from PostgreSQL 15.
"""

import sys
import tempfile
from decimal import Decimal, InvalidOperation
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig

SETUP = ["CREATE TABLE parcels AS SELECT n AS id FROM generate_series(1, 2000) AS n"]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "simple CASE",
        "SELECT count(*) FROM (SELECT CASE floor(random() * 3) WHEN 0 THEN 'A' WHEN 1 THEN 'B' WHEN 2 THEN 'C' END AS x FROM parcels) AS p WHERE x IS NULL",
        [["0"]],
        "SELECT count(*) FROM (SELECT CASE r WHEN 0 THEN 'A' WHEN 1 THEN 'B' WHEN 2 THEN 'C' END AS x FROM (SELECT floor(random() * 3) AS r FROM parcels) AS s) AS p WHERE x IS NULL",
        [["0"]],
    ),
    (
        "nullif",
        "SELECT count(*) FROM (SELECT nullif(floor(random() * 3), 0) AS x FROM parcels) AS p WHERE x = 0",
        [["0"]],
        "SELECT count(*) FROM (SELECT nullif(r, 0) AS x FROM (SELECT floor(random() * 3) AS r FROM parcels) AS s) AS p WHERE x = 0",
        [["0"]],
    ),
    (
        "square",
        "SELECT count(*) FROM (SELECT power((random() - 0.5)::numeric(10,4), 2) AS x FROM parcels) AS p WHERE x < 0",
        [["0"]],
        "SELECT count(*) FROM (SELECT power(r, 2) AS x FROM (SELECT (random() - 0.5)::numeric(10,4) AS r FROM parcels) AS s) AS p WHERE x < 0",
        [["0"]],
    ),
    (
        "LIKE ANY",
        "SELECT count(*) FROM (SELECT floor(random() * 2)::text LIKE ANY (ARRAY['0%', '1%']) AS x FROM parcels) AS p WHERE NOT x",
        [["0"]],
        "SELECT count(*) FROM (SELECT r LIKE ANY (ARRAY['0%', '1%']) AS x FROM (SELECT floor(random() * 2)::text AS r FROM parcels) AS s) AS p WHERE NOT x",
        [["0"]],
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
