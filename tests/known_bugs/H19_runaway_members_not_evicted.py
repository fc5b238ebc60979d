"""Three CPU-heavy members of a shared pass are never evicted, and block the other members (G5, F13).

docs/sharing.md: a member that uses twice the group's estimated CPU time, and at least 2 s on a worker, before the
pass ends runs again alone, and the others go on. That happens with one such member (`--control`), but not with three.
All settings are defaults. Exit status: 1 if the bug shows, 0 if not, 2 if the set-up failed.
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

WORKER_COUNT = 2
MAX_LATENCY_SECONDS = 25
JOIN = "FROM scan_events e JOIN parcels p ON e.parcel_id = p.parcel_id"
ORDINARY_SQL = (
    "SELECT route_id, count(*), sum(price), max(dwell_seconds), sum(weight_grams), max(scanned_at) "
    f"{JOIN} WHERE depot_id <> {{}} GROUP BY 1"
)
RUNAWAY_SQL = (
    "SELECT route_id, max(md5(repeat((price + dwell_seconds + weight_grams)::text || scanned_at::text, 100))) "
    f"{JOIN} WHERE depot_id <> {{}} GROUP BY 1"
)


def measure_latency(connection: psycopg.Connection, sql: str) -> float | None:
    start_time = time.monotonic()
    try:
        connection.execute(sql).fetchall()
    except psycopg.errors.QueryCanceled:
        return None
    return time.monotonic() - start_time


def run_group(cluster: Cluster, runaway_count: int) -> tuple[float, tuple] | None:
    """Return the ordinary member's latency and statistics, or None if the queries were not merged into one group."""
    statements = {"ordinary": ORDINARY_SQL.format(1)}
    statements |= {f"runaway{index}": RUNAWAY_SQL.format(index + 2) for index in range(runaway_count)}
    connections = {user: cluster.connect(user) for user in [*statements, "earlier"]}
    with ThreadPoolExecutor(len(connections)) as executor:
        # The members queue together while this query reads the same tables.
        executor.submit(measure_latency, connections["earlier"], ORDINARY_SQL.format(9))
        time.sleep(0.6)
        futures = {
            user: executor.submit(measure_latency, connections[user], sql) for user, sql in statements.items()
        }
        shared_count, deadline = None, time.monotonic() + 20
        while shared_count is None and time.monotonic() < deadline and not futures["ordinary"].done():
            time.sleep(0.2)
            rows = cluster.fetch_rows(
                "SELECT shared_with_count FROM system.queries WHERE user_name = 'ordinary' AND state = 'running'"
            )
            shared_count = rows[0][0] if rows and rows[0][0] >= runaway_count else None
        latency = futures["ordinary"].result() if shared_count else None
        for connection in connections.values():
            connection.cancel_safe()
    for connection in connections.values():
        connection.close()
    statistics = cluster.fetch_rows(
        "SELECT attempt_count, retry_reason FROM system.queries WHERE user_name = 'ordinary' ORDER BY submitted_at DESC"
    )[0]
    return (latency, statistics) if latency else None


def main() -> int:
    runaway_count = 1 if "--control" in sys.argv else 3
    with tempfile.TemporaryDirectory() as directory:
        data = Path(directory, "data")
        subprocess.run(
            [get_binary_path("plimsoll"), "generate", "--scale=0.005", data], check=True, capture_output=True
        )
        config = ClusterConfig(data=data, worker_count=WORKER_COUNT, thread_count=1)
        with Cluster(config, Path(directory, "state")) as cluster:
            with cluster.connect("baseline") as connection:
                print(f"ordinary query alone: {measure_latency(connection, ORDINARY_SQL.format(1)):.1f} s")
            outcome = next(filter(None, (run_group(cluster, runaway_count) for _ in range(4))), None)
    if outcome is None:
        print("set-up failed: the queries were not merged")
        return 2
    latency, (attempt_count, retry_reason) = outcome
    print(f"runaway members: {runaway_count}")
    print(f"expected: the ordinary member finishes in under {MAX_LATENCY_SECONDS} s, with attempt_count = 1")
    print(f"got:      {latency:.1f} s, attempt_count = {attempt_count}, retry_reason = {retry_reason!r}")
    return int(latency > MAX_LATENCY_SECONDS or attempt_count > 1)


if __name__ == "__main__":
    sys.exit(main())
