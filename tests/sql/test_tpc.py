"""Every TPC-H and TPC-DS query, at a small scale."""

import re

import pytest

from bench.tpc.suite import check_query, prepare_suite
from harness.cluster import Cluster, ClusterConfig


@pytest.mark.parametrize("cache_mode", ["off", "force"])
@pytest.mark.parametrize(("name", "scale", "query_count"), [("tpch", 0.1, 22), ("tpcds", 0.1, 99)])
def test_answers_equal_duckdb(name, scale, query_count, cache_mode, tmp_path, monkeypatch):
    monkeypatch.setenv("PGOPTIONS", f"-cpartition_cache={cache_mode}")
    suite = prepare_suite(name, scale)
    reference = suite.connect_reference(thread_count=2)
    with Cluster(
        ClusterConfig(data=suite.table_directory, worker_count=3, thread_count=1), tmp_path
    ) as cluster:
        outcomes = {number: check_query(cluster, reference, sql) for number, sql in suite.queries.items()}
        cached_count = cluster.fetch_value(
            "SELECT count(*) FROM system.queries WHERE partition_cache_read_bytes > 0"
        )
        cluster.check_memory_cap()
    assert {number: outcome.failure for number, outcome in outcomes.items() if outcome.failure} == {}
    assert len(outcomes) == query_count
    assert cached_count > query_count / 2 if cache_mode == "force" else cached_count == 0


def test_composite_key_of_several_tables_is_estimated(tmp_path):
    """Query 9 compares the key of partsupp with one column of part and one of lineitem."""
    suite = prepare_suite("tpch", 0.1)
    with Cluster(ClusterConfig(data=suite.table_directory, worker_count=1), tmp_path) as cluster:
        plan = [line for (line,) in cluster.fetch_rows(f"EXPLAIN ANALYZE {suite.queries[9]}")]
    last_join = next(line for line in plan if "Join on" in line)
    estimated_count, row_count = map(int, re.findall(r"rows: (\d+)", last_join))
    assert row_count / 5 < estimated_count < row_count * 5
