"""A query leaves the workers whose spill or cache disks are slow, within the promised 60 seconds."""

from contextlib import ExitStack, suppress
from dataclasses import replace

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cgroup import can_create_cgroups
from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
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
        wait_until(lambda: future.done() or cluster.fetch_value(sql), "the query restarts or ends", 60)


def test_cached_query_leaves_a_slow_disk(config, tmp_path):
    with Cluster(config, tmp_path) as cluster, cluster.connect(options="-cpartition_cache=force") as client:
        client.execute(SQL)
        check_restart_with_slow_disks(cluster, client, 1)


def test_query_leaves_two_slow_disks(config, tmp_path):
    with Cluster(
        replace(config, worker_count=2, thread_count=1, memory_cap_bytes=150_000_000), tmp_path
    ) as cluster:
        # These two do not spill, so they have no disk speed for comparison.
        cluster.config = replace(cluster.config, memory_cap_bytes=10**9)
        cluster.wait_for_workers([cluster.add_worker() for _ in range(2)])
        with cluster.connect() as connection:
            check_restart_with_slow_disks(cluster, connection, 2)


def test_equally_slow_disks_restart_no_query(tmp_path):
    """The query starts on two of four workers, whose disks are all slow."""
    if not can_create_cgroups():
        pytest.skip("needs cgroups")
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"k": range(2_400_000)}), data / "scans.parquet", row_group_size=100_000)
    sql = """SELECT max(length(s) + n) FROM (SELECT s, row_number() OVER (PARTITION BY k ORDER BY s) n
        FROM (SELECT k, md5(k::text) || md5(k || 'a') || md5(k || 'b') || md5(k || 'c') s FROM scans) a) q"""
    arguments = ["--partition-cache-size=0", "--spill-quota=400MB", "--query-spill-quota=400MB"]
    config = ClusterConfig(data, 2, 1, 110_000_000, use_cgroups=True, worker_arguments=arguments)
    with Cluster(config, tmp_path / "state") as cluster, ExitStack() as stack:

        def limit_disks(workers):
            for worker in workers:
                stack.enter_context(worker.cgroup.limit_disk(cluster.state_directory, 1_200_000))

        def fetch_status(expression):
            return cluster.fetch_value(
                f"SELECT {expression} FROM system.queries WHERE query_id = '{query_id}'"
            )

        limit_disks(cluster.workers)
        query_id, future = stack.enter_context(run_in_background(stack.enter_context(cluster.connect()), sql))
        wait_until(lambda: fetch_status("attempt_count"), "the query starts")
        limit_disks([cluster.add_worker() for _ in range(2)])
        with suppress(TimeoutError):
            wait_until(lambda: future.done() or fetch_status("retry_reason"), "the query restarts or ends")
        assert fetch_status("retry_reason") is None


def test_cancelled_query_stops_spilling_to_a_slow_disk(config, tmp_path):
    """The sort spills runs of 32 MiB, each of which takes a minute."""
    config = replace(config, worker_count=1, thread_count=2, memory_cap_bytes=600_000_000)
    with (
        Cluster(config, tmp_path) as cluster,
        cluster.workers[0].cgroup.limit_disk(cluster.state_directory, 550_000),
    ):
        with (
            cluster.connect(options="-cpartition_cache=off") as connection,
            run_in_background(connection, "EXPLAIN ANALYZE SELECT id, id / 3, grams FROM scans ORDER BY id"),
        ):
            wait_until(
                lambda: cluster.fetch_value("SELECT spill_bytes FROM system.workers"), "the query spills", 200
            )
        sql = "SELECT reserved_bytes + spill_bytes = 0 FROM system.workers"
        wait_until(lambda: cluster.fetch_value(sql), "the query is released", 30)
