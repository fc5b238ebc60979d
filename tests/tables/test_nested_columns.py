"""Scans of Parquet's lists, structs and maps equal pyarrow's reading, within the memory that they reserve."""

import random
import re
from datetime import UTC, date, datetime, time
from decimal import Decimal

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig

LEAF_VALUES = {
    pa.bool_(): [True, False],
    pa.int16(): [-32768, 0, 7],
    pa.int32(): range(-(2**31), 2**31),
    pa.int64(): [-(2**63), -1, 0, 255, 2**63 - 1],
    pa.float32(): [0.0, -0.0, -1.5, float("inf")],
    pa.float64(): [0.0, -0.0, 0.1, -1e300],
    pa.decimal128(20, 2): [Decimal("0.00"), Decimal("-123456789012345678.90")],
    pa.string(): ["", "NULL", "\0\1\2", 'a "b", {c}\\', "Zürich " * 9],
    pa.binary(): [b"", b"\0", b"\1\xff" * 20],
    pa.date32(): [date(1, 1, 1), date(2026, 3, 1)],
    pa.time64("us"): [time(), time(23, 59, 59, 999999)],
    pa.timestamp("us", "UTC"): [datetime(1969, 12, 31, 23, tzinfo=UTC)],
}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return tmp_path_factory.mktemp("data")


@pytest.fixture(scope="module")
def export_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("exports")


@pytest.fixture(scope="module")
def cluster(data, export_directory, tmp_path_factory):
    config = ClusterConfig(
        data,
        coordinator_arguments=[f"--export-location={export_directory}"],
        worker_arguments=["--audit-memory=256KiB"],
    )
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


def fetch_table(cluster, sql):
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, autocommit=True) as client, client.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetch_arrow_table()


def draw_type(rng, depth):
    if depth == 0:
        return rng.choice(list(LEAF_VALUES))
    parts = [draw_type(rng, rng.choice([0, depth - 1, depth - 1])) for _ in range(rng.randint(1, 3))]
    struct = pa.struct({f"f{index}": part for index, part in enumerate(parts)})
    return rng.choice([pa.list_(parts[0]), struct, struct, pa.map_(draw_type(rng, 0), parts[0])])


def draw_value(rng, data_type, null_fraction=0.15):
    if rng.random() < null_fraction:
        return None
    elements = range(rng.choice([0, 1, 2, 5]))
    if pa.types.is_struct(data_type):
        return {field.name: draw_value(rng, field.type) for field in data_type}
    if pa.types.is_map(data_type):
        return [
            (draw_value(rng, data_type.key_type, 0), draw_value(rng, data_type.item_type)) for _ in elements
        ]
    if pa.types.is_list(data_type):
        return [draw_value(rng, data_type.value_type) for _ in elements]
    return rng.choice(LEAF_VALUES[data_type])


def draw_table(rng, row_count):
    types = {f"c{depth}": draw_type(rng, depth) for depth in range(1, 5)}
    columns = {
        name: pa.array([draw_value(rng, data_type) for _ in range(row_count)], data_type)
        for name, data_type in types.items()
    }
    return pa.table({"id": range(row_count), **columns})


def check_rows(actual, expected):
    """Unlike `==`, `repr` tells -0.0 from 0.0."""
    for columns in zip(actual.columns, expected.columns, strict=True):
        for actual_value, expected_value in zip(*(column.to_pylist() for column in columns), strict=True):
            assert repr(actual_value) == repr(expected_value)


@pytest.mark.parametrize("seed", range(12))
def test_random_columns_and_fields_equal_pyarrow(cluster, data, seed):
    rng, name = random.Random(seed), f"random_{seed}"
    table = draw_table(rng, 2500)
    pq.write_table(
        table,
        data / f"{name}.parquet",
        row_group_size=rng.choice([700, 10_000]),
        data_page_size=rng.choice([100, 1 << 20]),
        write_batch_size=rng.choice([7, 1024]),
        data_page_version=["1.0", "2.0"][seed % 2],
        use_dictionary=seed % 4 < 2,
        compression=["none", "snappy", "zstd"][seed % 3],
    )
    actual = fetch_table(cluster, f"SELECT * FROM {name} ORDER BY id")
    assert actual.schema.types == table.schema.types
    check_rows(actual, table)
    matches = [index for index in range(1500, 2500) if index % 41 < 2]
    condition = "id >= 1500 AND id % 41 < 2"
    check_rows(
        fetch_table(cluster, f"SELECT * FROM {name} WHERE {condition} ORDER BY id"), table.take(matches)
    )
    while table.flatten().schema != table.schema:
        table = table.flatten()
        select = f"SELECT {', '.join(table.column_names)} FROM {name}"
        check_rows(fetch_table(cluster, f"{select} WHERE {condition} ORDER BY id"), table.take(matches))
    check_rows(fetch_table(cluster, f"SELECT {', '.join(table.column_names)} FROM {name} ORDER BY id"), table)


