"""VALUES and unnest take DataFusion's common type, not PostgreSQL's: date with timestamptz gives timestamp, and numeric with a float gives numeric.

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
    "CREATE TABLE parcels AS SELECT 1 AS id, DATE '2025-11-01' AS promised_on, TIMESTAMPTZ '2025-11-02 05:30+00' AS delivered_at, 12.50::numeric(8,2) AS price, 'NaN'::float8 AS volume, 2.5e-17::float8 "
    "AS risk",
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "AT TIME ZONE",
        "SELECT milestone, moment AT TIME ZONE 'Europe/Berlin' FROM parcels, LATERAL (VALUES ('promised', promised_on), ('delivered', delivered_at)) AS v (milestone, moment) ORDER BY 1",
        [["delivered", "2025-11-02 06:30:00"], ["promised", "2025-11-01 05:00:00"]],
        "SELECT milestone, moment AT TIME ZONE 'Europe/Berlin' FROM parcels, LATERAL (VALUES ('promised', promised_on::timestamptz), ('delivered', delivered_at)) AS v (milestone, moment) ORDER BY 1",
        [["delivered", "2025-11-02 06:30:00"], ["promised", "2025-11-01 05:00:00"]],
    ),
    (
        "epoch",
        "SELECT milestone, extract(epoch FROM moment) FROM parcels, LATERAL (VALUES ('promised', promised_on), ('delivered', delivered_at)) AS v (milestone, moment) ORDER BY 1",
        [["delivered", "1762061400.000000"], ["promised", "1761969600.000000"]],
        "SELECT milestone, extract(epoch FROM moment) FROM parcels, LATERAL (VALUES ('promised', promised_on::timestamptz), ('delivered', delivered_at)) AS v (milestone, moment) ORDER BY 1",
        [["delivered", "1762061400.000000"], ["promised", "1761969600.000000"]],
    ),
    (
        "instant in a repeated hour",
        "SELECT milestone, moment = delivered_at FROM parcels, LATERAL (VALUES ('promised', promised_on), ('delivered', delivered_at)) AS v (milestone, moment) ORDER BY 1",
        [["delivered", "t"], ["promised", "f"]],
        "SELECT milestone, moment = delivered_at FROM parcels, LATERAL (VALUES ('promised', promised_on::timestamptz), ('delivered', delivered_at)) AS v (milestone, moment) ORDER BY 1",
        [["delivered", "t"], ["promised", "f"]],
    ),
    (
        "constants",
        "SELECT extract(epoch FROM x) FROM (VALUES (make_date(2025, 1, 1)), (date_trunc('month', TIMESTAMPTZ '2025-07-15 12:00'))) AS v (x) ORDER BY 1",
        [["1735707600.000000"], ["1751342400.000000"]],
        "SELECT extract(epoch FROM x) FROM (VALUES (make_date(2025, 1, 1)::timestamptz), (date_trunc('month', TIMESTAMPTZ '2025-07-15 12:00'))) AS v (x) ORDER BY 1",
        [["1735707600.000000"], ["1751342400.000000"]],
    ),
    (
        "quoted timestamp after a date",
        "SELECT x FROM (VALUES (DATE '2025-03-04' + 1), ('2025-03-01 10:30'), (DATE '2025-03-01' + INTERVAL '36 hours')) AS v (x) ORDER BY 1",
        [["2025-03-01 10:30:00"], ["2025-03-02 12:00:00"], ["2025-03-05 00:00:00"]],
        "SELECT x FROM (VALUES ((DATE '2025-03-04' + 1)::timestamp), ('2025-03-01 10:30'), (DATE '2025-03-01' + INTERVAL '36 hours')) AS v (x) ORDER BY 1",
        [["2025-03-01 10:30:00"], ["2025-03-02 12:00:00"], ["2025-03-05 00:00:00"]],
    ),
    (
        "small float",
        "SELECT x FROM parcels, LATERAL (VALUES (price), (risk)) AS v (x) ORDER BY 1",
        [["2.5e-17"], ["12.5"]],
        "SELECT x FROM parcels, LATERAL (VALUES (price::float8), (risk)) AS v (x) ORDER BY 1",
        [["2.5e-17"], ["12.5"]],
    ),
    (
        "NaN",
        "SELECT x FROM parcels, LATERAL (VALUES (price), (volume)) AS v (x) ORDER BY 1",
        [["12.5"], ["NaN"]],
        "SELECT x FROM parcels, LATERAL (VALUES (price::float8), (volume)) AS v (x) ORDER BY 1",
        [["12.5"], ["NaN"]],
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
