"""The six workload queries equal DuckDB's answers on clusters of several shapes, under the cap."""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cgroup import can_create_cgroups
from harness.cluster import Cluster, ClusterConfig
from harness.process import run_plimsoll, wait_until
from harness.reference import assert_matches_duckdb, assert_same_rows, connect_duckdb
from harness.session import run_in_background
from harness.workload import QUERY_NAMES, draw_query

CONCURRENT_QUERY_NAMES = ["route_day"] * 5 + ["parcel_rollup", "undelivered"] * 13


def check_workload(cluster, reference):
    for name in QUERY_NAMES:
        query = draw_query(name, random.Random(name))
        assert assert_matches_duckdb(cluster, reference, query.sql, ordered=query.is_ordered), name


@pytest.mark.parametrize(("worker_count", "thread_count"), [(1, 1), (4, 2), (32, 1)])
def test_answers_match_duckdb(freight, freight_reference, tmp_path, worker_count, thread_count):
    config = ClusterConfig(data=freight, worker_count=worker_count, thread_count=thread_count)
    with Cluster(config, tmp_path) as cluster:
        check_workload(cluster, freight_reference)
        cluster.check_memory_cap()
        cluster.wait_until_released()


@pytest.mark.parametrize("use_cgroups", [False, True])
def test_queries_larger_than_the_cap_spill(generate_freight, tmp_path, use_cgroups):
    if use_cgroups and not can_create_cgroups():
        pytest.skip("this user cannot create memory cgroups")
    data = generate_freight(0.01)
    config = ClusterConfig(data=data, worker_count=1, use_cgroups=use_cgroups)
    with Cluster(config, tmp_path) as cluster:
        check_workload(cluster, connect_duckdb(data))
        spilled_bytes = dict(cluster.fetch_rows("SELECT sql, spilled_bytes FROM system.queries"))
        for name in ("route_day", "parcel_rollup"):
            assert spilled_bytes[draw_query(name, random.Random(name)).sql] > 0, name
        cluster.check_memory_cap()
        cluster.wait_until_released()
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1


@contextmanager
def occupy_all_threads(cluster):
    """Keep the queries with `priority = low` from computing, and so from ending."""
    sql = "SELECT max(regexp_count(repeat('a', 300000 + route_id::int), 'a|a.*b')) FROM parcels"
    with cluster.connect() as connection, run_in_background(connection, sql) as (query_id, _):
        cpu_sql = f"SELECT cpu_ms FROM system.queries WHERE query_id = '{query_id}'"
        wait_until(lambda: cluster.fetch_value(cpu_sql) > 0, "the competing query is computing")
        yield


@pytest.mark.parametrize(("memory_cap_bytes", "do_all_fit"), [(200_000_000, False), (8_000_000_000, True)])
def test_31_queries_run_at_once_if_memory_allows(generate_freight, tmp_path, memory_cap_bytes, do_all_fit):
    data = generate_freight(0.01)
    queries = [draw_query(name, random.Random(name)) for name in CONCURRENT_QUERY_NAMES]
    reference = connect_duckdb(data)
    expected_rows = {query: reference.execute(query.sql).fetchall() for query in set(queries)}
    barrier = threading.Barrier(len(queries))

    def check_query(query):
        # A query may wait for its turn in a pass, or for a fill, whatever the memory.
        options = "-csharing=off -cpartition_cache=off -cpriority=low" if do_all_fit else ""
        with cluster.connect("burst", options=options) as connection:
            barrier.wait(60)
            assert_same_rows(connection.execute(query.sql).fetchall(), expected_rows[query])

    config = ClusterConfig(data=data, worker_count=4, memory_cap_bytes=memory_cap_bytes)
    with ThreadPoolExecutor(len(queries)) as executor, Cluster(config, tmp_path) as cluster:
        with occupy_all_threads(cluster) if do_all_fit else nullcontext():
            checks = executor.map(check_query, queries)
            sql = "SELECT count(*) FROM system.queries WHERE user_name = 'burst' AND attempt_count > 0"
            wait_until(lambda: not do_all_fit or cluster.fetch_value(sql) == 31, "all queries have started")
        list(checks)
        rows = cluster.fetch_rows(
            "SELECT submitted_at, queued_ms, elapsed_ms FROM system.queries WHERE user_name = 'burst'"
        )
        last_start = max(submitted_at.timestamp() + queued_ms / 1e3 for submitted_at, queued_ms, _ in rows)
        first_end = min(submitted_at.timestamp() + elapsed_ms / 1e3 for submitted_at, _, elapsed_ms in rows)
        assert len(rows) == 31
        assert (last_start < first_end) == do_all_fit
        assert (
            sum(submitted_at.timestamp() + queued_ms / 1e3 < first_end for submitted_at, queued_ms, _ in rows)
            > 1
        )
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1
        cluster.check_memory_cap()
        cluster.wait_until_released()


