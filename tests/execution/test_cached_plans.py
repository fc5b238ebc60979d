"""Each form of plan over the partition cache gives the reference's answer, hot and NULL keys included."""

import re
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.logs import list_retries
from harness.reference import assert_same_rows, connect_duckdb, use_postgres_dialect
from memory_fuzz.runner import AUDIT_ARGUMENT
from sharing_fuzz.comparison import compare_groups

EVENT_COUNT, PARCEL_COUNT, ROUTE_COUNT = 200_000, 70_000, 50
HOT_EVENT_KEY, HOT_PARCEL_KEY = 7, 11
SUMMARY = "SELECT count(*), count(e.id), sum(e.id), count(p.id), sum(p.id)"
LOOP = "For each range of buckets"

# Each has one loop, with this many cached inputs.
LOOPED_QUERIES = {
    **{
        f"{kind} join on {condition}": (f"{SUMMARY} FROM events e {kind} JOIN parcels p ON {condition}", 2)
        for kind in ["INNER", "LEFT", "RIGHT", "FULL"]
        for condition in [
            "e.key = p.key",
            "e.label = p.label AND e.id % 3 < p.id % 4",
            "e.low = p.low AND p.high = e.high",
            "e.amount = p.amount",
            "e.key = p.amount",
        ]
    },
    "matching NULLs": (f"{SUMMARY} FROM events e JOIN parcels p ON e.key IS NOT DISTINCT FROM p.key", 2),
    **{
        f"{outer} with {test}": (
            f"""SELECT count(*), sum(id) FROM {outer} o
                WHERE {test} (SELECT 1 FROM {inner} i WHERE i.key = o.key AND i.route <> o.route)""",
            2,
        )
        for outer, inner in [("events", "parcels"), ("parcels", "events")]
        for test in ["EXISTS", "NOT EXISTS", "id % 2 = 0 OR EXISTS"]
    },
    "grouping": ("SELECT key, count(*), sum(id) FROM events GROUP BY key", 1),
    "grouping by more than the key": ("SELECT route, key, count(*), min(label) FROM events GROUP BY 1, 2", 1),
    "distinct": ("SELECT DISTINCT key FROM events", 1),
    "distinct count": ("SELECT route % 9, count(DISTINCT key) FROM events GROUP BY 1", 1),
    "window": ("SELECT id, row_number() OVER (PARTITION BY key ORDER BY id) FROM events", 1),
    "join, then grouping": (
        "SELECT p.key, count(e.id) FROM parcels p LEFT JOIN events e ON e.key = p.key GROUP BY 1",
        2,
    ),
    "grouping of a NULL-extended key": (
        "SELECT p.key, count(*) FROM events e LEFT JOIN parcels p ON e.key = p.key GROUP BY 1",
        2,
    ),
    "self-join with a grouping": (
        f"""{SUMMARY} FROM events e JOIN parcels p ON e.key = p.key
            JOIN (SELECT key, max(id) AS id FROM events GROUP BY key) m ON m.key = e.key AND m.id > e.id""",
        3,
    ),
    "dimension": (
        """SELECT r.region, count(*), sum(e.id) FROM events e
           LEFT JOIN (parcels p JOIN routes r ON p.route = r.route) ON e.key = p.key GROUP BY 1""",
        2,
    ),
    "union": (
        "SELECT key, count(*) FROM (SELECT key FROM events UNION ALL SELECT key FROM parcels) u GROUP BY 1",
        2,
    ),
    "guarded filter": (
        f"{SUMMARY} FROM events e JOIN parcels p ON e.key = p.key WHERE e.route <> 0 AND 100 / e.route > 3",
        2,
    ),
}
# Only `events` is local in the key.
COMPUTED_PARCELS = "(SELECT id, key + 0 AS key FROM parcels) p"
OTHER_QUERIES = {
    **{
        f"{kind} join with one cached input": (
            f"{SUMMARY} FROM events e {kind} JOIN {COMPUTED_PARCELS} ON e.key = p.key"
        )
        for kind in ["INNER", "LEFT", "RIGHT", "FULL"]
    },
    "anti join with one cached input": f"""SELECT count(*), sum(id) FROM {COMPUTED_PARCELS}
        WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.key = p.key)""",
    **{
        f"NOT IN, {condition}": f"""SELECT key NOT IN (SELECT key FROM events WHERE {condition}), count(*)
            FROM parcels GROUP BY 1"""
        for condition in ["route > 1", "key IS NOT NULL", "id * id = 2"]
    },
}


