"""Queries for which a worker uses memory, disk space or CPU time that it should not."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import (
    check_equal,
    check_within,
    deterministic_issue,
    fetch_rows_or_sqlstate,
    intermittent_issue,
)

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds, wait_until
from harness.session import run_in_background


@pytest.fixture
def tables(tmp_path):
    (directory := tmp_path / "tables").mkdir()
    return directory


@pytest.fixture
def cluster(tables, tmp_path):
    config = ClusterConfig(data=tables, worker_count=1, worker_arguments=["--spill-quota=100MB"])
    with Cluster(config, tmp_path / "state") as cluster:
        yield cluster


@intermittent_issue
def test_stored_numeric_arrays_abort_no_worker(cluster, connection, tables):
    ids = np.arange(1_500_000)
    pq.write_table(pa.table({"route": ids // 5000, "weight": ids % 100}), tables / "events.parquet")
    sql = (
        "CREATE TABLE weights AS SELECT route, array_agg(round(weight::numeric, 100)) FROM events GROUP BY 1"
    )
    [worker] = cluster.workers
    with run_in_background(connection, sql) as (_, future):
        wait_until(lambda: future.done() or not worker.is_running(), "the statement or the worker ends", 200)
        check_equal(worker.popen.poll(), None)


@deterministic_issue
def test_jsonb_key_removal_is_cancellable(cluster, connection, tables):
    document = json.dumps({f"k{index}": 0 for index in range(150_000)})
    keys = [f"z{index}" for index in range(500_000)]
    pq.write_table(pa.table({"document": [document], "keys": [keys]}), tables / "settings.parquet")
    [worker] = cluster.workers
    with run_in_background(connection, "SELECT length((document::jsonb - keys)::text) FROM settings") as run:
        wait_until(lambda: run[1].done() or read_cpu_seconds(worker.pid) > 4, "the worker removes keys", 120)
    sql = "SELECT reserved_bytes = 0 FROM system.workers"
    check_within(lambda: cluster.fetch_value(sql), "the reservations are released", 30)


@deterministic_issue
def test_deferred_rows_spill_no_copies_of_a_shared_value(connection):
    connection.execute(
        """CREATE TABLE parcels AS SELECT a * 300 + b AS id FROM generate_series(0, 399) a, generate_series(0, 299) b;
        CREATE TABLE manifests AS SELECT id % 4 AS key, string_agg('key' || id, ',') AS body FROM parcels GROUP BY 1"""
    )
    sql = """SELECT count(*), max(CASE WHEN id < 4 THEN length(body || body || body) END)
        FROM manifests JOIN parcels ON id % 4 = key"""
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(120_000, 816_666)])
