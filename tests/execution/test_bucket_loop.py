"""Workers run plans over the partition cache in many ranges of buckets, within their memory."""

import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.reference import assert_same_rows, connect_duckdb

ORDER_COUNT, ITEM_COUNT = 150_000, 600_000
LOOP_TEXT = "For each range of buckets"
PAIRS = "items i JOIN orders o ON i.key = o.key"
MEASURES = "count(*), sum(i.amount), sum(o.amount), max(o.name), min(i.name)"
QUERIES = {
    "inner": f"SELECT o.amount % 50, {MEASURES} FROM {PAIRS} GROUP BY 1",
    "text_key": f"SELECT {MEASURES} FROM items i LEFT JOIN orders o ON i.name = o.name",
    "full": f"SELECT {MEASURES} FROM items i FULL JOIN orders o ON i.key = o.key AND i.amount < o.amount",
    "few_matches": f"SELECT {MEASURES} FROM {PAIRS} WHERE o.amount % 97 = 1",
    "empty_ranges": f"SELECT {MEASURES} FROM {PAIRS} WHERE (o.amount + o.key) % 20000 = 1",
    "anti": """SELECT count(*), sum(amount) FROM orders o
        WHERE NOT EXISTS (SELECT 1 FROM items i WHERE i.key = o.key AND i.amount > 300)""",
    "grouping": """SELECT n, count(*), sum(total), max(name) FROM
        (SELECT count(*) n, sum(amount) total, max(name) AS name FROM items GROUP BY key) t GROUP BY 1""",
    "window": """SELECT n, count(*), sum(amount) FROM
        (SELECT amount, rank() OVER (PARTITION BY key ORDER BY amount) n FROM items) t GROUP BY 1""",
    "rank_filter": """SELECT count(*), sum(amount) FROM
        (SELECT amount, rank() OVER (PARTITION BY key ORDER BY amount) n FROM items) t WHERE n = 1""",
    # Each divisor of 0 is in a row whose amount is NULL.
    "guarded_filter": f"SELECT {MEASURES} FROM {PAIRS} WHERE i.amount > 5 AND 100 % i.divisor = 0",
    # Such rows are deferred to a task with more scratch.
    "long_strings": f"""SELECT count(*), max(md5(repeat(o.name, CASE WHEN i.amount = 1 AND o.amount < 20
        THEN 60000 ELSE 1 END))) FROM {PAIRS}""",
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("tables"), np.random.default_rng(0)
    item_keys = np.where(rng.random(ITEM_COUNT) < 0.1, 7, rng.integers(-1000, ORDER_COUNT, ITEM_COUNT))
    for name, keys in [("orders", np.arange(ORDER_COUNT)), ("items", item_keys)]:
        divisors = rng.integers(0, 20, len(keys))
        columns = {
            "key": pa.array(keys, mask=rng.random(len(keys)) < 0.001),
            "name": [f"the order with number {key}" for key in keys],
            "amount": pa.array(rng.integers(0, 1000, len(keys)), mask=divisors == 0),
            "divisor": divisors,
        }
        pq.write_table(pa.table(columns), directory / f"{name}.parquet", row_group_size=50_000)
    return directory


@pytest.fixture(scope="module", params=[0, 0.3, 1], ids=["granted", "some_refused", "all_refused"])
def refusal_probability(request):
    return request.param


@pytest.fixture(scope="module")
def cluster(tables, tmp_path_factory, refusal_probability):
    arguments = ["--audit-memory=256KiB", f"--refusal-probability={refusal_probability}"]
    config = ClusterConfig(data=tables, thread_count=3, worker_arguments=arguments)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute("SET partition_cache = force")
        yield connection


def explain_analyze(connection, sql):
    plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {sql}"))
    assert LOOP_TEXT in plan
    return plan


@pytest.mark.parametrize("name", QUERIES)
def test_loop_is_exact_and_spills_only_if_memory_is_refused(connection, tables, refusal_probability, name):
    sql = QUERIES[name]
    assert_same_rows(connection.execute(sql).fetchall(), connect_duckdb(tables).execute(sql).fetchall())
    plan = explain_analyze(connection, sql)
    if refusal_probability in (0, 1):
        assert ("spilled" in plan) == (refusal_probability == 1), plan


def test_limit_ends_the_loop_early(connection):
    sql = f"SELECT i.key, o.key FROM {PAIRS} LIMIT 1000"
    rows = connection.execute(sql).fetchall()
    assert len(rows) == 1000 and all(left == right for left, right in rows)
    [row_count] = re.findall(rf"{LOOP_TEXT}.*\(rows: (\d+)", explain_analyze(connection, sql))
    assert int(row_count) < ITEM_COUNT / 2


def test_cancelled_loop_releases_its_memory(cluster, connection):
    explain_analyze(connection, QUERIES["inner"])
    sql = f"SELECT max(md5(repeat(o.name, 10000 + i.amount))) FROM {PAIRS}"
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(connection.execute, sql)
        running_sql = "SELECT 1 FROM system.queries WHERE state = 'running' AND cpu_ms > 500"
        wait_until(lambda: cluster.fetch_rows(running_sql), "the query runs")
        connection.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            outcome.result()
    cluster.wait_until_released()
