"""Each writer's calendar, statistics and footer give the right values, or an error whose advice works."""

import shutil
from datetime import date, datetime
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig

SPARK_TIMESTAMPS = [
    "0001-01-01 00:00:00",
    "0200-02-28 23:59:59.999999",
    "1200-06-15 12:30:00",
    "1582-10-04 23:59:59",
    "1582-10-15 00:00:00",
    "1850-07-01 08:00:00",
    "1900-01-02 00:00:00",
    "2020-02-29 10:00:00.123456",
]
SPARK_2 = {"org.apache.spark.version": "2.4.8"}
JULIAN_LEAP_DAY = -171596
# Each table has the rows `id` 0, which the column's own type cannot hold, and `id` 1, which it can.
UNREPRESENTABLE = {
    "nanoseconds": (pa.array([-1, 1000], pa.timestamp("ns")), "1969-12-31 23:59:59.999999999"),
    "utc_nanoseconds": (pa.array([10, 0], pa.timestamp("ns", "UTC")), "1970-01-01 00:00:00.00000001+00"),
    "int96_nanoseconds": (pa.array([1, 1000], pa.timestamp("ns")), "1970-01-01 00:00:00.000000001"),
    "time_nanoseconds": (pa.array([1001, 1000], pa.time64("ns")), "00:00:00.000001001"),
    "infinite_date": (pa.array([2**31 - 1, 0], pa.date32()), "infinity"),
    "infinite_timestamp": (pa.array([1 - 2**63, 0], pa.timestamp("us")), "-infinity"),
    "distant_milliseconds": (pa.array([10**17, 0], pa.timestamp("ms")), "3170843-11-07 09:46:40"),
    "nine_digit_year": (pa.array([10**18 * 9, 0], pa.timestamp("ms")), "285200616-07-24 16:00:00"),
    "julian_leap_day": (pa.array([JULIAN_LEAP_DAY, 0], pa.date32()), "1500-02-29"),
}


def encode_file(table, **options):
    sink = pa.BufferOutputStream()
    pq.write_table(table, sink, **options)
    return sink.getvalue().to_pybytes()


def replace_first(content, old, new):
    assert old in content
    return content.replace(old, new, 1)