def test_31_queries_run_at_once_on_the_partition_cache(generate_freight, tmp_path):
    if os.environ.get("PLIMSOLL_PARTITION_CACHE_SIZE") == "0":
        pytest.skip("test_workload_with_cache.py runs it")
    data = generate_freight(0.002)
    queries = [draw_query(name, random.Random(name)) for name in CONCURRENT_QUERY_NAMES]
    reference = connect_duckdb(data)
    expected_rows = {query: reference.execute(query.sql).fetchall() for query in set(queries)}

    def check_query(query, user_name, options):
        with cluster.connect(user_name, options=f"-csharing=off -cpriority=low {options}") as connection:
            assert_same_rows(connection.execute(query.sql).fetchall(), expected_rows[query])

    def run_burst(user_name, condition):
        with occupy_all_threads(cluster):
            futures = [executor.submit(check_query, query, user_name, "") for query in queries]
            sql = f"SELECT count(*) FROM system.queries WHERE user_name = '{user_name}' AND ({condition})"
            wait_until(lambda: cluster.fetch_value(sql) == 31, f"{condition} holds for all queries")
        assert [future.exception() for future in futures] == [None] * 31

    config = ClusterConfig(
        data, 4, memory_cap_bytes=8_000_000_000, worker_arguments=["--partition-cache-size=1GB"]
    )
    with ThreadPoolExecutor(len(queries)) as executor, Cluster(config, tmp_path) as cluster:
        run_burst("cold", "state = 'running' OR wait_reason LIKE '%cache to be filled'")
        for query in expected_rows:
            check_query(query, "filler", "-cpartition_cache=force")
        run_burst("warm", "state = 'running'")
        sql = (
            "SELECT count(*) FROM system.queries WHERE user_name = 'warm' AND partition_cache_read_bytes > 0"
        )
        assert cluster.fetch_value(sql) == 31
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1


def test_tables_and_store_on_s3(minio, freight_reference, tmp_path):
    data = minio.get_url("freight")
    run_plimsoll("generate", data, "--scale", 0.001, environment=minio.client_environment)
    config = ClusterConfig(data=data, store=minio.get_url("store"), environment=minio.client_environment)
    with Cluster(config, tmp_path) as cluster:
        check_workload(cluster, freight_reference)
        cluster.check_memory_cap()


def test_input_cache_spares_s3_until_a_file_changes(minio, tmp_path):
    def write_numbers(seed: int) -> int:
        numbers = np.random.default_rng(seed).integers(0, 1 << 40, 2_000_000)
        path = "plimsoll/cached/numbers/part.parquet"
        pq.write_table(pa.table({"n": numbers}), path, row_group_size=100_000, filesystem=minio.filesystem)
        return int(numbers.sum())

    def measure_query(expected_sum: int) -> int:
        """Return the bytes that MinIO reads for the query."""
        io_path = Path(f"/proc/{minio.pid}/io")
        start_bytes = int(io_path.read_text().split()[1])
        assert cluster.fetch_value("SELECT sum(n) FROM numbers") == expected_sum
        return int(io_path.read_text().split()[1]) - start_bytes

    expected_sum = write_numbers(seed=1)
    config = ClusterConfig(
        data=minio.get_url("cached"),
        environment=minio.client_environment,
        worker_arguments=["--input-cache-size=100MB"],
    )
    with Cluster(config, tmp_path) as cluster:
        cold_bytes = measure_query(expected_sum)
        # A run on a busy machine steals splits, which puts them in both caches.
        assert min(measure_query(expected_sum) for _ in range(3)) < cold_bytes / 4
        assert measure_query(write_numbers(seed=2)) > cold_bytes / 2
        cluster.wait_until_released()
