"""Requests that take a coordinator past its `--memory-budget`. They may be refused, but only within it."""

import gzip
from pathlib import Path

import pyarrow as pa
import pytest
from known_issues import check_at_most, deterministic_issue, fetch_rows_or_sqlstate
from pyiceberg.catalog.sql import SqlCatalog

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_peak_rss_bytes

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