def write_patched_files(directory):
    """Each patch changes the first column, `a`."""
    table = pa.table({"a": [1, None, 3], "b": [4, 5, 6]})
    content = encode_file(table, compression="none", use_dictionary=False, data_page_version="1.0")
    # In `ColumnMetaData`, the encodings precede the column's path, and the codec follows it.
    path, page_encoding = b"\x19\x18\x01a", b"\x2c\x15\x06\x15"
    patches = {
        "lzo_codec": [(path + b"\x15\x00", path + b"\x15\x06")],
        "unknown_codec": [(path + b"\x15\x00", path + b"\x15\x50")],
        "unknown_encoding": [
            (b"\x00" + path, b"\x50" + path),
            (page_encoding + b"\x00", page_encoding + b"\x50"),
        ],
    }
    for name, replacements in patches.items():
        patched = content
        for old, new in replacements:
            patched = replace_first(patched, old, new)
        (directory / f"{name}.parquet").write_bytes(patched)
    head, _, tail = content.rpartition(b"\x16\x02\x28\x08")
    (directory / "negative_null_count.parquet").write_bytes(head + b"\x16\x01\x28\x08" + tail)


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    shutil.copytree(Path(__file__).parent / "fixtures/writers", directory, dirs_exist_ok=True)
    for name, (values, _) in UNREPRESENTABLE.items():
        table = pa.table({"id": [0, 1], "v": values}, metadata=SPARK_2 if "julian" in name else None)
        pq.write_table(table, directory / f"{name}.parquet", use_deprecated_int96_timestamps="int96" in name)
    periods = (
        "SELECT v::date AS d, v::timestamp AS t FROM unnest(['infinity', '-infinity', '2026-01-01']) u(v)"
    )
    duckdb.execute(f"COPY ({periods}) TO '{directory}/periods.parquet'")
    # The Julian 1200-06-15 and the next 99 days.
    days = pa.table({"d": pa.array(range(-281064, -280964), pa.date32())}, metadata=SPARK_2)
    options = {"row_group_size": 10, "write_batch_size": 2, "data_page_size": 1, "write_page_index": False}
    pq.write_table(days, directory / "julian_days.parquet", **options)
    hive_days = days.replace_schema_metadata({"writer.date.proleptic": "false"})
    pq.write_table(hive_days, directory / "hive_days.parquet", write_statistics=False)
    pq.write_table(pa.table({"id": range(33_000)}), directory / "many_row_groups.parquet", row_group_size=1)
    write_patched_files(directory)
    return directory


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with Cluster(ClusterConfig(data=data, worker_count=1), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.mark.parametrize("table", ["spark_legacy_micros", "spark_legacy_int96", "spark_corrected_int96"])
def test_spark_values_are_those_that_were_written(cluster, table):
    rows = cluster.fetch_rows(f"SELECT d::text, t::timestamp::text, local::text FROM {table} ORDER BY id")
    assert rows == [(text[:10], text, text) for text in SPARK_TIMESTAMPS] + [(None, None, None)]
    for index, text in enumerate(SPARK_TIMESTAMPS):
        assert (
            cluster.fetch_value(f"SELECT id FROM {table} WHERE d = '{text[:10]}' AND t = '{text}'")
            == index + 1
        )


@pytest.mark.parametrize("table", ["julian_days", "hive_days"])
def test_pruning_uses_rebased_bounds(connection, table):
    for offset in range(0, 100, 7):
        day = date.fromordinal(date(1200, 6, 15).toordinal() + offset)
        for operator, expected in [("<", offset), ("=", 1), (">", 99 - offset)]:
            sql = f"SELECT count(*) FROM {table} WHERE d {operator} '{day}'"
            assert connection.execute(sql).fetchone() == (expected,), sql


def test_only_old_timestamps_from_a_local_zone_are_refused(cluster):
    table = "spark_legacy_los_angeles"
    for sql in [f"SELECT t FROM {table} WHERE id = 6", f"SELECT id FROM {table} WHERE t < '1200-06-18'"]:
        with pytest.raises(psycopg.errors.DatetimeFieldOverflow, match="declare the column as text"):
            cluster.execute(sql)
    rows = cluster.fetch_rows(f"SELECT t::timestamp::text FROM {table} WHERE t > '1900-01-01' ORDER BY id")
    assert rows == [(text,) for text in SPARK_TIMESTAMPS[6:]]
    assert cluster.fetch_value(f"SELECT min(d) FROM {table}") == date(1, 1, 1)


@pytest.mark.parametrize("table", UNREPRESENTABLE)
def test_unrepresentable_value_is_refused_with_advice_that_works(cluster, data, table):
    _, expected = UNREPRESENTABLE[table]
    with pytest.raises(psycopg.DataError, match=r'column "v".*declare the column as text '):
        cluster.execute(f"SELECT count(DISTINCT v) FROM {table}")
    assert cluster.fetch_value(f"SELECT count(DISTINCT v) FROM {table} WHERE id = 1") == 1
    cluster.execute(f"CREATE EXTERNAL TABLE declared_{table} (v text) LOCATION '{data}/{table}.parquet'")
    assert cluster.fetch_rows(f"SELECT v FROM declared_{table} WHERE v = '{expected}'") == [(expected,)]


def test_invalid_text_is_readable_as_bytea(cluster, data):
    pq.write_table(pa.table({"v": pa.array([b"\xff"]).view(pa.string())}), data / "invalid_text.parquet")
    with pytest.raises(psycopg.DataError, match="declare the column as bytea"):
        cluster.execute("SELECT v FROM invalid_text")
    cluster.execute(f"CREATE EXTERNAL TABLE raw_text (v bytea) LOCATION '{data}/invalid_text.parquet'")
    assert cluster.fetch_value("SELECT v FROM raw_text") == b"\xff"


def test_nanoseconds_are_readable_as_bigint(cluster, data):
    cluster.execute(f"CREATE EXTERNAL TABLE ticks (v bigint) LOCATION '{data}/nanoseconds.parquet'")
    assert cluster.fetch_rows("SELECT v FROM ticks WHERE v IN (-1, 1000) ORDER BY v") == [(-1,), (1000,)]


def test_infinity_is_compared_but_not_returned(cluster):
    for sql in ["SELECT d::text FROM periods", "SELECT count(*) FROM periods WHERE extract(year FROM t) > 0"]:
        with pytest.raises(psycopg.errors.DatetimeFieldOverflow, match="infinity is out of range"):
            cluster.execute(sql)
    assert cluster.fetch_value("SELECT count(*) FROM periods WHERE d > '2020-01-01' AND t IS NOT NULL") == 2
    rows = cluster.fetch_rows("SELECT * FROM periods WHERE t BETWEEN '2000-01-01' AND '9999-01-01'")
    assert rows == [(date(2026, 1, 1), datetime(2026, 1, 1))]


@pytest.mark.parametrize(
    "table",
    ["pyarrow5_dictionary", "polars0_19", "polars1_8", "duckdb0_7", "fastparquet2026", "negative_null_count"],
)
def test_wrong_statistics_lose_no_rows(connection, data, table):
    for column, values in pq.read_table(data / f"{table}.parquet").to_pydict().items():
        counts = {"IS NULL": values.count(None), "IS NOT NULL": len(values) - values.count(None)}
        counts |= {f"= '{value}'": values.count(value) for value in set(values) - {None}}
        for condition, expected in counts.items():
            sql = f"SELECT count(*) FROM {table} WHERE {column} {condition}"
            assert connection.execute(sql).fetchone() == (expected,), sql


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT min(delivered_at) FROM fastparquet2026_nat",
        "SELECT count(*) FROM fastparquet2026_nat WHERE delivered_at < '2000-01-01'",
    ],
)
def test_missing_time_outside_the_bounds_is_refused(cluster, sql):
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow, match="missing time"):
        cluster.execute(sql)


