"""Partition values, durations and long strings are read exactly, or fail with an error."""

from datetime import timedelta
from urllib.parse import quote

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return tmp_path_factory.mktemp("data")


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with Cluster(ClusterConfig(data=data), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


def write_file(path, options=None, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, **(options or {}))


def declare_partition(connection, directory, sql_type, text):
    write_file(directory / f"key={quote(text)}/part.parquet", id=[1])
    connection.execute("SET TIME ZONE 'Europe/Berlin'")
    connection.execute(
        f"CREATE OR REPLACE EXTERNAL TABLE partitions PARTITIONED BY (key {sql_type}) LOCATION '{directory}'"
    )


@pytest.mark.parametrize(
    ("sql_type", "text", "expected"),
    [
        ("date", "2024-01-01 00:00:00.000000+01:00", "2024-01-01"),
        ("timestamp", "2024-01-01 00:00:00+01:00", "2024-01-01 00:00:00"),
        ("timestamp", "2024-01-01 00:00:00.123456000", "2024-01-01 00:00:00.123456"),
        ("timestamptz", "2024-01-01 00:00:00", "2024-01-01 00:00:00+01"),
        ("timestamptz", "2024-01-01 00:00:00+00:00", "2024-01-01 01:00:00+01"),
        ("interval", "90", "00:01:30"),
        ("numeric(5,2)", "1.500", "1.50"),
        ("boolean", "True", "true"),
        ("integer", "01", "1"),
    ],
)
def test_partition_value_is_cast_as_in_sql(connection, data, tmp_path, sql_type, text, expected):
    declare_partition(connection, data / tmp_path.name, sql_type, text)
    sql = f"SELECT key::text FROM partitions WHERE key = '{expected}'"
    assert connection.execute(sql).fetchall() == [(expected,)]


@pytest.mark.parametrize(
    ("sql_type", "text"),
    [
        ("timestamp", "2024-01-01 00:00:00.123456001"),
        ("time", "09:30:00.0000001"),
        ("numeric(5,2)", "1.505"),
        ("real", "1e50"),
        ("bytea", r"CORP\101"),
    ],
)
def test_partition_value_is_never_rounded(connection, data, tmp_path, sql_type, text):
    declare_partition(connection, data / tmp_path.name, sql_type, text)
    with raises_sqlstate("42804", text):
        connection.execute("SELECT key FROM partitions")


@pytest.mark.parametrize("zone", ["-7", "'+05:30'", "'UTC+3'", "'CET'", "'America/New_York'"])
def test_partition_value_and_literal_have_one_zone(connection, data, tmp_path, zone):
    declare_partition(connection, data / tmp_path.name, "timestamptz", "2024-06-01 12:00:00")
    connection.execute(f"SET TIME ZONE {zone}")
    assert connection.execute("SELECT key = '2024-06-01 12:00:00' FROM partitions").fetchall() == [(True,)]


def build_durations(unit):
    return pa.array([timedelta(seconds=90), timedelta(days=-2), None], pa.duration(unit))


def test_durations_of_one_unit_are_integers(cluster, data):
    write_file(data / "one_unit.parquet", dwell=build_durations("ms"))
    assert cluster.fetch_value("SELECT max(dwell) FROM one_unit") == 90_000


def test_durations_of_several_units_are_intervals(cluster, data):
    for unit in ["s", "ms", "us", "ns"]:
        write_file(data / f"stops/{unit}.parquet", dwell=build_durations(unit))
    rows = cluster.fetch_rows("SELECT dwell, count(*) FROM stops GROUP BY 1 ORDER BY 1")
    assert rows == [(timedelta(days=-2), 4), (timedelta(seconds=90), 4), (None, 4)]
    assert cluster.fetch_value("SELECT count(*) FROM stops WHERE dwell > '1 minute'") == 4
    cluster.execute("CREATE EXTERNAL TABLE integer_stops (dwell bigint) LOCATION 'stops'")
    with raises_sqlstate("42804", "declare the column as interval"):
        cluster.execute("SELECT sum(dwell) FROM integer_stops")


def test_duration_in_an_unsampled_unit_is_refused_with_advice_that_works(cluster, data):
    for day in range(100, 140):
        write_file(
            data / f"daily/day={day}/part.parquet", dwell=build_durations("ns" if day == 102 else "us")
        )
    with raises_sqlstate("42804", "declare the column as interval"):
        cluster.execute("SELECT sum(dwell) FROM daily")
    cluster.execute("CREATE EXTERNAL TABLE daily_intervals (dwell interval) LOCATION 'daily'")
    assert cluster.fetch_value("SELECT count(DISTINCT dwell) FROM daily_intervals") == 2


def test_duration_is_never_rounded(cluster, data):
    write_file(data / "fine.parquet", dwell=pa.array([1001], pa.duration("ns")))
    cluster.execute("CREATE EXTERNAL TABLE fine_intervals (dwell interval) LOCATION 'fine.parquet'")
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow, match="1001 ns"):
        cluster.execute("TABLE fine_intervals")


@pytest.mark.parametrize("encoding", ["PLAIN", "DELTA_BYTE_ARRAY"])
def test_adjacent_long_strings_are_read_in_short_segments(cluster, data, encoding):
    path = data / f"{encoding.lower()}_documents.parquet"
    source = """SELECT id,
        CASE WHEN id % 7 > 0 THEN repeat('c', (id BETWEEN 5000 AND 6499)::int * 50000) || id END
        AS document FROM range(100000) ids(id)"""
    if encoding == "PLAIN":
        duckdb.execute(f"COPY ({source}) TO '{path}'")
    else:
        options = {"use_dictionary": False, "column_encoding": {"document": encoding}}
        pq.write_table(duckdb.sql(source).to_arrow_table(), path, **options)
    for condition in ["true", "id > 6900", "id % 100 = 1", "document LIKE '%99'"]:
        sql = f"SELECT count(document), sum(length(document)), max(md5(document)) FROM {{}} WHERE {condition}"
        assert cluster.fetch_rows(sql.format(path.stem)) == duckdb.execute(sql.format(f"'{path}'")).fetchall()
