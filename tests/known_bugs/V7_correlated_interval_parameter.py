"""A subquery that is correlated on an `interval` duplicates outer rows, or gives them another row's value.

The trigger is two outer values of equal length but different fields, such as '1 month' and '30 days', or '1 day' and
'24 hours'. With `--control` all lengths differ. The reference is PostgreSQL 15.
Exit status: 1 while the bug shows, 0 if all answers are right, 2 if the set-up failed.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import run_postgres

TRIGGER_PARAMETERS = {"day_count": 30, "hour_count": 24}
CONTROL_PARAMETERS = {"day_count": 29, "hour_count": 23}
SETUP_STATEMENTS = [
    """CREATE VIEW periods AS SELECT * FROM (VALUES
        ('month', INTERVAL '1 month'), ('days', INTERVAL '{day_count} days'),
        ('day', INTERVAL '1 day'), ('hours', INTERVAL '{hour_count} hours')) AS periods(name, lookback)""",
    """CREATE VIEW scans AS SELECT id, TIMESTAMP '2026-04-01' - id * INTERVAL '1 hour' AS scanned_at
        FROM generate_series(1, 1000) AS ids(id)""",
]
QUERIES = [
    "SELECT name, (SELECT count(*) FROM scans WHERE scanned_at >= TIMESTAMP '2026-04-01' - lookback) FROM periods",
    """SELECT name, id FROM periods, LATERAL (SELECT id FROM scans
        WHERE scanned_at >= TIMESTAMP '2026-04-01' - lookback ORDER BY scanned_at LIMIT 1) AS first_scan""",
    """SELECT count(*) FROM periods
        WHERE 0 NOT IN (SELECT id FROM scans WHERE scanned_at >= TIMESTAMP '2026-04-01' - lookback)""",
]


def main() -> int:
    parameters, failure_count = CONTROL_PARAMETERS if "--control" in sys.argv else TRIGGER_PARAMETERS, 0
    with (
        tempfile.TemporaryDirectory() as directory_name,
        run_postgres() as conninfo,
        psycopg.connect(conninfo, autocommit=True) as reference,
        Cluster(ClusterConfig(), Path(directory_name)) as cluster,
        cluster.connect() as connection,
    ):
        for statement in SETUP_STATEMENTS:
            for endpoint in (reference, connection):
                endpoint.execute(statement.format(**parameters))
        for sql in QUERIES:
            expected, actual = (
                sorted(endpoint.execute(sql).fetchall(), key=str) for endpoint in (reference, connection)
            )
            failure_count += actual != expected
            print(
                f"{'ok' if actual == expected else 'WRONG'}: {sql}\n  expected {expected}\n  got      {actual}"
            )
    return int(failure_count > 0)


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
