"""The rows of a hot key take a second branch of the plan, with the same answer."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_same_rows, connect_duckdb

EVENT_COUNT, PARCEL_COUNT, HOT_KEY = 400_000, 100_000, 7
SUMMARY = "SELECT count(*), count(e.id), sum(e.id), count(p.id), sum(p.weight)"
QUERIES = {
    "inner": f"{SUMMARY} FROM events e JOIN parcels p ON e.key = p.key",
    "left with a residual": f"""{SUMMARY} FROM events e
        LEFT JOIN parcels p ON e.key = p.key AND e.id % 3 < p.weight""",
    "right": f"{SUMMARY} FROM events e RIGHT JOIN parcels p ON e.key = p.key",
    "matching NULLs": f"{SUMMARY} FROM events e JOIN parcels p ON e.key IS NOT DISTINCT FROM p.key",
    "spooled build": f"""{SUMMARY} FROM events e
        JOIN (SELECT * FROM parcels ORDER BY id LIMIT 90000) p ON e.key = p.key""",
    "anti": """SELECT count(*), sum(id) FROM events e
        WHERE NOT EXISTS (SELECT 1 FROM parcels p WHERE p.key = e.key)""",
    "then grouping": "SELECT e.key, count(*) FROM events e JOIN parcels p ON e.key = p.key GROUP BY 1",
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("tables"), np.random.default_rng(0)
    keys = np.where(rng.random(EVENT_COUNT) < 0.3, HOT_KEY, rng.integers(0, 2 * PARCEL_COUNT, EVENT_COUNT))
    events = {"id": np.arange(EVENT_COUNT), "key": pa.array(keys, mask=rng.random(EVENT_COUNT) < 0.2)}
    ids = np.arange(PARCEL_COUNT)
    parcels = {"id": ids, "key": pa.array(ids // 2, mask=ids == 0), "weight": ids % 3}
    for name, columns in [("events", events), ("parcels", parcels)]:
        pq.write_table(pa.table(columns), directory / f"{name}.parquet")
    return directory


@pytest.fixture(scope="module", params=["direct", "relay"])
def connection(tables, tmp_path_factory, request):
    config = ClusterConfig(data=tables, worker_count=16, thread_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster, cluster.connect() as connection:
        connection.execute("SET force_distribution = hash")
        connection.execute(f"SET force_routing = {request.param}")
        yield connection


@pytest.fixture(scope="module")
def narrow_connection(tables, tmp_path_factory):
    config = ClusterConfig(data=tables, worker_count=3)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster, cluster.connect() as connection:
        connection.execute("SET force_distribution = hash")
        yield connection


def explain(connection, command, sql):
    return "\n".join(line for (line,) in connection.execute(f"{command} {sql}"))


@pytest.mark.parametrize("name", QUERIES)
def test_join_of_hot_rows_is_exact(connection, tables, name):
    sql = QUERIES[name]
    assert_same_rows(connection.execute(sql).fetchall(), connect_duckdb(tables).execute(sql).fetchall())
    spooled_row_counts = re.findall(r"Read spool.*\(rows: (\d+)", explain(connection, "EXPLAIN ANALYZE", sql))
    assert max(map(int, spooled_row_counts)) > EVENT_COUNT / 10


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT key, count(*), sum(id), min(id) FROM events GROUP BY key",
        """SELECT count(*), sum(id) FROM parcels p
           WHERE id < 9000 AND EXISTS (SELECT 1 FROM events e WHERE e.key = p.key)""",
        # The build side is empty, so the probe stage never starts; and then empty on all workers but one.
        f"{SUMMARY} FROM events e JOIN parcels p ON e.key = p.key WHERE p.weight * p.weight = 3",
        f"{SUMMARY} FROM events e JOIN parcels p ON e.key = p.key WHERE p.id * p.id = {4 * HOT_KEY**2}",
        "SELECT count(*) FROM (SELECT e.id FROM events e JOIN parcels p ON e.key = p.key LIMIT 200000) s",
    ],
)
def test_hot_rows_are_merged_or_skipped_exactly(connection, tables, sql):
    assert_same_rows(connection.execute(sql).fetchall(), connect_duckdb(tables).execute(sql).fetchall())
    assert "hot" in explain(connection, "EXPLAIN", sql)


@pytest.mark.parametrize("name", [name for name in QUERIES if name != "then grouping"])
def test_hot_rows_are_spread_on_three_workers(narrow_connection, tables, name):
    test_join_of_hot_rows_is_exact(narrow_connection, tables, name)
    assert explain(narrow_connection, "EXPLAIN", QUERIES[name]).count("Scan parcels") == 1


def test_broadcast_never_starts_without_a_hot_key(narrow_connection):
    for key, is_started in [("e.key", True), ("e.id", False)]:
        sql = f"SELECT count(*), sum(p.weight) FROM events e JOIN parcels p ON {key} = p.key"
        plan = explain(narrow_connection, "EXPLAIN ANALYZE", sql)
        [stage] = re.findall(r"Stage (\d+) .*\n *Read hot build rows", plan)
        assert (f"  stage {stage}:" in plan) == is_started


@pytest.mark.parametrize("limit", [1000, 22_000, 28_000])
def test_hot_rows_are_not_unmatched_when_their_owner_reaches_a_limit(connection, limit):
    sql = f"""SELECT count(*), count(*) FILTER (WHERE is_hot AND id IS NULL)
        FROM (SELECT e.key = {HOT_KEY} AS is_hot, p.id FROM events e LEFT JOIN parcels p ON e.key = p.key
              LIMIT {limit}) s"""
    assert "Read hot build rows" in explain(connection, "EXPLAIN", sql)
    assert connection.execute(sql).fetchall() == [(limit, 0)]