@pytest.mark.parametrize("padding_length", [1, 100_000])
@pytest.mark.parametrize("seed", range(4))
def test_stored_and_exported_values_are_unchanged(cluster, data, export_directory, seed, padding_length):
    rng, name = random.Random(seed), f"source_{seed}_{padding_length}"
    fields = {f"f{index}": pa.list_(leaf) for index, leaf in enumerate(LEAF_VALUES)}
    data_type = pa.struct({"padding": pa.string(), "a, <b>": draw_type(rng, 4), **fields})
    values = [{"padding": "x" * padding_length}, *(draw_value(rng, data_type) for _ in range(999))]
    table = pa.table({"id": range(1000), "s": pa.array(values, data_type)})
    pq.write_table(table, data / f"{name}.parquet")
    cluster.execute(f"CREATE TABLE stored_{name} AS SELECT * FROM {name} WHERE id < 900")
    cluster.execute(f"INSERT INTO stored_{name} SELECT * FROM {name} WHERE id >= 900")
    path = export_directory / f"{name}.parquet"
    cluster.execute(f"COPY (SELECT * FROM stored_{name} ORDER BY id) TO '{path}'")
    check_rows(pq.read_table(path), table)


def test_file_of_duckdb_equals_pyarrow(cluster, data):
    path = data / "from_duckdb.parquet"
    duckdb.sql(
        """SELECT id, if(id % 3 > 0, {a: if(id % 5 > 0, {b: id}, NULL), c: range(id % 4)}, NULL) AS s,
        map([id], [[id]]) AS m FROM range(3000) AS t (id)"""
    ).write_parquet(str(path))
    check_rows(fetch_table(cluster, "SELECT * FROM from_duckdb ORDER BY id"), pq.read_table(path))
    assert cluster.fetch_value("SELECT count(*) FROM from_duckdb WHERE s.a.b IS NULL") == 1400
    assert cluster.fetch_value("SELECT count(*) FROM from_duckdb WHERE s.a.b >= 0") == 1600


def test_fields_of_several_files_correspond_by_name(cluster, data):
    (data / "evolved").mkdir()
    files = [
        {"id": [1], "s": [{"a": 1, "b": []}], "items": [[{"x": [1, 2]}, None, {"x": []}]]},
        {"id": [2], "s": [{"c": "new", "B": [7], "a": 2.5}], "items": [[{"y": True}]]},
        {"id": [3], "s": [None]},
    ]
    for index, columns in enumerate(files):
        pq.write_table(pa.table(columns), data / "evolved" / f"{index}.parquet")
    assert cluster.fetch_rows(
        "SELECT s.a, (s).b, evolved.s.c, items[1].y, items[3].x FROM evolved ORDER BY id"
    ) == [
        (1, [], None, None, []),
        (2.5, [7], "new", True, None),
        (None, None, None, None, None),
    ]
    rows = fetch_table(cluster, "SELECT s FROM evolved WHERE id < 3 ORDER BY id")["s"].to_pylist()
    assert [{name.lower(): value for name, value in row.items()} for row in rows] == [
        {"a": 1, "b": [], "c": None},
        {"a": 2.5, "b": [7], "c": "new"},
    ]


@pytest.mark.parametrize(
    "source",
    [
        "damaged",
        "(SELECT * FROM damaged UNION ALL SELECT * FROM damaged WHERE s.a.b < 0) AS t",
        "(WITH c AS (SELECT s FROM damaged) SELECT c.s FROM c JOIN c AS d ON c.s.a.b = d.s.a.b) AS t",
    ],
)
def test_field_reads_only_its_leaf_in_matching_row_groups(cluster, data, source):
    path = data / "damaged.parquet"
    if not path.exists():
        table = pa.table({"s": [{"a": {"b": index}, "text": str(index)} for index in range(1000)]})
        pq.write_table(table, path, row_group_size=100, use_dictionary=False)
        metadata, content = pq.read_metadata(path), bytearray(path.read_bytes())
        for row_group, column in {(row_group, column) for row_group in range(10) for column in (0, 1)} - {
            (3, 0)
        }:
            offset = metadata.row_group(row_group).column(column).data_page_offset
            content[offset : offset + 20] = b"\xff" * 20
        path.write_bytes(content)
    assert cluster.fetch_value(f"SELECT sum((s).a.b) FROM {source} WHERE s.a.b BETWEEN 310 AND 311") == 621
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.fetch_rows(f"SELECT s FROM {source} WHERE s.a.b = 310")


