"""Situations in which other engines' spilling operators have run out of memory, deadlocked or lost rows.

PLIMSOLL_TEST_HOT_KEY_MB sets the size of the hot key on each side. The workers' cap is 200 MB.
"""

import os
import re
from dataclasses import replace

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import add_worker_with_s3_proxy
from harness.reference import assert_matches_duckdb, connect_duckdb

ROW_BYTES = 200_000
HOT_ROW_COUNT = int(os.environ.get("PLIMSOLL_TEST_HOT_KEY_MB", "220")) * 1_000_000 // ROW_BYTES
# Few pairs pass, and both wide columns must reach the join's output.
PAIRS = """
    SELECT count(*), count(a.id), count(b.id), sum(a.id - b.id), count(*) FILTER (WHERE a.text < b.text)
    FROM {a} a %s JOIN {b} b
    ON a.key = b.key AND a.id - b.id BETWEEN 1 AND 25 AND a.id %% 3 > b.id %% 2"""
MATCH = "(SELECT 1 FROM {b} b WHERE a.key = b.key AND a.text <> b.text)"
JOINS = {
    **{kind: PAIRS % kind for kind in ["inner", "left", "right", "full"]},
    "semi": f"SELECT count(*), sum(id) FROM {{a}} a WHERE EXISTS {MATCH}",
    "anti": f"SELECT count(*), sum(id) FROM {{a}} a WHERE NOT EXISTS {MATCH}",
    "mark": f"SELECT count(*), sum(id) FROM {{a}} a WHERE id % 7 = 0 OR EXISTS {MATCH}",
}


def write_tables(directory, row_bytes):
    """In `hot` and `other_hot`, 5% of the rows have key 0 and are wide. `even` has three rows of that key."""
    text = f"concat(lpad(id::text, 8, '0'), CASE WHEN key = 0 THEN repeat('x', {row_bytes}) END) AS text"
    for name, key in [
        ("hot", "CASE WHEN id % 20 = 0 THEN 0 ELSE id END"),
        ("other_hot", "CASE WHEN id % 20 = 0 THEN 0 ELSE id + id % 2 END"),
        ("even", "CASE WHEN id IN (0, 20, 41) THEN 0 ELSE id + id % 2 END"),
    ]:
        rows = f"SELECT id, {key} AS key FROM range({20 * HOT_ROW_COUNT}) AS ids(id)"
        duckdb.execute(
            f"COPY (SELECT id, key, {text} FROM ({rows}))"
            f" TO '{directory / name}.parquet' (ROW_GROUP_SIZE 2048)"
        )


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    data = tmp_path_factory.mktemp("tables")
    write_tables(data, ROW_BYTES)
    return ClusterConfig(data=data)


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    """The same tables without their padding, which changes no comparison."""
    data = tmp_path_factory.mktemp("narrow-tables")
    write_tables(data, 0)
    return connect_duckdb(data)


@pytest.fixture(scope="module")
def cluster(config, tmp_path_factory):
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()
        cluster.wait_until_released()


@pytest.fixture(scope="module")
def refusing_cluster(config, tmp_path_factory):
    """Every reservation is refused, so every operator spills."""
    config = replace(config, worker_arguments=["--refusal-probability=1"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.wait_until_released()


def explain_analyze(cluster, sql):
    return "\n".join(line for (line,) in cluster.fetch_rows(f"EXPLAIN ANALYZE {sql}"))


@pytest.mark.parametrize("join", JOINS)
@pytest.mark.parametrize(("a", "b"), [("hot", "even"), ("even", "hot"), ("hot", "other_hot")])
def test_joins_a_key_larger_than_the_cap(cluster, reference, join, a, b):
    sql = JOINS[join].format(a=a, b=b)
    assert_matches_duckdb(cluster, reference, sql)
    if b == "other_hot" and join in ("full", "mark"):
        assert re.search(r"Join.*stripes: \d", explain_analyze(cluster, sql))


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(
            """SELECT count(*), sum(a.id + b.id) FROM (SELECT id, id % 25 AS key FROM even WHERE id < 3000) a
               JOIN (SELECT id, id % 25 AS key FROM hot WHERE id < 3000) b USING (key)""",
            id="few-keys",
        ),
        pytest.param(
            "SELECT count(*), sum(id) FROM hot WHERE id % 50 IN (SELECT id % 25 FROM even)", id="few-keys-in"
        ),
        pytest.param(
            "SELECT id FROM hot WHERE nullif(id, 4) NOT IN (SELECT nullif(id, 2) FROM even WHERE id < 3)",
            id="not-in-with-null",
        ),
        pytest.param(
            "SELECT id FROM hot WHERE nullif(id, 4) NOT IN (SELECT id FROM even WHERE id % 2 = 3) AND id < 9",
            id="not-in-empty",
        ),
        pytest.param(
            """SELECT a.id, b.id FROM (SELECT id FROM hot WHERE id < 200) a
               FULL JOIN (SELECT id FROM even WHERE id < 90) b ON a.id > b.id + 150""",
            id="inequality-full-join",
        ),
        pytest.param(
            "SELECT id % 50, id % 101, count(*), min(id) FROM even GROUP BY 1, 2", id="recurring-groups"
        ),
        pytest.param(
            "SELECT count(*), sum(length(longest))"
            " FROM (SELECT max(concat(id, repeat('y', 10000))) AS longest"
            " FROM even WHERE id < 10000 AND key > 0 GROUP BY id % 5000) AS groups",
            id="string-states",
        ),
        pytest.param(
            "SELECT count(*) FROM (SELECT a.id FROM hot a JOIN even b ON a.key = b.key LIMIT 10) AS pairs",
            id="limit-over-spilled-join",
        ),
    ],
)
def test_is_exact_when_every_reservation_is_refused(refusing_cluster, reference, sql):
    assert_matches_duckdb(refusing_cluster, reference, sql)
    assert "spilled" in explain_analyze(refusing_cluster, sql)


def test_delayed_prefetch_gets_memory_from_an_aggregation_that_fills_the_pool(minio, tmp_path):
    """The files with one large page come last, and need more memory than the worker's static scratch has."""
    (table := tmp_path / "data" / "events").mkdir(parents=True)
    for index in range(6):
        rows = pa.table({"id": range(index * 20_000, (index + 1) * 20_000), "text": ["x"] * 20_000})
        pq.write_table(rows, table / f"early-{index}.parquet")
    for index in range(2):
        rows = pa.table({"id": [index] * 8, "text": [letter * 3_000_000 for letter in "abcdefgh"]})
        pq.write_table(rows, table / f"late-{index}.parquet", write_statistics=False)
    sql = """
        SELECT count(*), sum(byte_count) FROM (
            SELECT sum(length(text)) AS byte_count FROM events GROUP BY concat(id, repeat('k', 1200))
        ) AS groups"""
    url = minio.upload_directory(table.parent, tmp_path.name)
    config = ClusterConfig(data=url, worker_count=0, environment=minio.client_environment)
    with Cluster(config, tmp_path) as cluster, add_worker_with_s3_proxy(cluster, minio.port, 0.1):
        assert cluster.fetch_rows(sql) == [(120_000, 48_120_000)]
        [(attempt_count, spilled_bytes)] = cluster.fetch_rows(
            "SELECT attempt_count, spilled_bytes FROM system.queries"
        )
        assert (attempt_count, spilled_bytes > 0) == (1, True)
        cluster.check_memory_cap()
        cluster.wait_until_released()
