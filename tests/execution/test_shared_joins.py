"""A shared join is not quadratic in a key that its members exclude."""

from contextlib import ExitStack

import duckdb
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.reference import connect_duckdb
from harness.session import run_in_background

SUMMARY = "SELECT count(*), sum(a.id), sum(b.id) FROM"
GROUPS = {
    "opposite sides": [f"{SUMMARY} a JOIN b USING (key) WHERE {name}.flag = 1" for name in "ab"],
    "a few hot rows remain": [
        f"{SUMMARY} a JOIN b USING (key) WHERE {name}.flag = 1 OR {name}.id IN (0, 85, 300005, 599995)"
        for name in "ab"
    ],
    "left join": [
        f"{SUMMARY} a LEFT JOIN b USING (key) WHERE a.flag = 1 OR a.id = 1000",
        f"{SUMMARY} a JOIN b USING (key) WHERE b.flag = 1",
    ],
    "only an aggregation takes the key": [
        f"{SUMMARY} a JOIN b USING (key) WHERE a.flag = 1",
        f"{SUMMARY} a JOIN b USING (key) WHERE a.flag > 0",
        "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM a GROUP BY key) t",
    ],
}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    """Key 0 has a fifth of the rows of `a` and `b`, which are those with `flag` 0."""
    directory = tmp_path_factory.mktemp("data")
    for name, row_count in [("a", 600_100), ("b", 600_000)]:
        (directory / name).mkdir()
        duckdb.execute(f"""COPY (SELECT id, (id % 5 > 0)::int AS flag, flag * id AS key
            FROM range({row_count}) t(id)) TO '{directory}/{name}/0.parquet'""")
        duckdb.execute(f"COPY (SELECT 1 AS flag) TO '{directory}/{name}_flags.parquet'")
    return directory


def run_group(cluster, data, statements):
    """Check the answers and the CPU time. Return each statement's `attempt_count` and `shared_with_count`."""
    reference = connect_duckdb(data)
    expected_rows = [reference.execute(sql).fetchall() for sql in statements]
    cpu_sql = "SELECT sum(cpu_ms) FROM system.queries"
    assert [cluster.fetch_rows(sql) for sql in statements] == expected_rows
    max_cpu_ms = 10 * cluster.fetch_value(cpu_sql) + 3000
    with ExitStack() as stack:
        futures = {}
        for sql in statements:
            connection = stack.enter_context(cluster.connect(options=f"-cforce_group_size={len(statements)}"))
            query_id, futures[query_id] = stack.enter_context(run_in_background(connection, sql))

        def have_queries_ended():
            assert cluster.fetch_value(cpu_sql) <= max_cpu_ms
            return all(future.done() for future in futures.values())

        wait_until(have_queries_ended, "the queries end", 200)
        assert [future.result().fetchall() for future in futures.values()] == expected_rows
    return cluster.fetch_rows(
        f"SELECT attempt_count, shared_with_count FROM system.queries WHERE query_id IN {tuple(futures)}"
    )


@pytest.mark.parametrize("refusal_probability", [0, 1])
@pytest.mark.parametrize("name", GROUPS)
def test_shared_join_skips_pairs_that_filters_exclude(data, tmp_path, name, refusal_probability):
    config = ClusterConfig(data, worker_arguments=[f"--refusal-probability={refusal_probability}"])
    with Cluster(config, tmp_path) as cluster:
        assert set(run_group(cluster, data, GROUPS[name])) == {(1, len(GROUPS[name]) - 1)}


def test_members_that_exclude_a_key_through_another_join_run_alone(data, tmp_path):
    statements = [
        f"{SUMMARY} {first} JOIN {first}_flags USING (flag) JOIN {second} USING (key)"
        for first, second in ["ab", "ba"]
    ]
    with Cluster(ClusterConfig(data), tmp_path) as cluster:
        assert run_group(cluster, data, statements) == [(2, 0)] * 2
