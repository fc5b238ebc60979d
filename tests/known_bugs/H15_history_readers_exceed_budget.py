"""Simultaneous readers of a full history must not take the coordinator past --memory-budget.

With --control, the history has 50 queries instead of 1,000.
Exit status: 0 if every case passes, 1 if the bug shows, 2 if the set-up failed.
"""

import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_peak_rss_bytes

IS_DETERMINISTIC = False
QUERY_COUNT = 50 if "--control" in sys.argv else 1000
# The default budget, the program, and a generous allowance for what is outside the budget.
LIMIT_MIB = 1024 + 90 + 200
ORDINARY_SQL = (
    "SELECT first.depot_id, count(*) AS parcel_count, max(second.id) AS latest_parcel_id"
    " FROM parcels AS first JOIN parcels AS second ON first.id = second.id"
    " WHERE first.id > {} GROUP BY first.depot_id ORDER BY parcel_count DESC"
)
LATEST_SQL = "SELECT * FROM system.queries ORDER BY submitted_at DESC LIMIT 5"


def count_rows(cluster: Cluster, sql: str):
    try:
        return len(cluster.fetch_rows(sql))
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def fill_history(cluster: Cluster, template: str) -> None:
    with cluster.connect() as connection:
        for index in range(QUERY_COUNT):
            connection.execute(template.format(index))


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        tables = Path(name) / "tables"
        tables.mkdir()
        duckdb.sql("SELECT id, id % 7 AS depot_id FROM range(3000) t(id)").write_parquet(
            f"{tables}/parcels.parquet"
        )
        with Cluster(ClusterConfig(data=tables), Path(name) / "state") as cluster:
            fill_history(cluster, ORDINARY_SQL)
            row_count = count_rows(cluster, LATEST_SQL)
            print(
                f"{LATEST_SQL}\n  after {QUERY_COUNT} queries of {len(ORDINARY_SQL)} bytes: expected 5 rows, got {row_count}"
            )

            fill_history(cluster, "SELECT count(*) FROM parcels WHERE id /* " + 64000 * "x" + " */ = {}")
            with ThreadPoolExecutor(48) as executor:
                sql = "SELECT count(*) FROM system.queries WHERE state = 'running'"
                outcomes = set(executor.map(lambda _: count_rows(cluster, sql), range(144)))
            peak_mib = read_peak_rss_bytes(cluster.coordinators[0].pid) >> 20
            print(f"48 sessions count the running queries after {QUERY_COUNT} queries of 64 kB:")
            print(
                f"  expected a VmHWM under {LIMIT_MIB} MiB, got {peak_mib} MiB; row counts or errors: {outcomes!s:.200}"
            )
            return 0 if row_count == 5 and peak_mib < LIMIT_MIB else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
