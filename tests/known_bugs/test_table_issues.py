"""Parquet, Delta and Iceberg tables that give wrong rows or false errors."""

import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate
from pyiceberg.catalog.sql import SqlCatalog

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog

pytestmark = deterministic_issue


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tables")
    config = ClusterConfig(
        worker_count=1,
        coordinator_arguments=[f"--external-location={directory}"],
        environment={"PLIMSOLL_ALLOW_ICEBERG_VERSION_GUESS": "true"},
    )
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        cluster.table_root = directory
        yield cluster


@pytest.fixture
def location(cluster, tmp_path):
    (directory := cluster.table_root / tmp_path.name).mkdir()
    return directory


@pytest.fixture
def query_table(connection, location):
    """A function that runs `sql` on the table `t` at `location`, and returns its rows or SQLSTATE."""

    def query(sql="SELECT id FROM t ORDER BY 1", columns=""):
        definition = f"CREATE OR REPLACE EXTERNAL TABLE t {columns} LOCATION '{location}'"
        return fetch_rows_or_sqlstate(connection, definition) or fetch_rows_or_sqlstate(connection, sql)

    return query


@pytest.fixture
def iceberg_table(location, tmp_path):
    """It has the row 1."""
    catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog.db")
    catalog.create_namespace("test")
    table = catalog.create_table("test.t", pa.schema({"id": pa.int64()}), location=f"file://{location}")
    table.append(pa.table({"id": [1]}))
    return table


def check_rows_or_refusal(outcome, expected):
    if not isinstance(outcome, str):
        check_equal(outcome, expected)


def test_truncated_delta_commit_is_noticed(location, query_table):
    write_deltalake(location, pa.table({"id": [1, 2], "key": ["a", "b"]}), partition_by="key")
    [path] = location.glob("_delta_log/*.json")
    # Only the first line, which not every writer has, counts the actions.
    path.write_text("".join(path.read_text().splitlines(keepends=True)[1:-1]))
    check_rows_or_refusal(query_table(), [(1,), (2,)])


def test_moved_iceberg_metadata_is_followed_out_of_the_table(iceberg_table, location, query_table):
    paths = set(location.glob("metadata/*"))
    with iceberg_table.transaction() as transaction:
        transaction.set_properties({"write.metadata.path": f"file://{location}_moved"})
    # The commit that sets the property is already in the new directory.
    assert set(location.glob("metadata/*")) == paths
    iceberg_table.append(pa.table({"id": [2]}))
    check_rows_or_refusal(query_table(), [(1,), (2,)])


def test_files_of_a_failed_first_write_of_spark_are_not_read(location, query_table):
    # On S3, the log's empty directory may have no object, and Spark writes such files without Delta too.
    pq.write_table(pa.table({"id": [1]}), location / f"part-00000-{uuid.UUID(int=1)}-c000.snappy.parquet")
    check_rows_or_refusal(query_table(), [])


def test_delta_bounds_that_contradict_their_unsampled_file_lose_no_row(location, query_table):
    log = DeltaLog(location)
    log.commit_schema({"id": "long"})
    statistics = {"numRecords": 2, "minValues": {"id": 2}, "maxValues": {"id": 2}}
    rows = [[1, 2] if index == 1 else [2, 2] for index in range(100)]
    log.commit_actions(
        *(log.write_file(f"{index:03}", {"id": ids}, stats=statistics) for index, ids in enumerate(rows))
    )
    check_rows_or_refusal(query_table("SELECT id FROM t WHERE id = 1"), [(1,)])


def test_unread_file_with_an_unusual_name_is_not_skipped_while_it_is_empty(location, query_table):
    for index, name in enumerate(["east.parquet", "west"], 1):
        pq.write_table(pa.table({"id": [index]}), location / name)
    # A writer that overwrites the file begins by truncating it.
    (location / "west").write_bytes(b"")
    check_rows_or_refusal(query_table(), [(1,), (2,)])


def test_type_of_a_null_sample_fails_no_literal(location, query_table):
    for day in range(100):
        # pandas stores a column of NaN so.
        notes = pa.array(["fragile"]) if day == 37 else pa.nulls(1, pa.float64())
        pq.write_to_dataset(pa.table({"day": [day], "note": notes}), location, partition_cols=["day"])
    check_equal(query_table("SELECT day FROM t WHERE note = 'fragile'"), [(37,)])


def test_stored_table_hides_no_later_export(location, tmp_path):
    config = ClusterConfig(location, 1, coordinator_arguments=[f"--export-location={location}"])
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT 1 AS id")
        connection.execute("COPY (SELECT 2 AS id) TO 't.parquet'")
        check_rows_or_refusal(fetch_rows_or_sqlstate(connection, "TABLE t"), [(2,)])
