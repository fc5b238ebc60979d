"""Queries that run in waves give exact answers, and keep their finished work through faults."""

import glob
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.reference import assert_same_rows, connect_duckdb, use_postgres_dialect

EVENT_COUNT, PARCEL_COUNT, HOT_KEY = 900_000, 300_000, 7
SUMMARY = "SELECT count(*), count(e.id), sum(e.id), count(p.id), sum(p.id) FROM events e"
FILTER = "SELECT count(*), sum(id) FROM events e WHERE"
THREE_JOINS = """FROM events e JOIN parcels p ON e.key = p.id JOIN parcels q ON p.key = q.id
    LEFT JOIN events f ON f.id = q.key + e.bucket"""
QUERIES = {
    "inner join": f"{SUMMARY} JOIN parcels p ON e.key = p.key",
    "full join": f"{SUMMARY} FULL JOIN parcels p ON e.key = p.key",
    "right join": f"{SUMMARY} RIGHT JOIN parcels p ON e.key = p.id",
    "selective join": f"{SUMMARY} JOIN parcels p ON e.id = p.key WHERE p.id BETWEEN 150000 AND 250000",
    "empty build": f"{SUMMARY} JOIN parcels p ON e.key = p.key WHERE p.id % 2 = 3",
    "three joins": f"SELECT q.bucket, count(*), sum(f.id), min(p.label) {THREE_JOINS} GROUP BY 1",
    "anti join": f"{FILTER} NOT EXISTS (SELECT 1 FROM parcels p WHERE p.key = e.key)",
    "NOT IN": f"{FILTER} key NOT IN (SELECT key FROM parcels WHERE id > 0)",
    "right semi join": "SELECT count(*), sum(id) FROM parcels WHERE key IN (SELECT key FROM events)",
    "distinct aggregation": "SELECT bucket, count(DISTINCT key) FROM events GROUP BY bucket",
    "union": "SELECT count(*), sum(key) FROM (SELECT key FROM events UNION SELECT id FROM parcels) u",
    "shared subquery": """WITH g AS MATERIALIZED (SELECT key, count(*) AS n FROM events GROUP BY key)
        SELECT count(*), sum(a.n * b.n) FROM g a JOIN g b ON a.key = b.n""",
    "window": """SELECT n % 10, count(*) FROM (
        SELECT row_number() OVER (PARTITION BY key ORDER BY id) AS n FROM events) w GROUP BY 1""",
    "sort": "SELECT id FROM events WHERE id % 40 = 0 ORDER BY key DESC, id",
}
# Each assigns other keys to its rows in each run. Mixing two runs would repeat some ids and lose others.
UNREPEATABLE_KEYS = {
    "random": "(random() * 299998)::bigint",
    "ties": "row_number() OVER (PARTITION BY bucket)",
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("tables"), np.random.default_rng(0)
    keys = np.where(rng.random(EVENT_COUNT) < 0.2, HOT_KEY, rng.integers(0, PARCEL_COUNT, EVENT_COUNT))
    event_keys = pa.array(keys, mask=rng.random(EVENT_COUNT) < 0.05)
    parcel_keys = pa.array([None, *(index // 2 for index in range(1, PARCEL_COUNT))])
    for name, key_column in [("events", event_keys), ("parcels", parcel_keys)]:
        ids = np.arange(len(key_column))
        columns = {"id": ids, "key": key_column, "bucket": ids % 128, "label": (ids % 9973).astype(str)}
        pq.write_table(pa.table(columns), directory / f"{name}.parquet", row_group_size=50_000)
    return directory


@pytest.fixture(scope="module")
def cluster(tables, tmp_path_factory):
    config = ClusterConfig(data=tables, worker_count=4, thread_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.wait_until_released()
        cluster.check_memory_cap()


@pytest.fixture(scope="module")
def reference(tables):
    return use_postgres_dialect(connect_duckdb(tables))


def connect_in_waves(cluster, **settings):
    settings = {"recovery": "force", "partition_cache": "off", "force_distribution": "hash"} | settings
    return cluster.connect("waves", options=" ".join(f"-c{name}={value}" for name, value in settings.items()))


def fetch_last_record(cluster, columns):
    sql = f"SELECT {columns} FROM system.queries WHERE user_name = 'waves' ORDER BY submitted_at DESC"
    return next(iter(cluster.fetch_rows(sql)), None)


def run_with_fault(cluster, connection, sql, progress, inject_fault):
    """Return the cursor, and the statement's attempts. The fault comes too late if it has ended by then."""
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.execute, sql)
        condition = f"state = 'running' AND progress >= {progress}"
        while not future.done() and fetch_last_record(cluster, condition) != (True,):
            time.sleep(0.002)
        inject_fault()
        return future.result(), fetch_last_record(cluster, "attempt_count")[0]


def iterate_killed_runs(cluster, connection, sql):
    """Yield the cursor of each run, until a kill has interrupted two of them."""
    rng, interrupted_count, max_progress = random.Random(0), 0, 0.95
    while interrupted_count < 2:
        victim = rng.choice([worker for worker in cluster.workers if worker.is_running()])
        progress = rng.uniform(max_progress / 2, max_progress)
        cursor, attempt_count = run_with_fault(cluster, connection, sql, progress, victim.kill)
        cluster.wait_for_workers([cluster.add_worker()])
        yield cursor
        interrupted_count += attempt_count > 1
        max_progress *= 0.9
        assert max_progress > 0.01, "no kill interrupts the statement"


@pytest.mark.parametrize("name", QUERIES)
def test_answer_is_exact(cluster, reference, name):
    expected_rows = reference.execute(QUERIES[name]).fetchall()
    for settings in [
        {"force_runtime_filters": "always"},
        {"force_runtime_filters": "always", "force_distribution": "broadcast"},
        {"force_routing": "relay", "force_planned_workers": 18},
        {"partition_cache": "force", "force_distribution": "off"},
    ]:
        with connect_in_waves(cluster, **settings) as connection:
            assert_same_rows(
                connection.execute(QUERIES[name]).fetchall(), expected_rows, ordered=name == "sort"
            )
    assert "without retained outputs" not in cluster.coordinators[0].read_log()


@pytest.mark.parametrize("cache_mode", ["off", "force"])
@pytest.mark.parametrize("name", ["inner join", "selective join", "three joins", "window", "sort"])
def test_answer_is_exact_after_a_kill(cluster, reference, name, cache_mode):
    expected_rows = reference.execute(QUERIES[name]).fetchall()
    with connect_in_waves(cluster, partition_cache=cache_mode, force_runtime_filters="always") as connection:
        for cursor in iterate_killed_runs(cluster, connection, QUERIES[name]):
            assert_same_rows(cursor.fetchall(), expected_rows, ordered=name == "sort")


@pytest.mark.parametrize("name", UNREPEATABLE_KEYS)
def test_unrepeatable_rows_come_from_one_run(cluster, name):
    sql = f"""SELECT count(*), sum(e.id), max(length(md5(md5(p.label || e.id))))
        FROM (SELECT id, {UNREPEATABLE_KEYS[name]} AS key FROM events) e JOIN parcels p ON e.key = p.id"""
    with connect_in_waves(cluster) as connection:
        for cursor in iterate_killed_runs(cluster, connection, sql):
            assert cursor.fetchall() == [(EVENT_COUNT, sum(range(EVENT_COUNT)), 32)]


def test_written_table_has_each_row_once_and_no_other_file(cluster, reference):
    rows = f"SELECT e.id, f.id AS other_id, md5(p.label) AS digest {THREE_JOINS}"
    summary = "SELECT count(*), sum(id), sum(other_id), max(digest) FROM"
    expected_rows = reference.execute(f"{summary} ({rows})").fetchall()
    with connect_in_waves(cluster) as connection:
        for statement, cleanup in [("CREATE TABLE t AS", "DROP TABLE t"), ("INSERT INTO t", "TRUNCATE t")]:
            for _ in iterate_killed_runs(cluster, connection, f"{statement} {rows}"):
                assert_same_rows(cluster.fetch_rows(f"{summary} t"), expected_rows)
                [query_id] = fetch_last_record(cluster, "query_id")
                # Unlike `Path.rglob`, this tolerates directories that are collected meanwhile.
                names = glob.glob(f"{cluster.state_directory}/**/*.parquet", recursive=True)
                paths = [Path(name) for name in names if query_id in name]
                paths = [path for path in paths if path.parent == max(paths).parent]
                assert sum(pq.read_metadata(path).num_rows for path in paths) == expected_rows[0][0]
                connection.execute(cleanup)
            connection.execute("CREATE TABLE IF NOT EXISTS t (id bigint, other_id bigint, digest text)")


def test_only_the_lost_splits_are_scanned_again(cluster):
    """The metrics cover all finished waves, while a restart of the whole query would reset them."""
    sql = """EXPLAIN ANALYZE SELECT max(md5(md5(md5(p.label || e.id))))
        FROM events e LEFT JOIN parcels p ON e.id / 3 = p.id"""
    with connect_in_waves(cluster) as connection:

        def count_repeated_rows():
            plans = [str(cursor.fetchall()) for cursor in iterate_killed_runs(cluster, connection, sql)]
            counts = [re.search(r"Scan events.*?\(rows: (\d+)", plan)[1] for plan in plans]
            return max(map(int, counts)) - EVENT_COUNT

        assert 0 < wait_until(count_repeated_rows, "a kill loses an output", 300) < EVENT_COUNT


def test_draining_worker_serves_its_outputs(cluster, reference):
    sql, victim = QUERIES["three joins"], next(worker for worker in cluster.workers if worker.is_running())
    with connect_in_waves(cluster) as connection:
        cursor, attempt_count = run_with_fault(cluster, connection, sql, 0.3, victim.stop)
        assert_same_rows(cursor.fetchall(), reference.execute(sql).fetchall())
    cluster.wait_for_workers([cluster.add_worker()])
    assert attempt_count == 1


def test_cancellation_deletes_the_outputs(cluster):
    sql = "SELECT max(md5(e.label || p.label)) FROM events e JOIN parcels p USING (bucket)"
    with connect_in_waves(cluster) as connection, ThreadPoolExecutor(1) as executor:
        cluster.wait_until_released()
        future = executor.submit(connection.execute, sql)
        spill_sql = "SELECT sum(spill_bytes) FROM system.workers WHERE state = 'active'"
        wait_until(lambda: cluster.fetch_value(spill_sql), "an output is retained")
        connection.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            future.result()
    cluster.wait_until_released()


def test_query_streams_if_its_outputs_exceed_the_spill_quota(tables, reference, tmp_path):
    sql = QUERIES["inner join"]
    config = ClusterConfig(data=tables, thread_count=1, worker_arguments=["--query-spill-quota=1MB"])
    with Cluster(config, tmp_path) as cluster, connect_in_waves(cluster) as connection:
        assert_same_rows(connection.execute(sql).fetchall(), reference.execute(sql).fetchall())
        assert "spill quota" in fetch_last_record(cluster, "retry_reason")[0]
        cluster.wait_until_released()
