"""`numeric`s of mixed scales in hot-key plans, run-time filters and shared passes, on audited workers."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_same_rows
from memory_fuzz.runner import AUDIT_ARGUMENT

# In both, `amount` equals the integer `key`.
TABLES = [
    """events AS SELECT id, key, round(key, id::integer % 5 * 11) AS amount FROM (
        SELECT value AS id, CASE WHEN value % 2 = 0 THEN 7 ELSE value END AS key FROM numbers) AS n""",
    """parcels AS SELECT value AS id, value AS key, round(value, value::integer % 3) AS amount
        FROM numbers WHERE value < 100000""",
]
JOIN = "SELECT count(*), sum(e.amount), avg(p.amount) FROM events e JOIN parcels p ON e.{0} = p.{1}"
each_key_pair = pytest.mark.parametrize("keys", [("amount", "amount"), ("amount", "key"), ("key", "amount")])


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    config = ClusterConfig(data=data, worker_count=3, thread_count=1, worker_arguments=[AUDIT_ARGUMENT])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        for table in TABLES:
            cluster.execute(f"CREATE TABLE {table}")
        yield cluster
        cluster.check_memory_cap()


@each_key_pair
def test_hot_key_has_all_its_scales(connection, keys):
    connection.execute("SET force_distribution = hash")
    expected = connection.execute(JOIN.format("key", "key")).fetchall()
    assert connection.execute(JOIN.format(*keys)).fetchall() == expected
    plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {JOIN.format(*keys)}"))
    assert max(map(int, re.findall(r"Read spool.*\(rows: (\d+)", plan))) > 30_000


@each_key_pair
@pytest.mark.parametrize("max_id", [20, 5000])
def test_runtime_filter_keeps_all_scales(connection, keys, max_id):
    connection.execute("SET force_runtime_filters = always")
    sql = f"{JOIN} WHERE p.id < {max_id}"
    expected = connection.execute(sql.format("key", "key")).fetchall()
    assert connection.execute(sql.format(*keys)).fetchall() == expected


@each_key_pair
def test_shared_pass_joins_and_groups_all_scales(cluster, keys):
    templates = [f"{JOIN} WHERE e.id % 7 <> {index} GROUP BY e.{{0}} % 10" for index in range(3)]

    def fetch_shared_rows(template):
        with cluster.connect(options="-cforce_group_size=3") as connection:
            return connection.execute(template.format(*keys)).fetchall()

    with ThreadPoolExecutor(3) as executor:
        results = list(executor.map(fetch_shared_rows, templates))
    for template, rows in zip(templates, results, strict=True):
        assert_same_rows(rows, cluster.fetch_rows(template.format("key", "key")))
        sql = f"SELECT shared_with_count FROM system.queries WHERE sql = '{template.format(*keys)}'"
        assert cluster.fetch_value(sql) == 2


def test_partition_is_pruned_by_value_and_not_by_scale(cluster):
    for rate in ["1.50", "1.5", "2"]:
        cluster.execute(f"COPY (SELECT 1 AS id) TO 'rates/rate={rate}/part.parquet'")
    location = cluster.state_directory / "store/exports/rates"
    cluster.execute(f"CREATE EXTERNAL TABLE rates (id integer, rate numeric) LOCATION '{location}'")
    sql = "SELECT rate::text FROM rates WHERE rate = 1.500 OR id = 0"
    assert sorted(cluster.fetch_rows(sql)) == [("1.5",), ("1.50",)]


LONG_TERM = "CASE WHEN id % 2 = 0 THEN 1e1900 ELSE 1e-1900 END"
"""Its values take 12 bytes, their sums 1,700, and their text 1,900."""


@pytest.mark.parametrize(
    ("call", "call_count", "clause", "row_count"),
    [
        ("sum({})", 1, "id < 40000 GROUP BY id / 2", 20_000),
        ("sum({})", 30, "id < 2000 GROUP BY id / 2", 1000),
        ("sum({}) OVER (ORDER BY id ROWS 2 PRECEDING)", 1, "id < 10000", 10_000),
        ("sum({}) OVER (PARTITION BY id / 9)", 30, "id < 1000", 1000),
        ("{}", 3, "id < 20000", 20_000),
    ],
)
def test_long_values_stay_within_their_reservations(cluster, call, call_count, clause, row_count):
    terms = (f"{call.format(f'{index + 1} * {LONG_TERM}')} AS x{index}" for index in range(call_count))
    cluster.execute("DROP TABLE IF EXISTS long_values")
    cluster.execute(f"CREATE TABLE long_values AS SELECT {', '.join(terms)} FROM events WHERE {clause}")
    assert cluster.fetch_value("SELECT count(*) FROM long_values WHERE x0 > 0") == row_count
