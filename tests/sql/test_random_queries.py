"""The quick forms of `python -m sql_fuzz` and `python -m sql_fuzz.scopes`."""

from collections import Counter

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import PG_CTL_PATH, run_postgres
from harness.programs import require_program
from harness.reference import connect_duckdb
from sql_fuzz import scopes
from sql_fuzz.comparison import Outcome, compare_queries
from sql_fuzz.queries import generate_queries
from sql_fuzz.tables import write_tables

QUERY_COUNT = 300
NESTED_QUERY_COUNT = 2000


def test_random_queries_equal_duckdb_under_forced_spilling(tmp_path):
    write_tables(tmp_path / "tables", seed=0)
    config = ClusterConfig(tmp_path / "tables", 3, worker_arguments=["--refusal-probability=0.3"])
    with Cluster(config, tmp_path / "state") as cluster:
        report = compare_queries(cluster, connect_duckdb(tmp_path / "tables"), range(QUERY_COUNT), 4)
        assert cluster.fetch_value("SELECT count(*) FROM system.queries WHERE spilled_bytes > 0") > 50
        cluster.check_memory_cap()
    assert report.differences == []
    assert report.outcome_counts[Outcome.EQUAL] > QUERY_COUNT * 0.85
    assert (
        report.outcome_counts[Outcome.SKIPPED] + report.outcome_counts[Outcome.UNSUPPORTED] < QUERY_COUNT / 50
    )


@pytest.mark.parametrize("arguments", [[], ["--no-coded-batches"]], ids=["coded", "plain"])
def test_random_queries_equal_duckdb_over_the_partition_cache(tmp_path, arguments):
    write_tables(tmp_path / "tables", seed=0)
    config = ClusterConfig(tmp_path / "tables", 3, worker_arguments=["--refusal-probability=0.3", *arguments])
    with Cluster(config, tmp_path / "state") as cluster:
        report = compare_queries(
            cluster, connect_duckdb(tmp_path / "tables"), range(QUERY_COUNT), 4, ["force"]
        )
        assert (
            cluster.fetch_value("SELECT count(*) FROM system.queries WHERE partition_cache_read_bytes > 0")
            > 50
        )
        cluster.check_memory_cap()
    assert report.differences == []


def test_hot_branch_is_planned_without_a_panic(tmp_path):
    """The seed's query replicates an anti join on a float key, which itself reads the cache."""
    write_tables(tmp_path / "tables", seed=0)
    with Cluster(ClusterConfig(tmp_path / "tables", 3), tmp_path / "state") as cluster:
        report = compare_queries(cluster, connect_duckdb(tmp_path / "tables"), [8805597], 1, ["force"])
    assert report.differences == []
    assert report.outcome_counts[Outcome.EQUAL] == 1


def test_quick_form_uses_every_feature():
    def list_features(query_count):
        return {feature for seed in range(query_count) for feature in next(generate_queries(seed)).features}

    assert list_features(QUERY_COUNT) == list_features(10 * QUERY_COUNT)


def test_nested_queries_equal_postgres(tmp_path):
    require_program(PG_CTL_PATH)
    with Cluster(ClusterConfig(), tmp_path) as cluster, run_postgres() as postgres:
        comparisons = list(
            scopes.compare_seeds(postgres, cluster.get_conninfo(), range(NESTED_QUERY_COUNT), 2)
        )
        counts = Counter(comparison.outcome for comparison in comparisons)
        assert scopes.list_run_failures(cluster, counts) == []
    assert [each for each in comparisons if each.outcome is scopes.Outcome.DIFFERENT] == []
    assert counts[scopes.Outcome.EQUAL] > NESTED_QUERY_COUNT * 0.55
