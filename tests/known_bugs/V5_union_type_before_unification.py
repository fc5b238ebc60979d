"""A column of a UNION is cast to the type of the first operand, which rounds it, in VALUES, unnest and USING.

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
    "CREATE TABLE legacy_charges AS SELECT * FROM (VALUES (1, 12, 3), (2, 20, 0)) AS v (id, freight, surcharge)",
    "CREATE TABLE charges AS SELECT id, freight::numeric(12,2), surcharge::numeric(12,2) FROM (VALUES (3, 10.49, 0.35), (4, 7.50, 1.25)) AS v (id, freight, surcharge)",
    "CREATE TABLE bands AS SELECT freight::bigint, label FROM (VALUES (10, 'ten'), (12, 'twelve')) AS v (freight, label)",
    "CREATE VIEW all_charges AS SELECT * FROM legacy_charges UNION ALL SELECT * FROM charges",
    "CREATE VIEW all_charges_reversed AS SELECT * FROM charges UNION ALL SELECT * FROM legacy_charges",
]
# Each case is (name, query, expected rows, control query, expected rows of the control).
CASES = [
    (
        "unpivot with LATERAL VALUES",
        "SELECT kind, sum(amount) FROM (SELECT * FROM legacy_charges UNION ALL SELECT * FROM charges) AS c, LATERAL (VALUES ('freight', freight), ('surcharge', surcharge)) AS v (kind, amount) GROUP BY 1 "
        "ORDER BY 1",
        [["freight", "49.99"], ["surcharge", "4.60"]],
        "SELECT kind, sum(amount) FROM (SELECT * FROM charges UNION ALL SELECT * FROM legacy_charges) AS c, LATERAL (VALUES ('freight', freight), ('surcharge', surcharge)) AS v (kind, amount) GROUP BY 1 "
        "ORDER BY 1",
        [["freight", "49.99"], ["surcharge", "4.60"]],
    ),
    (
        "unpivot of a view",
        "SELECT kind, sum(amount) FROM all_charges AS c, LATERAL (VALUES ('freight', freight), ('surcharge', surcharge)) AS v (kind, amount) GROUP BY 1 ORDER BY 1",
        [["freight", "49.99"], ["surcharge", "4.60"]],
        "SELECT kind, sum(amount) FROM all_charges_reversed AS c, LATERAL (VALUES ('freight', freight), ('surcharge', surcharge)) AS v (kind, amount) GROUP BY 1 ORDER BY 1",
        [["freight", "49.99"], ["surcharge", "4.60"]],
    ),
    (
        "unnest",
        "SELECT sum(amount) FROM (SELECT * FROM legacy_charges UNION ALL SELECT * FROM charges) AS c, unnest(ARRAY[freight, surcharge]) AS amount",
        [["54.59"]],
        "SELECT sum(amount) FROM (SELECT * FROM charges UNION ALL SELECT * FROM legacy_charges) AS c, unnest(ARRAY[freight, surcharge]) AS amount",
        [["54.59"]],
    ),
    (
        "maximum of several columns",
        "SELECT id, (SELECT max(amount) FROM (VALUES (freight), (surcharge)) AS v (amount)) FROM (SELECT * FROM legacy_charges UNION ALL SELECT * FROM charges) AS c ORDER BY id",
        [["1", "12"], ["2", "20"], ["3", "10.49"], ["4", "7.50"]],
        "SELECT id, (SELECT max(amount) FROM (VALUES (freight), (surcharge)) AS v (amount)) FROM (SELECT * FROM charges UNION ALL SELECT * FROM legacy_charges) AS c ORDER BY id",
        [["1", "12"], ["2", "20"], ["3", "10.49"], ["4", "7.50"]],
    ),
    (
        "scalar subquery in VALUES",
        "SELECT * FROM (VALUES ('total', (SELECT sum(freight) FROM (SELECT * FROM legacy_charges UNION ALL SELECT * FROM charges) AS c))) AS v",
        [["total", "49.99"]],
        "SELECT * FROM (VALUES ('total', (SELECT sum(freight) FROM (SELECT * FROM charges UNION ALL SELECT * FROM legacy_charges) AS c))) AS v",
        [["total", "49.99"]],
    ),
    (
        "merged column of USING",
        "SELECT id, freight, label FROM (SELECT * FROM legacy_charges UNION ALL SELECT * FROM charges) AS c LEFT JOIN bands USING (freight) ORDER BY id",
        [["1", "12", "twelve"], ["2", "20", None], ["3", "10.49", None], ["4", "7.50", None]],
        "SELECT id, freight, label FROM (SELECT * FROM charges UNION ALL SELECT * FROM legacy_charges) AS c LEFT JOIN bands USING (freight) ORDER BY id",
        [["1", "12", "twelve"], ["2", "20", None], ["3", "10.49", None], ["4", "7.50", None]],
    ),
    (
        "merged column of USING, from a view",
        "SELECT id, freight, label FROM all_charges AS c LEFT JOIN bands USING (freight) ORDER BY id",
        [["1", "12", "twelve"], ["2", "20", None], ["3", "10.49", None], ["4", "7.50", None]],
        "SELECT id, freight, label FROM all_charges_reversed AS c LEFT JOIN bands USING (freight) ORDER BY id",
        [["1", "12", "twelve"], ["2", "20", None], ["3", "10.49", None], ["4", "7.50", None]],
    ),
    (
        "sum of the merged column",
        "SELECT sum(freight) FROM (SELECT * FROM legacy_charges UNION ALL SELECT * FROM charges) AS c LEFT JOIN bands USING (freight)",
        [["49.99"]],
        "SELECT sum(freight) FROM (SELECT * FROM charges UNION ALL SELECT * FROM legacy_charges) AS c LEFT JOIN bands USING (freight)",
        [["49.99"]],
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
