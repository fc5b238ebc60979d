"""Estimated row counts beside the real ones, as EXPLAIN ANALYZE shows them."""

import random
import re

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.workload import draw_query

JOIN = "scan_events JOIN parcels USING (parcel_id)"


def check_estimates(cluster, sql, node_prefix, max_factor=1.3):
    lines = [line.strip() for (line,) in cluster.fetch_rows(f"EXPLAIN ANALYZE {sql}")]
    lines = [line for line in lines if line.startswith(node_prefix)]
    assert lines
    for line in lines:
        estimated_count, row_count = map(int, re.findall(r"rows: (\d+)", line))
        assert row_count / max_factor <= estimated_count <= row_count * max_factor, line


@pytest.mark.parametrize(
    "predicate",
    [
        "event_type = 'exception'",
        "event_type LIKE '%ed'",
        "depot_id <= 6",
        "dwell_seconds > 10000",
        "dwell_seconds > 5000 AND dwell_seconds / 1000 >= 5",
        "event_type = 'sorted' AND scanned_at < '2026-02-01' OR depot_id = 1 AND scanned_at > '2026-06-01'",
        "extract(hour FROM scanned_at) < 6",
    ],
)
def test_selectivity_of_skewed_and_correlated_predicates(freight_cluster, predicate):
    check_estimates(freight_cluster, f"SELECT count(*) FROM {JOIN} WHERE {predicate}", "Scan scan_events")


@pytest.mark.parametrize(
    "key",
    [
        "scanned_at::date",
        "date_trunc('week', scanned_at)::date",
        "date_trunc('hour', scanned_at)",
        "extract(hour FROM scanned_at)::integer",
        "event_type, service_level",
        "substr(event_type, 1, 1)",
    ],
)
def test_group_count(freight_cluster, key):
    sql = f"SELECT count(*) FROM {JOIN} WHERE scanned_at >= '2026-05-01' GROUP BY {key}"
    check_estimates(freight_cluster, sql, "Aggregate")


def test_every_join_of_top_customers(freight_cluster):
    check_estimates(freight_cluster, draw_query("top_customers", random.Random(0)).sql, "Join")


@pytest.mark.parametrize("predicate", ["true", "service_level = 'express'"])
def test_foreign_key_of_a_pruned_scan(freight_cluster, predicate):
    sql = f"SELECT count(*) FROM {JOIN} WHERE scanned_at >= '2026-06-23' AND {predicate}"
    check_estimates(freight_cluster, sql, "Join")


def test_first_rows_do_not_represent_a_sorted_column(tmp_path):
    (tmp_path / "data").mkdir()
    table = pa.table({"id": range(1_000_000)})
    pq.write_table(table, tmp_path / "data/sorted.parquet", row_group_size=len(table))
    sql = "SELECT count(*) FROM sorted LEFT JOIN (VALUES (1), (2)) AS v(id) USING (id) WHERE id > 400000"
    with Cluster(ClusterConfig(tmp_path / "data", worker_count=1), tmp_path / "state") as cluster:
        check_estimates(cluster, sql, "Scan")


@pytest.mark.parametrize(("hot_percent", "expected_build"), [(0, "smaller"), (50, "larger")])
def test_input_with_a_hot_key_is_not_the_build_side(hot_percent, expected_build, tmp_path):
    (tmp_path / "data").mkdir()
    for name, row_count, percent in (("smaller", 4_000_000, hot_percent), ("larger", 4_500_000, 0)):
        key = f"if(hash(range) % 100 < {percent}, 0, range)"
        rows = duckdb.sql(f"SELECT {key} AS id FROM range({row_count}) ORDER BY hash(-range)")
        rows.write_parquet(str(tmp_path / f"data/{name}.parquet"))
    with (
        Cluster(ClusterConfig(tmp_path / "data"), tmp_path / "state") as cluster,
        cluster.connect() as connection,
    ):
        connection.execute("SET force_distribution = hash")
        plan = "\n".join(
            line for (line,) in connection.execute("EXPLAIN SELECT 1 FROM smaller JOIN larger USING (id)")
        )
    build_stage = re.search(r"Join on .*?Receive stage (\d+)", plan, re.DOTALL)[1]
    assert re.search(rf"Stage {build_stage} .*?Scan (\w+)", plan, re.DOTALL)[1] == expected_build


def test_tables_in_a_bucket_are_sampled(freight, minio, tmp_path):
    config = ClusterConfig(minio.upload_directory(freight, "freight"), environment=minio.client_environment)
    with Cluster(config, tmp_path) as cluster:
        sql = f"SELECT count(*) FROM {JOIN} WHERE event_type = 'exception'"
        check_estimates(cluster, sql, "Scan scan_events")
