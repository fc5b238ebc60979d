"""What a cancelled member of a shared pass has spilled stays on disk for as long as the pass lasts (B6, F12, G2).

Two low-priority queries share a scan. One spills, and is cancelled; the other never spills. A query of normal priority
then takes the CPU, so that the pass lasts. With --control, sharing is off.
Exit status: 0 if the spill files are released, 1 if the bug shows, 2 if the set-up failed.
"""

import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until

IS_CONTROL = "--control" in sys.argv
MEMBER_SETTINGS = ["priority = low", "sharing = off" if IS_CONTROL else "force_group_size = 2"]
SPILLING_SQL = "SELECT count(*), max(n) FROM (SELECT label, amount, count(*) n FROM events GROUP BY 1, 2) t"
SURVIVING_SQL = "SELECT max(label), sum(amount) FROM events"
COMPETING_SQL = "SELECT count(*) FROM depots a JOIN depots b ON a.id + b.id <> 7"


def run_statement(cluster: Cluster, user: str, sql: str, settings: list[str]) -> None:
    try:
        with cluster.connect(user) as connection:
            for setting in [*settings, "statement_timeout = 80000"]:
                connection.execute(f"SET {setting}")
            connection.execute(sql)
    except psycopg.Error:
        pass


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        tables = Path(name) / "tables"
        tables.mkdir()
        reference = duckdb.connect(config={"threads": 2})
        reference.execute(f"COPY (FROM range(200000) t(id)) TO '{tables}/depots.parquet'")
        events = (
            "SELECT (hash(id) % 500000)::bigint AS amount, md5(id::text) AS label FROM range(4000000) t(id)"
        )
        (tables / "events").mkdir()
        reference.execute(f"COPY ({events}) TO '{tables}/events/0.parquet'")
        for index in range(1, 40):
            (tables / f"events/{index}.parquet").hardlink_to(tables / "events/0.parquet")
        config = ClusterConfig(data=tables, worker_count=1, thread_count=1)
        with ThreadPoolExecutor(3) as executor, Cluster(config, Path(name) / "state") as cluster:

            def read_spill_bytes() -> int:
                return cluster.fetch_value("SELECT spill_bytes FROM system.workers")

            executor.submit(run_statement, cluster, "spilling", SPILLING_SQL, MEMBER_SETTINGS)
            executor.submit(run_statement, cluster, "surviving", SURVIVING_SQL, MEMBER_SETTINGS)
            wait_until(lambda: read_spill_bytes() > 0, "the first member spills", 30)
            executor.submit(run_statement, cluster, "competing", COMPETING_SQL, [])
            time.sleep(0.3)
            query_id = cluster.fetch_value("SELECT query_id FROM system.queries WHERE user_name = 'spilling'")
            cluster.execute(f"CANCEL QUERY '{query_id}'")
            deadline = time.monotonic() + 35
            while (spill_bytes := read_spill_bytes()) and time.monotonic() < deadline:
                time.sleep(0.5)
            states_sql = "SELECT user_name, state, shared_with_count, spilled_bytes FROM system.queries WHERE user_name <> 'analyst'"
            print("user, state, shared_with_count, spilled_bytes:", cluster.fetch_rows(states_sql))
            print(f"spill bytes 35 s after the cancellation: expected 0, got {spill_bytes}")
            return 1 if spill_bytes else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