def test_field_of_elements_reads_only_its_leaf(cluster, data):
    items = [[{"a": {"b": index}, "text": "x" * 5_000_000} for index in (1, 2)] + [None], None, []]
    pq.write_table(pa.table({"items": items}), data / "large_items.parquet")
    sql = "SELECT count(*), sum(item.a.b), max(items[2].a.b) FROM large_items, unnest(items) item"
    assert cluster.fetch_rows(sql) == [(3, 3, 2)]
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        cluster.fetch_rows("SELECT items FROM large_items")


def write_long_arrays(path, lengths):
    offsets = [sum(lengths[:index]) for index in range(len(lengths) + 1)]
    arrays = pa.ListArray.from_arrays(offsets, pa.arange(0, offsets[-1]))
    pq.write_table(pa.table({"id": range(len(lengths)), "numbers": arrays}), path)


def test_long_arrays_pass_through_operators(cluster, data):
    lengths = [3, 800_000, 0, 100_000, 800_000, *[20] * 3000]
    write_long_arrays(data / "long_arrays.parquet", lengths)
    total = sum(range(sum(lengths)))
    with cluster.connect() as connection:
        connection.execute("SET force_distribution = hash")
        connection.execute("CREATE TABLE stored_arrays AS SELECT * FROM long_arrays")
        for source in [
            "long_arrays",
            "stored_arrays",
            "(SELECT DISTINCT numbers FROM long_arrays) AS t",
            "(SELECT numbers::int[] FROM long_arrays ORDER BY numbers OFFSET 1) AS t",
            "(SELECT a.numbers FROM long_arrays a JOIN long_arrays b USING (id)) AS t",
            "(SELECT array_agg(x) AS numbers FROM long_arrays, unnest(numbers) x GROUP BY id) AS t",
        ]:
            assert connection.execute(f"SELECT sum(x) FROM {source}, unnest(numbers) x").fetchall() == [
                (total,)
            ]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT numbers FROM huge_array",
        "SELECT cardinality(numbers || numbers) FROM large_arrays",
        "SELECT array_agg(x) FROM large_arrays, unnest(numbers) x",
    ],
)
def test_huge_array_fails_its_query_alone(cluster, data, sql):
    if not (data / "huge_array.parquet").exists():
        write_long_arrays(data / "huge_array.parquet", [1, 3_000_000])
        write_long_arrays(data / "large_arrays.parquet", [600_000] * 2)
    pids = cluster.list_worker_pids()
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match=re.compile("limit of 8388608 bytes")):
        cluster.fetch_rows(sql)
    assert cluster.fetch_value("SELECT sum(id) FROM huge_array") == 1
    assert cluster.list_worker_pids() == pids


def test_field_count_limit(cluster, data):
    structs = {f"s{count}": [{f"f{index}": index for index in range(count)}] for count in (1600, 1601)}
    pq.write_table(pa.table(structs), data / "wide.parquet")
    expected_text = f"({','.join(map(str, range(1600)))})"
    assert cluster.fetch_rows("SELECT s1600::text, s1600.f77 FROM wide") == [(expected_text, 77)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="more than 1600 nested fields"):
        cluster.fetch_rows("SELECT s1601::text FROM wide")
    for value in ["ROW(s1600, 1)", "map(ARRAY[1], ARRAY[s1600])"]:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="limit of 1600"):
            cluster.execute(f"CREATE TABLE wider AS SELECT {value} AS s FROM wide")


@pytest.mark.parametrize("value", ["leg", "leg.duration", "legs[1].duration"])
def test_nested_durations_of_different_units_are_refused(cluster, data, value):
    if not (data / "trips").exists():
        (data / "trips").mkdir()
        for unit, duration in [("s", 1), ("ms", 1000)]:
            leg_type = pa.struct({"delay": pa.duration("us"), "duration": pa.duration(unit)})
            legs = pa.array([{"delay": 5, "duration": duration}], leg_type)
            columns = {"leg": legs, "legs": pa.ListArray.from_arrays([0, 1], legs)}
            pq.write_table(pa.table(columns), data / "trips" / f"{unit}.parquet")
    assert cluster.fetch_value("SELECT sum(leg.delay) FROM trips") == 10
    with pytest.raises(psycopg.errors.DatatypeMismatch, match="another unit"):
        cluster.fetch_rows(f"SELECT {value} FROM trips")
