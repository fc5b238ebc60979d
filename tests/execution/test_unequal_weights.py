"""Answers are exact while hash buckets and sort ranges are divided by unequal worker weights."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from faults.injection import repeat_action
from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.reference import assert_same_rows, connect_duckdb, use_postgres_dialect

EVENT_COUNT, PARCEL_COUNT, HOT_KEY = 60_000, 20_000, 7
# A plan for fewer than 16 workers has no branch for hot keys.
WEIGHTS = [0.375, *[1] * 8, 0.5, *[1] * 8]
# With the 50 ms of `repeat_action`, a slow worker's speed is 0.4. Under 0.6 lowers its weight, and under 0.3
# excludes it. Shorter pauses cost too little on contended cores, where a worker often waits anyway.
PAUSE_SECONDS, RUN_SECONDS = 0.3, 0.15
WEIGHT_TIMEOUT_SECONDS = 120
SPLIT_ROW_COUNT = 50_000
# Each worker joins its own splits with a broadcast table, so none waits for another. A page takes longer than
# a kernel time slice, so that a worker also counts as saturated while it waits for a core.
SATURATING_SQL = f"SELECT max({'md5(' * 16}(a.id + b.id)::text{')' * 16}) FROM numbers a, events b"
SUMMARY = "SELECT count(*), count(e.id), sum(e.id), count(p.id), sum(p.id) FROM events e"
FILTER = "SELECT count(*), sum(id) FROM events e WHERE"
GROUPS = "(SELECT key, max(id) AS id FROM parcels GROUP BY key)"
QUERIES = {
    "inner join": f"{SUMMARY} JOIN parcels p ON e.key = p.key",
    "left join": f"{SUMMARY} LEFT JOIN parcels p ON e.key = p.key AND e.id % 3 < p.id % 3",
    "right join": f"{SUMMARY} RIGHT JOIN parcels p ON e.key = p.key",
    "full join": f"{SUMMARY} FULL JOIN parcels p ON e.key = p.key",
    "matching NULLs": f"{SUMMARY} JOIN parcels p ON e.key IS NOT DISTINCT FROM p.key",
    "composite key": f"{SUMMARY} JOIN parcels p ON e.label = p.label AND e.id % 5 = p.id % 5",
    "join of groups": f"{SUMMARY} JOIN {GROUPS} p ON e.key = p.key",
    "three tables": f"{SUMMARY} JOIN parcels p ON e.key = p.key JOIN parcels q ON p.key = q.id",
    "semi join": f"{FILTER} key IN (SELECT key FROM parcels)",
    "anti join": f"{FILTER} NOT EXISTS (SELECT 1 FROM parcels p WHERE p.key = e.key)",
    "NOT IN": f"{FILTER} key NOT IN (SELECT key FROM parcels WHERE id > 0)",
    "NOT IN with a NULL": f"{FILTER} key NOT IN (SELECT key FROM parcels)",
    "mark join": f"{FILTER} id % 7 = 0 OR key IN (SELECT key FROM parcels)",
    "scalar subquery": f"{FILTER} id > (SELECT p.key FROM parcels p WHERE p.id = e.key)",
    "right semi join": "SELECT count(*), sum(id) FROM parcels WHERE key IN (SELECT key FROM events)",
    "right anti join": """SELECT count(*), sum(id) FROM parcels p
        WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.key = p.key)""",
    "aggregation": "SELECT key, count(*), sum(id), min(label) FROM events GROUP BY key",
    "distinct aggregation": "SELECT bucket, count(DISTINCT key) FROM events GROUP BY bucket",
    "join and aggregation": "SELECT key, count(*) FROM events JOIN parcels USING (key) GROUP BY key",
    "set difference": "SELECT key FROM events EXCEPT SELECT key FROM parcels",
    "window": "SELECT id, sum(id) OVER (PARTITION BY key ORDER BY id) FROM events",
    "global window": "SELECT id, rank() OVER (ORDER BY key) FROM parcels",
    "sort": "SELECT id FROM events ORDER BY key DESC, id",
    "sort by text": "SELECT id FROM parcels ORDER BY label, id OFFSET 100",
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("tables"), np.random.default_rng(0)
    keys = np.where(rng.random(EVENT_COUNT) < 0.3, HOT_KEY, rng.integers(0, PARCEL_COUNT, EVENT_COUNT))
    event_keys = pa.array(keys, mask=rng.random(EVENT_COUNT) < 0.1)
    parcel_keys = pa.array([None, *(index // 2 for index in range(1, PARCEL_COUNT))])
    for name, key_column in [("events", event_keys), ("parcels", parcel_keys)]:
        ids = np.arange(len(key_column))
        columns = {"id": ids, "key": key_column, "bucket": ids % 128, "label": (ids % 9973).astype(str)}
        pq.write_table(pa.table(columns), directory / f"{name}.parquet", row_group_size=len(ids) // 3)
    (directory / "numbers").mkdir()
    for index in range(6 * len(WEIGHTS)):
        pq.write_table(
            pa.table({"id": np.arange(SPLIT_ROW_COUNT) % 2}), directory / f"numbers/{index}.parquet"
        )
    return directory


def fetch_weights(cluster):
    return dict(cluster.fetch_rows("SELECT pid, weight FROM system.workers WHERE state = 'active'"))


@pytest.fixture(scope="module")
def cluster(tables, tmp_path_factory):
    config = ClusterConfig(data=tables, worker_count=0, thread_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        for weight in WEIGHTS:
            cluster.add_worker(f"--reported-speed={weight}")
        wait_until(lambda: sorted(fetch_weights(cluster).values()) == sorted(WEIGHTS), "the weights are set")
        yield cluster
        cluster.check_memory_cap()


@pytest.mark.parametrize("routing", ["direct", "relay"])
@pytest.mark.parametrize("name", QUERIES)
def test_answer_is_exact_with_unequal_weights(cluster, connection, tables, name, routing):
    expected_rows = use_postgres_dialect(connect_duckdb(tables)).execute(QUERIES[name]).fetchall()
    connection.execute(f"SET force_distribution = hash; SET force_routing = {routing}")
    assert sorted(fetch_weights(cluster).values()) == sorted(WEIGHTS)
    rows = connection.execute(QUERIES[name]).fetchall()
    assert sorted(fetch_weights(cluster).values()) == sorted(WEIGHTS)
    assert_same_rows(rows, expected_rows, ordered=name.startswith("sort"))


@pytest.mark.parametrize("worker_count", [1, 2, 5])
def test_answers_are_exact_on_fewer_workers_than_planned(tables, tmp_path, worker_count):
    """A retry whose planning is slow runs its previous plan in this way."""
    reference = use_postgres_dialect(connect_duckdb(tables))
    config = ClusterConfig(data=tables, worker_count=worker_count, thread_count=1)
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("SET force_planned_workers = 18; SET force_runtime_filters = always")
        for distribution, routing in [("hash", "direct"), ("hash", "relay"), ("broadcast", "relay")]:
            connection.execute(f"SET force_distribution = {distribution}; SET force_routing = {routing}")
            for name, sql in QUERIES.items():
                rows, expected_rows = connection.execute(sql).fetchall(), reference.execute(sql).fetchall()
                assert_same_rows(rows, expected_rows, ordered=name.startswith("sort"))
        # Only a plan for several workers has an exchange.
        assert "Receive" in str(connection.execute(f"EXPLAIN ANALYZE {QUERIES['aggregation']}").fetchall())
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1


def pause_worker(worker):
    worker.pause()
    time.sleep(PAUSE_SECONDS)
    worker.resume()
    time.sleep(RUN_SECONDS)


def test_throttled_worker_gets_a_lower_weight(tables, tmp_path):
    with Cluster(ClusterConfig(data=tables, worker_count=3, thread_count=1), tmp_path) as cluster:
        throttled_worker = cluster.workers[0]
        throttle = repeat_action(lambda: pause_worker(throttled_worker), None)
        with cluster.connect() as connection, ThreadPoolExecutor(1) as executor, closing(throttle):
            next(throttle)
            connection.execute("SET force_distribution = broadcast")
            load = executor.submit(connection.execute, SATURATING_SQL)

            def has_lower_weight():
                assert not load.done(), load.exception()
                return 0 < fetch_weights(cluster)[throttled_worker.pid] < 1

            try:
                wait_until(has_lower_weight, "the worker has a lower weight", WEIGHT_TIMEOUT_SECONDS)
            finally:
                wait_until(lambda: connection.cancel() or load.done(), "the saturating query is cancelled")
