"""Queries with random cancellations leave nothing behind. `SOAK_SECONDS=1800` runs the long form."""

import os
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_proc_field, wait_until
from harness.reference import assert_same_rows
from harness.workload import QUERY_NAMES, draw_query

SOAK_SECONDS = float(os.environ.get("SOAK_SECONDS", 15))
IS_LONG = SOAK_SECONDS >= 1800
ROUND_COUNT = 10 if IS_LONG else 4
CLIENT_COUNT = 4
# Over the second half. The short form ends before the history and the allocator are warm.
GROWTH_LIMIT_BYTES = (3 if IS_LONG else 50) << 20


def count_descriptors(process):
    return len(list(Path(f"/proc/{process.pid}/fd").iterdir()))


def run_client(cluster, expected_rows, seed):
    """Return the numbers of finished and of cancelled queries."""
    rng, deadline = random.Random(seed), time.monotonic() + SOAK_SECONDS / ROUND_COUNT
    finished_count = cancelled_count = 0
    while time.monotonic() < deadline:
        query = rng.choice(list(expected_rows))
        with cluster.connect() as connection:
            connection.execute(f"SET statement_timeout = {rng.choice([0, round(10 ** rng.uniform(0.5, 3))])}")
            try:
                assert_same_rows(connection.execute(query.sql).fetchall(), expected_rows[query])
                finished_count += 1
            except psycopg.errors.QueryCanceled:
                cancelled_count += 1
    return finished_count, cancelled_count


@pytest.mark.timeout(SOAK_SECONDS + 600)
def test_nothing_grows(freight, freight_reference, tmp_path):
    queries = [draw_query(name, random.Random(name)) for name in QUERY_NAMES if name != "route_day"]
    expected_rows = {query: freight_reference.execute(query.sql).fetchall() for query in queries}
    config = ClusterConfig(
        data=freight,
        thread_count=1,
        worker_arguments=["--refusal-probability=0.2"],
        coordinator_arguments=["--result-retention=5s"],
    )
    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        processes = [*cluster.coordinators, *cluster.workers]
        idle_descriptor_count = sum(map(count_descriptors, processes))
        counts, rss_history = [], []
        for round_index in range(ROUND_COUNT):
            seeds = [f"{round_index} {index}" for index in range(CLIENT_COUNT)]
            counts += executor.map(lambda seed: run_client(cluster, expected_rows, seed), seeds)
            cluster.wait_until_released()
            # The two workers keep one connection between them.
            wait_until(
                lambda: sum(map(count_descriptors, processes)) <= idle_descriptor_count + 4,
                "descriptors are closed",
                30,
            )
            rss_bytes = [read_proc_field(process.pid, "status", "VmRSS") << 10 for process in processes]
            rss_history.append(rss_bytes)
            print(
                f"round {round_index}: RSS {rss_bytes}, {list(map(sum, zip(*counts, strict=True)))} queries"
            )

        assert all(map(sum, zip(*counts, strict=True))), "expected both finished and cancelled queries"
        half_count = ROUND_COUNT // 2
        coordinator_history, *worker_histories = zip(*rss_history, strict=True)
        assert coordinator_history[-1] < max(coordinator_history[:half_count]) + GROWTH_LIMIT_BYTES
        # A worker's heap keeps its peak, so a rare overlap of queries adds a step. A leak adds in each round.
        for history in worker_histories:
            steps = [after - before for before, after in pairwise(history[half_count - 1 :])]
            assert statistics.median(steps) * half_count < GROWTH_LIMIT_BYTES
        cluster.check_memory_cap()
        wait_until(lambda: not any((tmp_path / "store" / "results").glob("*/*")), "parts are deleted", 90)
