"""After a shared pass, the most expensive member takes all CPU time, and starves the cheaper ones (G2, G5, F13).

docs/sharing.md: "After the pass, the members finish and publish their results separately, the cheapest first."
Two users group scan_events by parcel_id. The second also applies an expensive function to the groups. The first
then gets no CPU until the whole group overruns its estimate, and must run again.
All settings are defaults; `--control` sets `sharing = off`.
Exit status: 1 if the bug shows, 0 if not, 2 if the set-up failed.
"""

import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import get_binary_path

MAX_LATENCY_SECONDS = 20
ROLLUP = (
    "(SELECT parcel_id, count(*) AS scan_count, sum(dwell_seconds) AS dwell_seconds, max(scanned_at) AS last_scan, "
    "min(event_type) AS event_type {columns} FROM scan_events WHERE depot_id <> {depot_id} GROUP BY parcel_id) AS totals"
)
ORDINARY_SQL = (
    "SELECT scan_count, sum(dwell_seconds), max(last_scan), max(event_type) "
    f"FROM {ROLLUP.format(columns='', depot_id=1)} GROUP BY 1"
)
EXPENSIVE_SQL = (
    "SELECT scan_count, event_type, sum(dwell_seconds), max(last_scan), min(first_scan), "
    "max(md5(repeat(parcel_id::text, 2000))) "
    f"FROM {ROLLUP.format(columns=', min(scanned_at) AS first_scan', depot_id=2)} GROUP BY 1, 2"
)


def measure_latency(connection: psycopg.Connection, sql: str) -> float | None:
    start_time = time.monotonic()
    try:
        connection.execute(sql).fetchall()
    except psycopg.errors.QueryCanceled:
        return None
    return time.monotonic() - start_time


def run_queries(cluster: Cluster, statements: dict[str, str], is_control: bool) -> tuple[float, tuple] | None:
    """Return the ordinary query's latency and statistics, or None if the queries should have merged and did not."""
    options = "-csharing=off" if is_control else ""
    connections = {user: cluster.connect(user, options=options) for user in [*statements, "earlier"]}
    with ThreadPoolExecutor(len(connections)) as executor:
        # The two queries queue together while this one reads the same table.
        executor.submit(measure_latency, connections["earlier"], statements["ordinary"])
        time.sleep(0.8)
        futures = {
            user: executor.submit(measure_latency, connections[user], sql) for user, sql in statements.items()
        }
        is_shared = False
        while not futures["ordinary"].done():
            time.sleep(0.2)
            is_shared |= bool(
                cluster.fetch_rows(
                    "SELECT 1 FROM system.queries WHERE user_name = 'expensive' AND state = 'running' "
                    "AND shared_with_count > 0"
                )
            )
        for connection in connections.values():
            connection.cancel_safe()
    for connection in connections.values():
        connection.close()
    statistics = cluster.fetch_rows(
        "SELECT attempt_count, retry_reason FROM system.queries WHERE user_name = 'ordinary' ORDER BY submitted_at DESC"
    )[0]
    return (futures["ordinary"].result(), statistics) if is_shared or is_control else None


def main() -> int:
    is_control = "--control" in sys.argv
    statements = {"ordinary": ORDINARY_SQL, "expensive": EXPENSIVE_SQL}
    with tempfile.TemporaryDirectory() as directory:
        data = Path(directory, "data")
        subprocess.run(
            [get_binary_path("plimsoll"), "generate", "--scale=0.004", data], check=True, capture_output=True
        )
        config = ClusterConfig(data=data, worker_count=2, thread_count=1)
        with Cluster(config, Path(directory, "state")) as cluster:
            with cluster.connect("baseline") as connection:
                print(f"ordinary query alone: {measure_latency(connection, statements['ordinary']):.1f} s")
            outcome = next(
                filter(None, (run_queries(cluster, statements, is_control) for _ in range(4))), None
            )
    if outcome is None:
        print("set-up failed: the queries were not merged")
        return 2
    latency, (attempt_count, retry_reason) = outcome
    print(f"expected: the ordinary query finishes in under {MAX_LATENCY_SECONDS} s, with attempt_count = 1")
    print(f"got:      {latency:.1f} s, attempt_count = {attempt_count}, retry_reason = {retry_reason!r}")
    return int(latency > MAX_LATENCY_SECONDS or attempt_count > 1)


if __name__ == "__main__":
    sys.exit(main())
