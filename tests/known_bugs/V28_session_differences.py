"""Small differences from PostgreSQL 15 in settings, catalog functions and the positions of parameters.

Exit status: 1 if a case differs, 0 if none does, 2 if the set-up failed. `--control` runs each case's neighbour.
"""

import sys
import tempfile
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig

WINDOW_SQL = "SELECT sum(id) OVER (ORDER BY id ROWS {} PRECEDING) FROM parcels ORDER BY id DESC"
# The statements, their control, the last statement's parameters, and the accepted first values.
CASES = [
    (
        ["SET DateStyle = 'ISO, YMD'", "SELECT '01/02/03'::date::text"],
        ["SET DateStyle = 'ISO'", "SELECT '2001-02-03'::date::text"],
        None,
        ["2001-02-03", "error 0A000"],
    ),
    (
        ["SET default_transaction_read_only = on", "SHOW transaction_read_only"],
        ["BEGIN READ ONLY", "SHOW transaction_read_only"],
        None,
        ["on"],
    ),
    (
        ["SELECT count(*) FROM pg_attribute WHERE attrelid = 'PARCELS'::regclass AND attnum > 0"],
        ["SELECT count(*) FROM pg_attribute WHERE attrelid = 'parcels'::regclass AND attnum > 0"],
        None,
        [1],
    ),
    (["SELECT 'parcels'::regclass::text"], ["SELECT 'parcels'"], None, ["parcels", "error 0A000"]),
    (
        ["SELECT pg_size_pretty(123456789::bigint)"],
        ["SELECT '118 MB'"],
        None,
        ["118 MB", "error 0A000", "error 42883"],
    ),
    ([WINDOW_SQL.format("%s")], [WINDOW_SQL.format(1)], [1], [5]),
    (["SELECT 'a_' LIKE 'a!_' ESCAPE %s"], ["SELECT 'a_' LIKE 'a!_' ESCAPE '!'"], ["!"], [True]),
    (
        ["SELECT id FROM parcels ORDER BY id FETCH FIRST (%s::integer) ROWS ONLY"],
        ["SELECT id FROM parcels ORDER BY id FETCH FIRST 1 ROWS ONLY"],
        [1],
        [1],
    ),
]


def main() -> int:
    is_control, wrong_count = "--control" in sys.argv, 0
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name)) as cluster:
        cluster.execute("CREATE TABLE parcels AS SELECT id FROM (VALUES (1), (2), (3)) AS v(id)")
        for statements, control_statements, parameters, accepted in CASES:
            *preceding, last = control_statements if is_control else statements
            with cluster.connect() as connection:
                try:
                    for sql in preceding:
                        connection.execute(sql)
                    actual = connection.execute(last, None if is_control else parameters).fetchone()[0]
                except psycopg.Error as error:
                    actual = f"error {error.sqlstate}"
            wrong_count += actual not in accepted
            verdict = "ok" if actual in accepted else "WRONG"
            print(f"{verdict}: {'; '.join([*preceding, last])}: expected one of {accepted}, got {actual}")
    return 1 if wrong_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
