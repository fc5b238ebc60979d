"""Another user's 0.2 s query waits over 20 s behind one user's burst of underestimated short queries.

Promise: docs/cluster.md, "Users take turns ... A burst delays only its own user".
Trigger: ann submits 150 queries of 0.2 CPU seconds that are classed as short. Other users each submit one such query.
Likely cause: the other user's query is preempted (attempt_count 2), and `demote_on_preemption` (scheduler/priority.rs)
makes it medium, so it ranks behind the burst's remaining short queries.
Pass --no-burst for the control run.
"""

import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from harness.cluster import Cluster, ClusterConfig

SQL = "SELECT count(*) FROM items WHERE md5(repeat(label, 1000)) <> '{}'"
IS_DETERMINISTIC = False
MAX_LATENCY_SECONDS = 8


def measure_latency(cluster, user_name, index):
    start_time = time.monotonic()
    with cluster.connect(user_name) as connection:
        connection.execute(SQL.format(index))
    return round(time.monotonic() - start_time, 1)


def run_scenario(directory):
    (directory / "data").mkdir()
    duckdb.execute(
        f"COPY (SELECT md5(id::text) AS label FROM range(3000) t(id)) TO '{directory}/data/items.parquet'"
    )
    with (
        Cluster(ClusterConfig(directory / "data", 1, 1), directory) as cluster,
        ThreadPoolExecutor(160) as executor,
    ):
        burst_size = 1 if "--no-burst" in sys.argv else 150
        burst = [executor.submit(measure_latency, cluster, "ann", index) for index in range(burst_size)]
        probes = []
        for index in range(4):
            time.sleep(3)
            probes.append(executor.submit(measure_latency, cluster, f"bob{index}", -index - 1))
        latencies = [future.result() for future in probes]
        print("other users:", latencies, "burst:", max(future.result() for future in burst))
        return 1 if max(latencies) > MAX_LATENCY_SECONDS else 0


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as state_directory:
            exit_code = run_scenario(Path(state_directory))
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
