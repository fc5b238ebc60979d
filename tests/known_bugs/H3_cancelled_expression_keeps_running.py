"""A cancelled statement keeps evaluating a costly expression, and holds its CPU and reservations (B6, F12, K5, K7, M11).

Nothing checks for cancellation within a filter's batch or within one function call. With --control, the expressions
are cheap. Exit status: 0 if every case passes, 1 if the bug shows, 2 if the set-up failed.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds

IS_CONTROL = "--control" in sys.argv
RESERVED_SQL = "SELECT sum(reserved_bytes + spill_bytes) FROM system.workers"


def run_statement(cluster: Cluster, sql: str, timeout_ms: int):
    """Return the rows or the SQLSTATE."""
    with cluster.connect() as connection:
        connection.execute(f"SET statement_timeout = {timeout_ms}")
        try:
            return connection.execute(sql).fetchall()
        except psycopg.Error as error:
            return error.sqlstate


def measure_core_count(pid: int) -> float:
    start_seconds = read_cpu_seconds(pid)
    time.sleep(2)
    return (read_cpu_seconds(pid) - start_seconds) / 2


def check_worker_filter(cluster: Cluster) -> bool:
    sql = f"SELECT count(*) FROM parcels WHERE md5(repeat(label, {2 if IS_CONTROL else 240000})) = 'x'"
    print("a scan's filter:", run_statement(cluster, sql, 3000))
    deadline = time.monotonic() + 32
    short_result = run_statement(cluster, "SELECT count(*) FROM parcels WHERE id % 4 = 0", 20000)
    while (reserved_bytes := cluster.fetch_value(RESERVED_SQL)) and time.monotonic() < deadline:
        time.sleep(0.5)
    print(f"  a short query after the cancellation: expected [(25000,)] within 20 s, got {short_result}")
    print(f"  reserved bytes 32 s after the cancellation: expected 0, got {reserved_bytes}")
    return short_result == [(25000,)] and reserved_bytes == 0


def check_local_executor(cluster: Cluster) -> bool:
    sql = f"SELECT regexp_count(repeat('a', {100 if IS_CONTROL else 2000000}), 'a|a.*b')"
    print("two statements without a table:", [run_statement(cluster, sql, 3000) for _ in range(2)])
    result = run_statement(cluster, "SELECT 1", 10000)
    core_count = measure_core_count(cluster.coordinators[0].pid)
    print(f"  SELECT 1 after their cancellation: expected [(1,)] within 10 s, got {result}")
    print(f"  cores that the idle coordinator uses: expected under 0.3, got {core_count:.2f}")
    return result == [(1,)] and core_count < 0.3


def check_planning(cluster: Cluster) -> bool:
    count = 2 if IS_CONTROL else 1000000
    sql = f"SELECT count(*) FROM generate_series(1, 8000) g WHERE md5(repeat(g::text, {count})) = 'x'"
    print("a filter of generate_series:", run_statement(cluster, sql, 1000))
    time.sleep(10)
    core_count = measure_core_count(cluster.coordinators[0].pid)
    print(
        f"  cores that the coordinator uses 10 s after the cancellation: expected under 0.3, got {core_count:.2f}"
    )
    return core_count < 0.3


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        tables = Path(name) / "tables"
        tables.mkdir()
        duckdb.sql("SELECT id, md5(id::text) AS label FROM range(100000) t(id)").write_parquet(
            f"{tables}/parcels.parquet"
        )
        outcomes = []
        for check in (check_worker_filter, check_local_executor, check_planning):
            config = ClusterConfig(data=tables, worker_count=1, thread_count=1)
            with Cluster(config, Path(name) / check.__name__) as cluster:
                outcomes.append(check(cluster))
        return 0 if all(outcomes) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
