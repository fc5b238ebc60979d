"""Queries stay within the memory that they have reserved, as workers with `--audit-memory` verify."""

import math
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.logs import list_retries
from harness.process import wait_until
from harness.reference import assert_matches_duckdb, connect_duckdb
from harness.session import run_in_background
from memory_fuzz.plans import PlanGenerator
from memory_fuzz.runner import (
    AUDIT_ARGUMENT,
    PLANS_PER_CLUSTER,
    Outcome,
    check_cluster,
    find_minimum_cap_bytes,
)
from memory_fuzz.tables import write_tables


def join_terms(template, count):
    return ", ".join(template.format(index) for index in range(count))


LONG_VALUE = "repeat(c2, CASE WHEN id % 1000 = 7 THEN 250000 ELSE 1 END)"
QUERIES = {
    "long_extremes": "SELECT c1 % 5, length(max(repeat(c2, 250000))) FROM small WHERE id < 30 GROUP BY 1",
    "extremes_of_different_rows": f"""SELECT
        {join_terms("length(max(repeat(c2, CASE WHEN id = 8192 * {} THEN 15000 END)))", 12)}
        FROM medium""",
    "long_values_in_a_scan_filter": f"SELECT count(*) FROM small WHERE right(upper({LONG_VALUE}), 1) > 'A'",
    "long_values_in_a_join_condition": f"""SELECT count(*) FROM small
        JOIN (SELECT id AS key, c3 AS suffix FROM small) t ON id = key
        AND length({LONG_VALUE} || suffix) > 36""",
    "first_ranks": """SELECT count(*), max(c2) FROM (
        SELECT c2, rank() OVER (PARTITION BY c3, c1 ORDER BY c0 DESC) n FROM large) t WHERE n <= 2""",
    "long_values_in_a_wide_sort": f"""SELECT max(n), sum(length(v)), {join_terms("min(a{})", 40)} FROM (
        SELECT *, row_number() OVER (PARTITION BY id % 3 ORDER BY id) n FROM (
            SELECT id, left({LONG_VALUE}, 3000000) v, {join_terms("c3 || {0} a{0}", 40)} FROM small) w) t""",
    "list_of_rows": f"SELECT count(*) FROM small WHERE (id, c1) IN ({join_terms('({0}, {0})', 2000)})",
    "merge_of_inline_strings": """SELECT count(*), max(c2)
        FROM (SELECT c2, row_number() OVER (ORDER BY c3, c0 DESC, id) n FROM large) t WHERE n % 500 = 0""",
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    write_tables(directory := tmp_path_factory.mktemp("tables"))
    return directory


@pytest.fixture
def cluster(tables, tmp_path):
    config = ClusterConfig(data=tables, worker_count=1, thread_count=1, worker_arguments=[AUDIT_ARGUMENT])
    with Cluster(config, tmp_path) as cluster:
        yield cluster


@pytest.mark.parametrize("name", QUERIES)
def test_query_stays_within_its_reservations(cluster, tables, name):
    assert_matches_duckdb(cluster, connect_duckdb(tables), QUERIES[name])


@pytest.mark.parametrize("aggregate", ["max(id + {0}) a{0}", "sum(id + {0}) OVER (PARTITION BY c1) a{0}"])
def test_empty_operators_are_reserved_on_a_larger_worker(cluster, tables, aggregate):
    cluster.config = replace(cluster.config, thread_count=32, memory_cap_bytes=2_000_000_000)
    cluster.wait_for_workers([cluster.add_worker()])
    sql = f"""SELECT {join_terms("max(a{})", 300)} FROM (SELECT {join_terms(aggregate, 300)}
        FROM small WHERE id < 20 {"" if "OVER" in aggregate else "GROUP BY c1"}) t"""
    with cluster.connect(options="-cforce_distribution=hash") as connection:
        assert connection.execute(sql).fetchall() == connect_duckdb(tables).execute(sql).fetchall()


def test_empty_operators_that_exceed_the_smallest_worker_are_reserved_on_a_larger_one(tables, tmp_path):
    config = ClusterConfig(tables, 1, 1, 110_000_000, worker_arguments=[AUDIT_ARGUMENT])
    sql = f"""SELECT {join_terms("max(a{})", 600)} FROM (
        SELECT {join_terms("sum(id + {0}) OVER (PARTITION BY c1) a{0}", 600)} FROM small WHERE id < 20) t"""
    with Cluster(config, tmp_path) as cluster:
        cluster.config = replace(config, thread_count=32, memory_cap_bytes=2_000_000_000)
        cluster.wait_for_workers([cluster.add_worker()])
        with cluster.connect(options="-cforce_distribution=hash") as connection:
            assert connection.execute(sql).fetchall() == connect_duckdb(tables).execute(sql).fetchall()


def test_wide_float_sums(tmp_path):
    """Each group has 40 terms of 1e-200 and 40 of 1e200, and so a sum on the heap."""
    (data_directory := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": range(4_000_000)}), data_directory / "numbers.parquet")
    sql = """SELECT count(*), max(total) FROM (
        SELECT sum(CASE WHEN (value + value / 50000) % 2 = 0
            THEN '1e-200'::float8 ELSE '1e200'::float8 END) total
        FROM numbers GROUP BY value % 50000 * 1000003) t"""
    config = ClusterConfig(
        data=data_directory, worker_count=1, thread_count=1, worker_arguments=[AUDIT_ARGUMENT]
    )
    with Cluster(config, tmp_path / "state") as cluster:
        assert cluster.fetch_rows(sql) == [(50_000, math.fsum([1e-200, 1e200] * 40))]


def test_wide_rows_in_the_partition_cache(tmp_path):
    (data_directory := tmp_path / "data").mkdir()
    ids = np.arange(20_000)
    table = pa.table({"id": ids, **{f"c{index}": ids * index for index in range(500)}})
    pq.write_table(table, data_directory / "wide.parquet", row_group_size=5000)
    pq.write_table(pa.table({"id": ids, "one": ids * 0 + 1}), data_directory / "keys.parquet")
    sql = f"SELECT {join_terms('max(c{} + one)', 500)} FROM wide JOIN keys USING (id)"
    config = ClusterConfig(data_directory, worker_arguments=[AUDIT_ARGUMENT, "--reported-speed=1"])
    options = "-cpartition_cache=force -cforce_distribution=hash"
    with Cluster(config, tmp_path / "state") as cluster, cluster.connect(options=options) as connection:
        assert connection.execute(sql).fetchall() == [tuple(19_999 * index + 1 for index in range(500))]
        assert cluster.fetch_value("SELECT max(complete_column_count) FROM system.partition_cache") == 501


def test_many_distinct_counts(cluster):
    sql = f"SELECT {join_terms('count(DISTINCT id + {})', 500)} FROM small WHERE id < 100"
    assert cluster.fetch_rows(sql) == [(100,) * 500]


def test_wide_cube(cluster):
    sql = f"""SELECT {join_terms("max(id + {})", 40)} FROM small WHERE id < 20
        GROUP BY CUBE ({join_terms("id % ({} + 2)", 12)}) ORDER BY 1 DESC LIMIT 1"""
    assert cluster.fetch_rows(sql) == [tuple(range(19, 59))]


def test_list_just_longer_than_a_power_of_two(cluster):
    elements = ",".join(map(str, range(66_000)))
    assert cluster.fetch_value(f"SELECT bool_or(id IN ({elements})) FROM small")


@pytest.mark.parametrize("refusal_probability", [0.3, 1])
def test_rows_are_deferred_in_order_if_their_scratch_is_refused(tables, tmp_path, refusal_probability):
    arguments = [AUDIT_ARGUMENT, f"--refusal-probability={refusal_probability}"]
    with Cluster(ClusterConfig(tables, 1, 1, worker_arguments=arguments), tmp_path) as cluster:
        test_deferred_rows_keep_their_order_and_pass_a_limit(cluster, tables)


def test_deferred_rows_keep_their_order_and_pass_a_limit(cluster, tables):
    sql = f"SELECT id, {LONG_VALUE} FROM (SELECT * FROM small ORDER BY id LIMIT 2500) t ORDER BY id"
    assert_matches_duckdb(cluster, connect_duckdb(tables), sql, ordered=True)


@pytest.mark.parametrize(("seed", "thread_count"), [(302491, 3), (403655, 2)])
def test_long_strings_in_a_join_condition_beside_another_query_at_the_smallest_cap(
    tables, tmp_path, seed, thread_count
):
    """The plan succeeds alone. The other query's minimum leaves no room for the strings of its condition."""
    plan = PlanGenerator(seed, 400_000_000).generate_plan()
    sql = f"CREATE TABLE created AS {plan.with_clause} SELECT * FROM {plan.relation.name}"
    branches = " ".join(f"WHEN a.id + b.id + {index} = -1 THEN {index}" for index in range(1500))
    endless_sql = f"SELECT sum(CASE {branches} ELSE 1 END) FROM large a, medium b"
    config = ClusterConfig(
        tables, 1, thread_count, find_minimum_cap_bytes(thread_count), worker_arguments=[AUDIT_ARGUMENT]
    )
    with (
        Cluster(config, tmp_path) as cluster,
        cluster.connect(options="-cpriority=low") as other,
        ThreadPoolExecutor(1) as executor,
    ):
        with run_in_background(other, endless_sql):
            wait_until(lambda: cluster.fetch_value("SELECT max(cpu_ms) FROM system.queries"), "it computes")
            future = executor.submit(cluster.execute, sql)
            wait_until(lambda: future.done() or list_retries(cluster), "the statement is retried")
        future.result()


def test_batches_whose_arrays_just_exceed_half_a_page(tables, tmp_path):
    """The seed's table has 226 integer columns. The heap rounds each array of a batch from 2.3 to 4 KiB."""
    report = check_cluster([500232], tables, tmp_path, budget_bytes=400_000_000)
    assert report.list_failures() == []
    assert [result.outcome for result in report.results] == [Outcome.CORRECT]


def test_direct_tables_are_freed_before_their_reservation(tables, tmp_path):
    """The audit sees the reverse order only if another thread allocates meanwhile: in one of four runs."""
    report = check_cluster([513301] * PLANS_PER_CLUSTER, tables, tmp_path, budget_bytes=400_000_000)
    assert report.list_failures() == []
    assert {result.outcome for result in report.results} == {Outcome.CORRECT}


# These plans never fit on their clusters.
REFUSED_SEEDS = {13}


@pytest.mark.parametrize("index", range(12))
def test_random_plans(tables, tmp_path, index):
    seeds = range(index * PLANS_PER_CLUSTER, (index + 1) * PLANS_PER_CLUSTER)
    report = check_cluster(seeds, tables, tmp_path, budget_bytes=100_000_000)
    assert report.list_failures() == []
    assert {
        result.seed for result in report.results if result.outcome is not Outcome.CORRECT
    } <= REFUSED_SEEDS
