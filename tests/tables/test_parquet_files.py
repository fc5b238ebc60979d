"""Files from other writers give DuckDB's answers at a 200 MB cap, in a directory and on S3."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import polars as pl
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.minio import BUCKET
from harness.process import wait_until
from harness.proxy import add_worker_with_s3_proxy
from harness.reference import assert_matches_duckdb, connect_duckdb

MIXED_ROWS = """
    SELECT id, (id % 100)::TINYINT AS small, nullif(hash(id) % 1000, 7)::INTEGER AS code, id % 3 = 0 AS flag,
           (id / 7)::DECIMAL(12, 2) AS price, (-id * 1e9)::DECIMAL(30, 4) AS total, id / 4 AS ratio,
           TIMESTAMP '2026-01-01' + to_seconds(id) AS moment, DATE '1969-12-01' + (id % 999)::INTEGER AS day,
           md5(id::TEXT) AS digest, CASE WHEN id % 5 > 0 THEN 'kind é ' || id % 40 END AS kind
    FROM range(150000) AS rows(id)
"""
PYARROW_OPTIONS = {
    "pyarrow_default": {},
    "pyarrow_zstd_v2": {"compression": "zstd", "data_page_version": "2.0", "write_page_index": True},
    "pyarrow_gzip_plain": {"compression": "gzip", "use_dictionary": False, "write_statistics": False},
    "pyarrow_like_spark": {"flavor": "spark", "store_decimal_as_integer": True, "write_page_checksum": True},
}
DUCKDB_OPTIONS = {
    "duckdb_default": "FORMAT parquet",
    "duckdb_v2": "FORMAT parquet, PARQUET_VERSION v2, COMPRESSION lz4_raw",
}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    connection = duckdb.connect(config={"threads": 2})
    rows = pa.table(connection.sql(MIXED_ROWS))
    for name, options in PYARROW_OPTIONS.items():
        pq.write_table(rows, directory / f"{name}.parquet", **options)
    for name, options in DUCKDB_OPTIONS.items():
        connection.execute(f"COPY ({MIXED_ROWS}) TO '{directory}/{name}.parquet' ({options})")
    pl.from_arrow(rows).write_parquet(directory / "polars_default.parquet")
    # DuckDB's default settings put each 100 MB of these strings in one page.
    long_notes = "SELECT id, repeat(md5(id::TEXT), 30) AS note FROM range(130000) AS rows(id)"
    connection.execute(f"COPY ({long_notes}) TO '{directory}/long_notes.parquet'")
    pq.write_to_dataset(rows.slice(0, 40), directory / "partitioned", partition_cols=["kind", "small"])
    return directory


@pytest.fixture(scope="module", params=["directory", "s3"])
def cluster(request, data, tmp_path_factory):
    config = ClusterConfig(data=data)
    if request.param == "s3":
        minio = request.getfixturevalue("minio")
        config = ClusterConfig(
            data=minio.upload_directory(data, "files"), environment=minio.client_environment
        )
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


@pytest.fixture(scope="module")
def reference(data):
    connection = connect_duckdb(data)
    connection.read_parquet(f"{data}/partitioned/*/*/*", hive_partitioning=True).create_view("partitioned")
    return connection


@pytest.mark.parametrize("table", [*PYARROW_OPTIONS, *DUCKDB_OPTIONS, "polars_default"])
@pytest.mark.parametrize(
    "condition",
    [
        "id % 41 = 0",
        "code IS NULL OR kind = 'kind é 11' AND flag",
        "moment >= TIMESTAMP '2026-01-02 16:00:00' AND price > 21000.5 AND day < DATE '1971-01-01'",
    ],
)
def test_rows_equal_duckdb(cluster, reference, table, condition):
    assert assert_matches_duckdb(cluster, reference, f"SELECT * FROM {table} WHERE {condition}")


def test_page_of_100_mb(cluster, reference):
    sql = "SELECT count(*), min(note), max(note) FROM long_notes WHERE id % 3 = 0"
    assert_matches_duckdb(cluster, reference, sql)


@pytest.mark.parametrize("condition", ["true", "small = 12", "small % 10 = 3 AND id > 20"])
def test_hive_partitions(cluster, reference, condition):
    assert assert_matches_duckdb(
        cluster, reference, f"SELECT id, small, kind FROM partitioned WHERE {condition}"
    )


def test_object_added_is_seen_and_object_replaced_is_not_mixed(minio, tmp_path):
    file_count, row_count = 40, 60_000
    values = itertools.count(2)

    def write_part(index, value):
        rows = pa.table({"value": pa.repeat(value, row_count)})
        pq.write_table(rows, f"{BUCKET}/changing/numbers/{index:02}.parquet", filesystem=minio.filesystem)

    write_part(0, 1)
    config = ClusterConfig(
        data=minio.get_url("changing"), environment=minio.client_environment, worker_count=1
    )
    with Cluster(config, tmp_path) as cluster:
        assert cluster.fetch_value("SELECT sum(value) FROM numbers") == row_count
        for index in range(1, file_count):
            write_part(index, 1)
        assert cluster.fetch_value("SELECT sum(value) FROM numbers") == file_count * row_count

        def replace_during_query():
            """Return whether the query had listed its files before the replacement."""
            value = next(values)
            cluster.workers[0].pause()
            with ThreadPoolExecutor(1) as executor:
                total = executor.submit(cluster.fetch_value, "SELECT sum(value) FROM numbers")
                time.sleep(0.5)
                write_part(file_count - 1, value)
                cluster.workers[0].resume()
                assert total.result() == (file_count - 1 + value) * row_count
            return cluster.fetch_value("SELECT max(attempt_count) > 1 FROM system.queries")

        wait_until(replace_during_query, "a query meets a replaced object")


def test_unresponsive_s3_fails_the_query_in_time(minio, tmp_path):
    pq.write_table(pa.table({"value": [7]}), f"{BUCKET}/stalled/numbers.parquet", filesystem=minio.filesystem)
    config = ClusterConfig(
        data=minio.get_url("stalled"), environment=minio.client_environment, worker_count=1
    )
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("SET statement_timeout = '60s'")
        minio.pause()
        try:
            with pytest.raises(psycopg.errors.IoError):
                connection.execute("SELECT value FROM numbers")
        finally:
            minio.resume()
        assert connection.execute("SELECT value FROM numbers").fetchall() == [(7,)]


def test_slow_s3_does_not_restart_the_query(minio, tmp_path):
    # One request of 200 KB takes 25 s, which exceeds the timeouts of a request and of a stalled worker.
    table, path = pa.table({"value": range(25_000)}), f"{BUCKET}/slow/numbers.parquet"
    pq.write_table(table, path, filesystem=minio.filesystem, use_dictionary=False, compression="none")
    config = ClusterConfig(data=minio.get_url("slow"), environment=minio.client_environment, worker_count=0)
    with Cluster(config, tmp_path) as cluster, add_worker_with_s3_proxy(cluster, minio.port) as proxy:
        proxy.reply_rate, start_time = 8_000, time.monotonic()
        assert cluster.fetch_value("SELECT sum(value) FROM numbers") == sum(range(25_000))
        assert time.monotonic() - start_time > 20
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1


def test_statistics_in_an_unknown_order_are_ignored(tmp_path):
    value, sink = 0x1122334455667788, pa.BufferOutputStream()
    pq.write_table(pa.table({"value": [value]}), sink, store_schema=False)
    content = sink.getvalue().to_pybytes()
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    # The first occurrence is the dictionary's entry. The others are the page's and the footer's bounds.
    head, entry, tail = content.partition(value.to_bytes(8, "little"))
    content = head + entry + tail.replace(entry, bytes(8))
    footer = content[footer_start:]
    # The last field is a list of one `ColumnOrder`, a union whose field 1 is TYPE_ORDER.
    (tmp_path / "data").mkdir()
    for name, order in [("known", b"\x1c"), ("unknown", b"\xfc")]:
        patched = footer.replace(b"\x19\x1c\x1c\0\0\0", b"\x19\x1c" + order + b"\0\0\0")
        (tmp_path / f"data/{name}.parquet").write_bytes(content[:footer_start] + patched)
    with Cluster(ClusterConfig(data=tmp_path / "data", worker_count=1), tmp_path / "state") as cluster:
        sql = "SELECT count(*) FROM {} WHERE value > 0"
        assert [cluster.fetch_value(sql.format(name)) for name in ("known", "unknown")] == [0, 1]
