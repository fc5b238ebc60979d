"""Costly scan tasks starve all other queries of their class until their splits end (F13, F14).

A scan task keeps the class that its query had when the split started, and counts against that class's limit on live
scans even after the query is demoted. With --control, there is one costly query, with priority low, so it is never medium at the
start. Exit status: 0 if every case passes, 1 if the bug shows, 2 if the set-up failed.
"""

import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig

IS_CONTROL = "--control" in sys.argv
TIMEOUT_SECONDS = 15
MAX_SECONDS = 5
LOOP_JOIN = (
    "SELECT count(*) FROM events a JOIN (SELECT * FROM events WHERE id < {}) b"
    " ON a.amount > b.amount AND a.id <> b.id"
)
# Name, the costly queries, each of another user, and the cheap query.
CASES = [
    (
        "a medium query beside 1 underestimated medium query",
        ["SELECT max(md5(repeat(label, 3000))), max(amount) FROM events"],
        "SELECT count(DISTINCT amount), max(label) FROM events",
    ),
    (
        "a short query beside 6 underestimated joins",
        6
        * [
            "SELECT count(*) FROM depots a JOIN depots b ON a.id / 10000 = b.id / 10000"
            " JOIN depots c ON c.id / 10000 = a.id / 10000 AND a.id + b.id <> c.id"
        ],
        "SELECT count(*) FROM depots WHERE id % 3 = 0",
    ),
    (
        "a long query with the earliest deadline beside 2 correctly estimated long joins",
        [LOOP_JOIN.format(100000), LOOP_JOIN.format(50000)],
        LOOP_JOIN.format(200),
    ),
]


def run_statement(cluster: Cluster, user: str, sql: str, timeout_seconds: int, priority: str = "normal"):
    """Return the rows or the SQLSTATE, and the seconds."""
    with cluster.connect(user) as connection:
        connection.execute(f"SET statement_timeout = {1000 * timeout_seconds}")
        with suppress(psycopg.errors.UndefinedObject):
            connection.execute("SET sharing = off")
        if priority != "normal":
            connection.execute(f"SET priority = {priority}")
        start_time = time.monotonic()
        try:
            outcome = connection.execute(sql).fetchall()
        except psycopg.Error as error:
            outcome = error.sqlstate
        return outcome, round(time.monotonic() - start_time, 2)


def check_case(directory: Path, reference, index: int) -> bool:
    name, costly_queries, cheap_sql = CASES[index]
    costly_queries = costly_queries[:1] if IS_CONTROL else costly_queries
    expected = reference.execute(cheap_sql).fetchall()
    config = ClusterConfig(
        data=directory / "tables", worker_count=1, thread_count=2, memory_cap_bytes=2_000_000_000
    )
    with (
        ThreadPoolExecutor(len(costly_queries)) as executor,
        Cluster(config, directory / f"state-{index}") as cluster,
    ):
        _, idle_seconds = run_statement(cluster, "idle", cheap_sql, TIMEOUT_SECONDS)
        for number, costly_sql in enumerate(costly_queries):
            priority = "low" if IS_CONTROL else "normal"
            executor.submit(
                run_statement, cluster, f"user_{number}", costly_sql, TIMEOUT_SECONDS + 15, priority
            )
            time.sleep(0.6)
        time.sleep(4)
        actual, seconds = run_statement(cluster, "neighbour", cheap_sql, TIMEOUT_SECONDS)
        figures = cluster.fetch_rows(
            "SELECT queued_ms, cpu_ms FROM system.queries WHERE user_name = 'neighbour'"
        )
    print(f"{name} ({idle_seconds} s on an idle cluster): expected {expected} within {MAX_SECONDS} s")
    print(f"  got {actual} after {seconds} s; queued_ms and cpu_ms: {figures}")
    return actual == expected and seconds < MAX_SECONDS


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        tables = Path(name) / "tables"
        tables.mkdir()
        reference = duckdb.connect(config={"threads": 2})
        reference.execute("CREATE TABLE depots AS SELECT id FROM range(3000) t(id)")
        reference.execute(
            "CREATE TABLE events AS SELECT id, (hash(id) % 500000)::bigint AS amount, md5(id::text) AS label FROM range(2000000) t(id)"
        )
        for table in ("depots", "events"):
            reference.execute(f"COPY {table} TO '{tables}/{table}.parquet' (ROW_GROUP_SIZE 500000)")
        return 0 if all([check_case(Path(name), reference, index) for index in range(len(CASES))]) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
