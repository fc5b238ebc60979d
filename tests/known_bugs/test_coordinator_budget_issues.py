"""Requests that take a coordinator past its `--memory-budget`. They may be refused, but only within it."""

import gzip
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from adbc_driver_flightsql import dbapi as flight_sql
from known_issues import check_at_most, deterministic_issue, fetch_rows_or_sqlstate, intermittent_issue
from pyiceberg.catalog.sql import SqlCatalog

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog
from harness.process import read_peak_rss_bytes
from harness.session import run_in_background

BUDGET_MEBIBYTES = 640
# The margin is for the program and its buffers.
MAX_RSS_MEBIBYTES = BUDGET_MEBIBYTES + 256
PASSWORD = "admin-password"


@pytest.fixture
def tables(tmp_path):
    (directory := tmp_path / "tables").mkdir()
    return directory


@pytest.fixture
def cluster(tables, tmp_path):
    config = ClusterConfig(
        data=tables,
        worker_count=1,
        memory_cap_bytes=500_000_000,
        admin_password=PASSWORD,
        coordinator_arguments=[f"--memory-budget={BUDGET_MEBIBYTES}MiB"],
        environment={"PLIMSOLL_ALLOW_ICEBERG_VERSION_GUESS": "true"},
    )
    with Cluster(config, tmp_path / "state") as cluster:
        yield cluster


def check_peak_rss(cluster, cache_mebibytes=0):
    check_at_most(read_peak_rss_bytes(cluster.coordinators[0].pid) >> 20, MAX_RSS_MEBIBYTES + cache_mebibytes)


def run_flight_query(cluster, sql, parameters=None):
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with (
        flight_sql.connect(url, {"username": "admin", "password": PASSWORD}, autocommit=True) as connection,
        connection.cursor() as cursor,
        suppress(flight_sql.Error, OSError),
    ):
        cursor.execute(sql, parameters)
        cursor.fetch_arrow_table()


@deterministic_issue
def test_array_parameter_is_budgeted(cluster, connection):
    fetch_rows_or_sqlstate(connection, "SELECT count(*) FROM unnest(%s::integer[])", [list(range(200_000))])
    check_peak_rss(cluster)


@deterministic_issue
def test_flight_list_parameter_is_budgeted(cluster):
    elements = pa.DictionaryArray.from_arrays(pa.array([0] * 5000, pa.int8()), ["x" * 100_000])
    parameters = pa.record_batch([pa.ListArray.from_arrays([0, len(elements)], elements)], ["list"])
    run_flight_query(cluster, "SELECT 'a' = ANY($1)", parameters)
    check_peak_rss(cluster)


# The peak of a result's encoding depends on the sizes of its batches.
@intermittent_issue
def test_nested_result_is_budgeted_as_arrow(cluster, tables):
    ids = np.arange(400_000)
    pq.write_table(pa.table({"id": ids, "route": ids % 10}), tables / "events.parquet")
    details = {f"f{index}": index for index in range(400)}
    pq.write_table(pa.table({"id": [1], "details": [details]}), tables / "claims.parquet")
    run_flight_query(
        cluster, "SELECT route, array_agg(details) FROM events LEFT JOIN claims USING (id) GROUP BY route"
    )
    check_peak_rss(cluster)


@intermittent_issue
def test_nested_result_is_budgeted_as_text(cluster, connection, tables):
    pq.write_table(pa.table({"note": ['5" pipe'] * 250}), tables / "events.parquet")
    # Each level doubles the quotes, so a row has 3 MB of text.
    fetch_rows_or_sqlstate(connection, f"SELECT {'ROW(' * 20}note{')' * 20} FROM events")
    check_peak_rss(cluster)


@intermittent_issue
def test_queued_splits_are_budgeted(cluster, connection, tables):
    log, row_count = DeltaLog(tables / "events"), 4_000_000
    log.commit_schema({"route": "long"})
    action = log.write_file("0.parquet", {"route": np.arange(row_count) // 1000 % 500}, 500_000)
    positions = np.flatnonzero(np.random.default_rng(1).random(row_count) < 0.07).tolist()
    vector = log.delete_rows(action, positions)["add"]["deletionVector"]
    names = [f"{index}.parquet" for index in range(1, 600)]
    for name in names:
        (log.directory / name).hardlink_to(log.directory / "0.parquet")
    log.commit_actions(*(log.describe_file(name, deletionVector=vector) for name in names))
    totals = ", ".join(f"(SELECT sum(route) FROM events WHERE route <> {key}) t{key}" for key in range(12))
    with run_in_background(connection, f"SELECT * FROM {totals}"):
        for _ in range(300):
            time.sleep(0.1)
            # The caches of footers, samples and deleted positions are outside the budget.
            check_peak_rss(cluster, cache_mebibytes=256 + 32 + 256)


@deterministic_issue
def test_gzipped_iceberg_metadata_is_budgeted(cluster, connection, tables, tmp_path):
    catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog.db")
    catalog.create_namespace("test")
    table = catalog.create_table(
        "test.items", pa.schema({"id": pa.int64()}), location=f"file://{tables}/items"
    )
    path = Path(table.metadata_location.removeprefix("file://"))
    padding = b'{"padding":[' + b'{"":0},' * 1_800_000 + b"0],"
    path.write_bytes(gzip.compress(padding + path.read_bytes()[1:]))
    fetch_rows_or_sqlstate(connection, "TABLE items")
    check_peak_rss(cluster)
