"""Faults of several workers that fail or restart a query without need."""

from contextlib import ExitStack, suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cgroup import can_create_cgroups
from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import run_in_background


@intermittent_issue
def test_four_faulty_workers_fail_no_query(minio, tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": range(3_000_000)}), data / "numbers.parquet", row_group_size=50_000)
    config = ClusterConfig(minio.upload_directory(data, "data"), 6, 1, environment=minio.client_environment)
    with Cluster(config, tmp_path) as cluster:
        environment = {"AWS_SECRET_ACCESS_KEY": "incorrect"}
        cluster.wait_for_workers([cluster.add_worker(environment=environment) for _ in range(4)])
        with cluster.connect(options="-cforce_planned_workers=10") as connection:
            rows = fetch_rows_or_sqlstate(connection, "SELECT count(DISTINCT value) FROM numbers")
        check_equal(rows, [(3_000_000,)])


@intermittent_issue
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
        check_equal(fetch_status("retry_reason"), None)