def test_bounds_of_an_unknown_writer_are_ignored(cluster, data):
    options = {"compression": "none", "use_dictionary": False}
    content = encode_file(pa.table({"v": [1000, 123456789]}), **options)
    maximum = (123456789).to_bytes(8, "little")
    # Thrift stores a bound after its length.
    content = content.replace(b"\x08" + maximum, b"\x08" + (2000).to_bytes(8, "little"))
    (data / "unknown_writer.parquet").write_bytes(content.replace(b"parquet-cpp-arrow", b"an-unknown-writer"))
    assert cluster.fetch_rows("SELECT v FROM unknown_writer WHERE v > 5000") == [(123456789,)]


def test_mistyped_field_is_skipped(cluster):
    assert cluster.fetch_rows("SELECT * FROM mistyped_field ORDER BY 1") == [(1,), (2,), (3,)]


def test_more_than_32768_row_groups(cluster):
    assert cluster.fetch_value("SELECT sum(id) FROM many_row_groups") == sum(range(33_000))


@pytest.mark.parametrize("table", ["lzo_codec", "unknown_codec", "unknown_encoding"])
def test_unsupported_codec_or_encoding_affects_only_its_column(cluster, table):
    assert cluster.fetch_value(f"SELECT sum(b) FROM {table}") == 15
    with pytest.raises(psycopg.errors.FeatureNotSupported, match='column "a"'):
        cluster.execute(f"SELECT sum(a) FROM {table}")


def test_null_type_of_parquet_cpp_1_5(cluster, data):
    content = encode_file(pa.table({"a": pa.nulls(2), "b": [1, 2]}), store_schema=False)
    # The logical type UNKNOWN becomes the converted type 24, and a scale of 0 keeps the footer's length.
    content = replace_first(content, b"\x01a\x6c\xbc\x00\x00", b"\x01a\x25\x30\x15\x00")
    (data / "old_null_type.parquet").write_bytes(content)
    assert cluster.fetch_rows("TABLE old_null_type ORDER BY b") == [(None, 1), (None, 2)]


def test_chunk_size_of_an_early_parquet_mr_lacks_the_dictionary_header(cluster, data):
    content = encode_file(
        pa.table({"a": ["x", "y"], "b": ["z", "w"]}), compression="none", write_statistics=False
    )
    chunk_bytes = pq.read_metadata(pa.BufferReader(content)).row_group(0).column(0).total_compressed_size
    header_bytes = 14
    # The uncompressed size precedes the compressed one. Thrift doubles a positive integer.
    old, new = (
        bytes([0x16, 2 * chunk_bytes, 0x16, 2 * size]) for size in (chunk_bytes, chunk_bytes - header_bytes)
    )
    assert content.count(old) == 2
    writer = b"parquet-cpp-arrow version"
    content = replace_first(content.replace(old, new), writer, b"parquet-mr".ljust(len(writer)))
    (data / "short_chunks.parquet").write_bytes(content)
    assert cluster.fetch_rows("TABLE short_chunks ORDER BY a") == [("x", "z"), ("y", "w")]