def build_table(keys, is_null, key_type, scale, rng):
    def convert_keys(convert, data_type):
        values = [None if null else convert(key) for key, null in zip(keys.tolist(), is_null, strict=True)]
        return pa.array(values, data_type)

    return {
        "key": convert_keys(int, key_type),
        "id": np.arange(len(keys)),
        "label": convert_keys("a label of over 12 bytes: {}".format, pa.string()),
        "amount": convert_keys(Decimal, pa.decimal128(12, scale)),
        "high": convert_keys(lambda key: key // 300, pa.int32()),
        "low": keys % 300,
        "route": rng.integers(0, ROUTE_COUNT, len(keys)),
    }


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("tables"), np.random.default_rng(0)
    keys = np.where(rng.random(EVENT_COUNT) < 0.3, HOT_EVENT_KEY, rng.integers(0, 90_000, EVENT_COUNT))
    keys[:3] = HOT_PARCEL_KEY
    events = build_table(keys, rng.random(EVENT_COUNT) < 0.2, pa.int64(), 1, rng)
    ids = np.arange(PARCEL_COUNT)
    parcels = build_table(np.where(ids % 5 == 0, HOT_PARCEL_KEY, ids), ids < 2, pa.int32(), 3, rng)
    routes = {"route": range(ROUTE_COUNT - 1), "region": [index % 7 for index in range(ROUTE_COUNT - 1)]}
    # The columns of the composite key are in opposite orders.
    for name, columns in [
        ("events", events),
        ("parcels", dict(reversed(parcels.items()))),
        ("routes", routes),
    ]:
        pq.write_table(pa.table(columns), directory / f"{name}.parquet")
    return directory


@pytest.fixture(scope="module")
def cluster(tables, tmp_path_factory):
    with Cluster(ClusterConfig(data=tables, worker_count=4), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        assert list_retries(cluster) == []
        cluster.check_memory_cap()


def run_cached_query(cluster, tables, sql, distribution, options=""):
    """Check the answer of `sql`, and return its analyzed plan."""
    options += f" -cpartition_cache=force -cforce_distribution={distribution}"
    expected = use_postgres_dialect(connect_duckdb(tables)).execute(sql).fetchall()
    with cluster.connect(options=options) as connection:
        assert_same_rows(connection.execute(sql).fetchall(), expected)
        return "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {sql}"))


@pytest.mark.parametrize("name", LOOPED_QUERIES)
def test_operators_on_one_key_run_in_one_loop(cluster, tables, name):
    sql, input_count = LOOPED_QUERIES[name]
    plan = run_cached_query(cluster, tables, sql, "off")
    assert plan.count(LOOP) == 1, plan
    assert (plan.count("Read cached"), plan.count("Read cached hot")) == (2 * input_count, input_count), plan
    assert "Read cached" in run_cached_query(cluster, tables, sql, "hash")


@pytest.mark.parametrize("distribution", ["hash", "broadcast"])
@pytest.mark.parametrize("name", OTHER_QUERIES)
def test_cached_input_meets_exchanged_rows(cluster, tables, name, distribution):
    plan = run_cached_query(cluster, tables, OTHER_QUERIES[name], distribution)
    assert "Read cached hot keys of events" in plan, plan


@pytest.mark.parametrize(
    "sql",
    [
        f"{SUMMARY} FROM events e JOIN parcels p ON e.key = p.id",
        f"{SUMMARY} FROM events e LEFT JOIN parcels p ON e.key = p.id",
        "SELECT max(row_count) FROM (SELECT count(*) AS row_count FROM events GROUP BY key) g",
        "SELECT count(*) FROM parcels p WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.key = p.id)",
    ],
)
def test_rows_of_hot_keys_are_not_exchanged(cluster, tables, sql):
    plan = run_cached_query(cluster, tables, sql, "off")
    [hot_row_count] = re.findall(r"Read cached hot keys of events.*\(rows: (\d+)", plan)
    assert int(hot_row_count) > EVENT_COUNT / 5
    assert sum(map(int, re.findall(r"Receive.*\(rows: (\d+)", plan))) < 100, plan


def test_bloom_filter_from_outside_a_loop_reduces_its_input(cluster, tables):
    sql = """SELECT count(*) FROM (SELECT route FROM events GROUP BY key, route UNION ALL SELECT 1) g
        JOIN routes r ON g.route = r.route WHERE r.region = 1"""
    plan = run_cached_query(cluster, tables, sql, "off", "-cforce_runtime_filters=always")
    [row_count] = re.findall(r"Read cached events.*\(rows: (\d+)", plan)
    assert LOOP in plan and int(row_count) < EVENT_COUNT / 5, plan


def test_random_shared_passes_are_exact(tmp_path):
    report = compare_groups(tmp_path, range(30), 4, 0.3, ["force"])
    assert report.differences == []
    assert report.shared_counts["cached join"] > 0


def test_only_queries_that_gain_read_a_full_cache(generate_freight, tmp_path):
    join = "SELECT p.route_id, max(e.dwell_seconds) FROM scan_events e JOIN parcels p USING (parcel_id)"
    config = ClusterConfig(data=generate_freight(0.004), worker_count=4, thread_count=1)
    with (
        Cluster(config, tmp_path) as cluster,
        cluster.connect(options="-cpartition_cache=force") as connection,
    ):
        connection.execute(f"{join} GROUP BY 1")
        connection.execute("SET partition_cache = on")
        for condition, is_cached in [
            ("route_id <> 7", True),
            ("route_id = 3999", False),
            ("parcel_id = 7", False),
        ]:
            plan = connection.execute(f"EXPLAIN ANALYZE {join} WHERE {condition} GROUP BY 1").fetchall()
            assert (LOOP in str(plan)) == is_cached, plan


@pytest.mark.parametrize(
    "template", ["max(parcel_id + {0}) a{0}", "sum(parcel_id + {0}) OVER (PARTITION BY parcel_id) a{0}"]
)
def test_empty_operators_of_every_lane_are_reserved(freight, tmp_path, template):
    inner, outer = (", ".join(map(term.format, range(200))) for term in (template, "max(a{})"))
    grouping = "" if "OVER" in template else "GROUP BY parcel_id"
    sql = f"SELECT {outer} FROM (SELECT {inner} FROM scan_events WHERE depot_id = 300 {grouping}) t"
    with Cluster(
        ClusterConfig(freight, 1, 32, 2_000_000_000, worker_arguments=[AUDIT_ARGUMENT]), tmp_path
    ) as cluster:
        assert LOOP in run_cached_query(cluster, freight, sql, "off")
        assert list_retries(cluster) == []
