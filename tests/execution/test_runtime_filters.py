"""What run-time filters keep scans from reading and emitting, and that they never change an answer."""

import random
import re
from datetime import datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_same_rows, connect_duckdb
from harness.workload import draw_query

ROW_COUNT, DAY_COUNT = 200_000, 50
DAY_ROW_COUNT = ROW_COUNT // DAY_COUNT


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("data"), random.Random(0)
    times = [datetime(2026, 1, 1) + timedelta(days=index / DAY_ROW_COUNT) for index in range(ROW_COUNT)]
    keys = [None if rng.random() < 0.05 else rng.randrange(-20_000, 20_000) for _ in times]
    events = pa.table(
        {
            "id": range(ROW_COUNT),
            "time": times,
            "day": [time.date() for time in times],
            "key": pa.array(keys, pa.int32()),
            "label": [None if key is None else f"label/{key}" * (1 + key % 9) for key in keys],
            "region": [f"region {index // 50_000}" for index in range(ROW_COUNT)],
        }
    )
    pq.write_table(events, directory / "events.parquet", row_group_size=DAY_ROW_COUNT)
    pq.write_table(events, directory / "paged.parquet", data_page_size=8 << 10, use_dictionary=False)
    pq.write_to_dataset(
        events, directory / "daily", partition_cols=["region", "day"], min_rows_per_group=ROW_COUNT
    )
    return directory


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with Cluster(ClusterConfig(data, worker_count=3), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def reference(data):
    return connect_duckdb(data).execute("CREATE OR REPLACE VIEW daily AS FROM events")


def list_scanned_row_counts(connection, sql, table):
    lines = [line for (line,) in connection.execute(f"EXPLAIN ANALYZE {sql}") if f"Scan {table} " in line]
    return [int(re.search(r"\(rows: (\d+)", line)[1]) for line in lines]


@pytest.mark.parametrize("distribution", ["off", "hash", "broadcast"])
@pytest.mark.parametrize(
    ("table", "predicate", "max_day_count"),
    [
        ("daily", "day = (SELECT max(day) FROM events)", 1),
        ("daily", "day + 1 IN (SELECT day FROM events WHERE id IN (9000, 190000))", 2),
        ("daily", "region = (SELECT region FROM events WHERE id = 5)", 13),
        ("events", "time > (SELECT max(time) FROM daily) - interval '36 hours'", 2),
        ("events", "time::date IN (SELECT day FROM daily WHERE id IN (9000, 190000))", 2),
        ("events", "id < ANY (SELECT id FROM daily WHERE id BETWEEN 1000 AND 3000)", 1),
        ("paged", "id >= (SELECT max(id) - 2000 FROM events)", 1),
    ],
)
def test_summary_skips_input(connection, reference, table, predicate, max_day_count, distribution):
    connection.execute(f"SET force_distribution = {distribution}; SET force_runtime_filters = always")
    sql = f"SELECT count(*), sum(key) FROM {table} WHERE {predicate}"
    assert 0 < sum(list_scanned_row_counts(connection, sql, table)) <= max_day_count * DAY_ROW_COUNT
    assert connection.execute(sql).fetchall() == reference.execute(sql).fetchall()


@pytest.mark.parametrize("distribution", ["hash", "broadcast"])
@pytest.mark.parametrize("probe", ["events", "(SELECT key, label, count(*) FROM events GROUP BY 1, 2) AS t"])
@pytest.mark.parametrize("keys", ["key", "label", "key, label"])
def test_bloom_filter_drops_nearly_all_unmatched_rows(connection, keys, probe, distribution):
    connection.execute(f"SET force_distribution = {distribution}; SET force_runtime_filters = always")
    sql = f"SELECT count(*) FROM {probe} JOIN paged USING ({keys}) WHERE paged.id < 2000"
    [matched_count] = connection.execute(
        "SELECT count(*) FROM events WHERE label IN (SELECT label FROM paged WHERE id < 2000)"
    ).fetchone()
    [row_count] = list_scanned_row_counts(connection, sql, "events")
    # The build rows' NULL key is in the filter too.
    assert matched_count <= row_count < matched_count + ROW_COUNT * 0.06


@pytest.mark.parametrize(
    ("sql", "expected_count"),
    [
        ("SELECT max(day + 1), count(DISTINCT region) > 0 FROM (SELECT DISTINCT day, region FROM daily)", 52),
        ("SELECT max(day) FROM daily WHERE region > 'region 1'", 26),
        ("SELECT max(day), count(*) FROM daily", ROW_COUNT),
        ("SELECT max(day) FROM daily WHERE id % 2 = 1", ROW_COUNT // 2),
        ("SELECT max(random()) > 0.999 FROM daily", ROW_COUNT),
    ],
)
def test_partition_is_one_row_where_duplicates_are_ignored(connection, reference, sql, expected_count):
    assert list_scanned_row_counts(connection, sql, "daily") == [expected_count]
    assert connection.execute(sql).fetchall() == reference.execute(sql).fetchall()


def test_planner_filters_only_where_that_pays(freight_cluster):
    def explain(name):
        return str(freight_cluster.fetch_rows(f"EXPLAIN {draw_query(name, random.Random(0)).sql}"))

    assert not re.search("Bloom|Summarize", explain("route_day"))
    assert "for [parcels.parcel_id]" in explain("top_customers")


@pytest.mark.parametrize(
    "predicate",
    [
        "NOT EXISTS (SELECT 1 FROM scan_events e WHERE e.parcel_id = p.parcel_id)",
        "weight_grams > (SELECT avg(dwell_seconds) FROM scan_events e WHERE e.parcel_id = p.parcel_id)",
    ],
)
def test_few_outer_rows_filter_a_subquery(freight_cluster, predicate):
    sql = f"SELECT count(*) FROM parcels p WHERE route_id = 2000 AND {predicate}"
    with freight_cluster.connect() as connection:
        assert sum(list_scanned_row_counts(connection, sql, "scan_events")) < 60_000


def draw_relation(rng, depth):
    """Return a query with the columns id, key and day, and at most a few rows for each id."""
    if depth == 0:
        start = rng.choice([0, rng.randrange(ROW_COUNT)])
        predicate = rng.choice(
            [
                f"id BETWEEN {start} AND {start + rng.choice([0, 50, 5000, 50_000])}",
                f"id % {rng.choice([7, 300, 9000])} = 0",
                "id % 4 = 0",
            ]
        )
        return f"SELECT id, key, day FROM {rng.choice(['events', 'daily', 'paged'])} WHERE {predicate}"
    left, right = (f"({draw_relation(rng, rng.choice([0, depth - 1]))})" for _ in range(2))
    key = rng.choice(["a.id = b.id", "a.key = b.key", "a.key = b.id", "a.id + 7 = b.id", "a.id = b.key"])
    residual = rng.choice(
        ["true", "a.day = b.day", "a.id <= b.id", "a.day > b.day - 2", "a.key IS NOT DISTINCT FROM b.key"]
    )
    columns = ", ".join(f"{rng.choice('ab')}.{name}" for name in ("id", "key", "day"))
    kind = rng.choice(["INNER", "INNER", "LEFT", "RIGHT", "FULL"])
    source = rng.choice(
        [
            *[f"SELECT {columns} FROM {left} a {kind} JOIN {right} b ON {key} AND {residual}"] * 3,
            f"SELECT * FROM {left} a WHERE EXISTS (SELECT 1 FROM {right} b WHERE {key} AND {residual})",
            f"SELECT * FROM {left} a WHERE NOT EXISTS (SELECT 1 FROM {right} b WHERE {key} AND {residual})",
            f"SELECT * FROM {left} a WHERE id % 3 = 0 OR key NOT IN (SELECT id FROM {right} b)",
            f"{left} UNION ALL {right}",
        ]
    )
    return rng.choice(
        [
            *[source] * 4,
            f"SELECT min(id) AS id, key, max(day) AS day FROM ({source}) t GROUP BY key",
            f"SELECT id + count(*) OVER (PARTITION BY key) AS id, key, day FROM ({source}) t",
            f"SELECT * FROM ({source}) t ORDER BY id, key, day LIMIT 3000",
        ]
    )


@pytest.mark.parametrize("refusal_probability", [0, 0.1])
def test_random_joins_equal_duckdb(data, reference, refusal_probability, tmp_path):
    config = ClusterConfig(data, 3, worker_arguments=[f"--refusal-probability={refusal_probability}"])
    nonempty_count = 0
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("SET force_runtime_filters = always")
        for seed in range(100):
            rng = random.Random(f"{seed} {refusal_probability}")
            connection.execute(f"SET force_distribution = {rng.choice(['off', 'hash', 'broadcast'])}")
            connection.execute(f"SET force_routing = {rng.choice(['direct', 'relay'])}")
            sql = f"SELECT count(*), sum(id), sum(key), count(day) FROM ({draw_relation(rng, 3)}) t"
            expected = reference.execute(sql).fetchall()
            assert_same_rows(connection.execute(sql).fetchall(), expected)
            nonempty_count += expected[0][0] > 0
        cluster.wait_until_released()
    assert nonempty_count > 50
