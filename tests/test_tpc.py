"""Every TPC-H and TPC-DS query, at a small scale."""

import pytest

from bench.tpc.suite import check_query, prepare_suite
from harness.cluster import Cluster, ClusterConfig


@pytest.mark.parametrize(("name", "scale", "query_count"), [("tpch", 0.1, 22), ("tpcds", 0.1, 99)])
def test_answers_equal_duckdb(name, scale, query_count, tmp_path):
    suite = prepare_suite(name, scale)
    reference = suite.connect_reference(thread_count=2)
    with Cluster(
        ClusterConfig(data=suite.table_directory, worker_count=3, thread_count=1), tmp_path
    ) as cluster:
        outcomes = {number: check_query(cluster, reference, sql) for number, sql in suite.queries.items()}
        cluster.check_memory_cap()
    assert {number: outcome.failure for number, outcome in outcomes.items() if outcome.failure} == {}
    assert len(outcomes) == query_count
