"""The spill files of finished members stay on disk until the last member of their group ends (B6, F12).

Four queries and a slow one share a pass, and all spill. 30 s after the pass and the four have finished, the
workers still hold the spill of all five. `--control` runs the same queries with `sharing = off`.
Exit status: 1 if the bug shows, 0 if not, 2 if the set-up failed.
"""

import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.process import get_binary_path

RELEASE_TIMEOUT_SECONDS = 30
MAX_SPILL_BYTES = 400_000_000
"""The slow query alone spills under half of this on a worker."""
ORDINARY_SQL = (
    "SELECT max(n), max(event_type), max(dwell_seconds), max(depot_id) FROM (SELECT *, row_number() OVER "
    "(PARTITION BY parcel_id ORDER BY scanned_at) AS n FROM scan_events WHERE depot_id <> {}) AS numbered"
)
SLOW_SQL = (
    "SELECT max(md5(repeat((n + parcel_id % 7)::text, 8000))) FROM (SELECT parcel_id, row_number() OVER "
    "(PARTITION BY parcel_id ORDER BY scanned_at) AS n FROM scan_events WHERE depot_id <> 5) AS numbered"
)


def main() -> int:
    is_control = "--control" in sys.argv
    options = "-csharing=off" if is_control else "-cforce_group_size=5"
    with tempfile.TemporaryDirectory() as directory:
        data = Path(directory, "data")
        subprocess.run(
            [get_binary_path("plimsoll"), "generate", "--scale=0.004", data], check=True, capture_output=True
        )
        config = ClusterConfig(data=data, worker_count=2, thread_count=1)
        with Cluster(config, Path(directory, "state")) as cluster, ThreadPoolExecutor(5) as executor:
            slow_connection = cluster.connect("slow", options=options)
            connections = [cluster.connect(f"user{index}", options=options) for index in range(4)]
            futures = [
                executor.submit(connection.execute, ORDINARY_SQL.format(index + 10))
                for index, connection in enumerate(connections)
            ]
            for future in futures if is_control else []:
                future.result()
            executor.submit(slow_connection.execute, SLOW_SQL)
            for future in futures:
                future.result()
            time.sleep(RELEASE_TIMEOUT_SECONDS + 2)
            live_queries = cluster.fetch_rows(
                "SELECT user_name, shared_with_count FROM system.queries WHERE state IN ('queued', 'running')"
            )
            spill_bytes = cluster.fetch_value("SELECT max(spill_bytes) FROM system.workers")
            slow_connection.cancel_safe()
    print(f"live queries, with shared_with_count: {live_queries}")
    if [user for user, _ in live_queries] != ["slow"]:
        print("set-up failed: exactly the slow query must still be running")
        return 2
    print(
        f"expected: spill_bytes under {MAX_SPILL_BYTES:,} on each worker, 32 s after the four others finished"
    )
    print(f"got:      {spill_bytes:,}")
    return int(spill_bytes > MAX_SPILL_BYTES)


if __name__ == "__main__":
    sys.exit(main())
