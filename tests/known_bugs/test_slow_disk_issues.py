"""Slow and hung disks of workers that break the promises of 30 and 60 seconds."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

import duckdb
import pytest
from known_issues import check_within, fetch_rows_or_sqlstate, intermittent_issue

from harness.cgroup import can_create_cgroups
from harness.cluster import Cluster, ClusterConfig
from harness.session import run_in_background

SQL = "SELECT count(*), sum(total) FROM (SELECT id, sum(grams) AS total FROM scans GROUP BY 1) AS parcels"


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    if not can_create_cgroups():
        pytest.skip("needs cgroups")
    data = tmp_path_factory.mktemp("data")
    duckdb.connect(config={"memory_limit": "1GB", "threads": 2}).execute(
        f"""COPY (SELECT (hash(i) >> 1)::bigint AS id, 1 AS grams FROM range(36000000) t (i))
        TO '{data}/scans.parquet'"""
    )
    yield ClusterConfig(data, 3, use_cgroups=True, worker_arguments=["--spill-quota=2GB"])
    (data / "scans.parquet").unlink()


def check_restart_with_slow_disks(cluster, connection, slow_count):
    with ExitStack() as stack:
        for worker in cluster.workers[:slow_count]:
            stack.enter_context(worker.cgroup.limit_disk(cluster.state_directory, 500_000))
        query_id, future = stack.enter_context(run_in_background(connection, SQL))
        sql = f"SELECT attempt_count > 1 FROM system.queries WHERE query_id = '{query_id}'"
        check_within(lambda: future.done() or cluster.fetch_value(sql), "the query restarts or ends", 60)


@intermittent_issue
def test_cached_query_leaves_a_slow_disk(config, tmp_path):
    with Cluster(config, tmp_path) as cluster, cluster.connect(options="-cpartition_cache=force") as client:
        client.execute(SQL)
        check_restart_with_slow_disks(cluster, client, 1)


@intermittent_issue
def test_query_leaves_two_slow_disks(config, tmp_path):
    with Cluster(
        replace(config, worker_count=2, thread_count=1, memory_cap_bytes=150_000_000), tmp_path
    ) as cluster:
        # These two do not spill, so they have no disk speed for comparison.
        cluster.config = replace(cluster.config, memory_cap_bytes=10**9)
        cluster.wait_for_workers([cluster.add_worker() for _ in range(2)])
        with cluster.connect() as connection:
            check_restart_with_slow_disks(cluster, connection, 2)


@intermittent_issue
def test_slow_cache_disk_delays_no_release(config, tmp_path):
    def run_query(user, timeout="15s"):
        options = f"-cpartition_cache=force -csharing=off -cstatement_timeout={timeout}"
        with cluster.connect(user, options=options) as connection:
            return fetch_rows_or_sqlstate(connection, SQL)

    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor(8) as executor:
        assert run_query("analyst", 0) == [(36_000_000, 36_000_000)]
        with cluster.workers[0].cgroup.limit_disk(tmp_path, 300_000):
            list(executor.map(run_query, [f"user_{index}" for index in range(8)]))
            sql = "SELECT sum(reserved_bytes) = 0 FROM system.workers"
            check_within(lambda: cluster.fetch_value(sql), "the reservations are released", 30)
