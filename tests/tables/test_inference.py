"""Files become the table that their writer meant: its columns' names, types and values."""

from datetime import UTC, date, datetime, time
from decimal import Decimal

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.session import raises_sqlstate


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    write_file(directory / "parcels/all", parcel_id=range(1, 101))
    write_file(directory / "claims/1", Parcel_ID=[3])
    write_file(directory / "claims/2", parcel_id=[1, 2])
    write_file(directory / "holds/Depot=4/all", PARCEL_ID=[1, 2, 3])
    write_file(directory / "returns/1", parcel_id=[1, 2])
    write_file(directory / "returns/2", Parcel_ID=[3])
    return directory


@pytest.fixture
def table(data, tmp_path_factory):
    """The directory of a new table."""
    return data / tmp_path_factory.mktemp("table").name


def write_file(path, options=None, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, **(options or {}))


def write_frames(directory, *frames, **options):
    directory.mkdir()
    for index, frame in enumerate(frames):
        frame.to_parquet(directory / f"{index}.parquet", **options)


@pytest.mark.parametrize("name", ["claims", "holds", "returns"])
@pytest.mark.parametrize(
    "relation",
    [
        "parcels WHERE parcel_id IN (SELECT parcel_id FROM {})",
        "parcels WHERE NOT parcel_id NOT IN (SELECT PARCEL_ID FROM {})",
        "parcels p WHERE EXISTS (SELECT FROM {} WHERE parcel_id = p.parcel_id)",
        "parcels WHERE parcel_id IN (WITH c AS (SELECT DISTINCT * FROM {}) SELECT parcel_id FROM c)",
        "parcels WHERE parcel_id IN (SELECT parcel_id FROM {}_view)",
        "parcels NATURAL JOIN {}",
        "{} NATURAL JOIN parcels",
        "holds other NATURAL JOIN {}",
        "parcels JOIN {} USING (parcel_id)",
        "parcels p JOIN {} c ON p.parcel_id = c.parcel_id",
        "(SELECT count(*) FROM {} GROUP BY parcel_id ORDER BY parcel_id) t",
        "(TABLE {0} UNION TABLE {0} ORDER BY parcel_id) t",
    ],
)
def test_letter_case_of_a_file_does_not_change_a_query(cluster, name, relation):
    cluster.execute(f"CREATE OR REPLACE VIEW {name}_view AS TABLE {name}")
    assert cluster.fetch_value(f"SELECT count(*) FROM {relation.format(name)}") == 3


@pytest.mark.parametrize("name", ["claims", "returns"])
def test_quoted_name_matches_the_spelling_of_any_file(cluster, name):
    sql = f'SELECT count(*) FROM parcels p("Parcel_ID") WHERE "Parcel_ID" IN (SELECT "Parcel_ID" FROM {name})'
    assert cluster.fetch_value(sql) == 3


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE {0.name}_copy AS TABLE {0.name}",
        "CREATE VIEW {0.name}_copy AS TABLE {0.name}",
        "CREATE EXTERNAL TABLE {0.name}_copy (\"PARCEL_ID\" bigint) LOCATION '{0}'",
    ],
)
def test_copy_of_a_column_in_capitals_does_not_bind_an_outer_column(cluster, table, statement):
    write_file(table / "b", PARCEL_ID=[1, 2, 3])
    cluster.execute(statement.format(table))
    write_file(table / "a", parcel_id=[0])
    for clause in ("WHERE parcel_id IN (SELECT parcel_id FROM {}_copy)", "NATURAL JOIN {}_copy"):
        assert cluster.fetch_value(f"SELECT count(*) FROM parcels {clause.format(table.name)}") == 3


def test_other_names_keep_their_case(connection, table):
    assert [column.name for column in connection.execute("TABLE holds").description] == ["PARCEL_ID", "Depot"]
    for sql in ('SELECT "PARCEL_ID" FROM parcels', 'SELECT total FROM (SELECT 1 AS "Total") t, holds'):
        with raises_sqlstate("42703"):
            connection.execute(sql)
    write_file(table / "a", Id=[1], ID=[2])
    with raises_sqlstate("42702"):
        connection.execute(f"SELECT id FROM {table.name}")


def test_unsampled_column_in_capitals_does_not_bind_an_outer_column(cluster, table):
    for day in range(100, 140):
        write_file(table / f"day={day}/a", v=[1], **({"PARCEL_ID": [1]} if day == 102 else {}))
    with raises_sqlstate("42804", "day=102/a"):
        cluster.execute(f"SELECT * FROM parcels WHERE parcel_id IN (SELECT parcel_id FROM {table.name})")


@pytest.mark.parametrize("batch_count", [4, 60])
@pytest.mark.parametrize("name", ["batch=12_tmp", "batch=102x", "batch=8/attempt=1", "other=x"])
@pytest.mark.parametrize("file_name", [None, "_SUCCESS", "a.parquet._COPYING_", "no_rows"])
def test_directory_without_rows_changes_no_column(cluster, table, batch_count, name, file_name):
    last = 7 + batch_count
    for batch in range(8, last + 1):
        write_file(table / f"batch={batch}/a", id=[batch])
    (table / name).mkdir()
    if file_name:
        write_file(table / name / file_name, id=pa.array([] if file_name == "no_rows" else [1], pa.int64()))
    sql = f"SELECT * FROM {table.name} WHERE batch > 8 AND batch = (SELECT max(batch) FROM {table.name})"
    assert cluster.fetch_rows(sql) == [(last, last)]


def test_unsampled_directory_with_rows_decides_the_type(cluster, table):
    for batch in [*range(100, 160), "102x"]:
        write_file(table / f"batch={batch}/a", id=[1])
    assert cluster.fetch_rows(f"SELECT count(*), min(batch) FROM {table.name}") == [(61, "100")]


def test_filter_finds_a_stored_value_in_another_values_directory(cluster, table):
    for day in range(100, 140):
        write_file(table / f"day={day}/a", day=[7 if day == 102 else day])
    for day, expected_count in [(7, 1), (101, 1), (102, 0)]:
        assert cluster.fetch_value(f"SELECT count(*) FROM {table.name} WHERE day = {day}") == expected_count


def test_unsampled_file_cannot_contradict_the_directories_that_define_a_column(cluster, table):
    for day in range(100, 140):
        write_file(table / f"day={day}/a", id=[1], **({"day": [7]} if day == 102 else {}))
    with raises_sqlstate("42804", "day=102"):
        cluster.execute(f"SELECT min(day) FROM {table.name}")


@pytest.mark.parametrize("value", ["12_tmp", "11.tmp-42", "11~"])
def test_partition_that_may_be_a_staged_copy_is_refused(cluster, table, value):
    for batch in (9, 11, value):
        write_file(table / f"batch={batch}/a", id=[1])
    with raises_sqlstate("42804", f"batch={value}"):
        cluster.execute(f"SELECT max(batch) FROM {table.name}")


PARTITION_WRITERS = {
    "pyarrow": lambda rows, path: pq.write_to_dataset(rows, path, partition_cols=["key"]),
    "duckdb": lambda rows, path: duckdb.from_arrow(rows).write_parquet(str(path), partition_by=["key"]),
    "polars": lambda rows, path: pl.from_arrow(rows).write_parquet(path, partition_by="key"),
}
MOMENTS = [datetime(2026, 2, 10), datetime(2026, 2, 10, 9, 30, 0, 250000)]


@pytest.mark.parametrize("writer", PARTITION_WRITERS)
@pytest.mark.parametrize(
    ("values", "data_type", "literal"),
    [
        (MOMENTS, pa.timestamp("ms"), "2026-02-10"),
        (MOMENTS, pa.timestamp("ns"), "2026-02-10"),
        ([moment.replace(tzinfo=UTC) for moment in MOMENTS], pa.timestamp("us", "UTC"), "2026-02-10"),
        (
            [moment.replace(tzinfo=UTC) for moment in MOMENTS],
            pa.timestamp("us", "Asia/Kolkata"),
            "2026-02-10",
        ),
        ([time(9, 30), time(10, 0, 0, 500)], pa.time64("us"), "09:30"),
        ([9.0, 10.25], pa.float64(), "9"),
        ([Decimal("9.50"), Decimal("10.00")], pa.decimal128(6, 2), "9.5"),
        ([1e-10, 1e-7], pa.float64(), "1e-10"),
        ([float("-inf"), 9.5], pa.float64(), "-Infinity"),
        ([9, 2**64 - 1], pa.uint64(), "9"),
        ([Decimal("9.5"), Decimal(10)], pa.decimal128(38, 18), "9.5"),
        ([Decimal(0), Decimal(10)], pa.decimal128(12, 8), "0"),
        ([Decimal("1e-10"), Decimal("1.5e-9")], pa.decimal128(12, 10), "0.0000000001"),
        ([Decimal("-1e-10"), Decimal("0.5")], pa.decimal128(12, 10), "-0.0000000001"),
        ([-0.0, 10.0], pa.float64(), "0"),
        ([False, True], pa.bool_(), "f"),
    ],
)
def test_partition_has_the_type_that_was_written(cluster, table, writer, values, data_type, literal):
    PARTITION_WRITERS[writer](pa.table({"id": [0, 1, 2], "key": pa.array([*values, None], data_type)}), table)
    assert cluster.fetch_rows(f"SELECT id, key FROM {table.name} ORDER BY key") == [
        *enumerate([*values, None])
    ]
    assert cluster.fetch_rows(f"SELECT id FROM {table.name} WHERE key = '{literal}'") == [(0,)]


@pytest.mark.parametrize(
    "values",
    [
        ["1.1", "1.10"],
        ["01.50", "02.50"],
        ["16:10", "21:09"],
        ["12E3", "7"],
        ["1.5", "1E5"],
        ["3e-1", "4e-2"],
        ["inf", "nan"],
        ["2026-02-10 00:00:00", "2026-02-10 00:00:00Z"],
        ["2026-02-10 00:00:00.000000001"],
    ],
)
def test_partition_stays_text_if_a_type_would_lose_information(cluster, table, values):
    for value in values:
        write_file(table / f"key={value}/a", id=[1])
    assert cluster.fetch_rows(f"SELECT key FROM {table.name} ORDER BY key") == [(value,) for value in values]


@pytest.mark.parametrize(
    "options", [{}, {"write_statistics": False}, {"use_deprecated_int96_timestamps": True}]
)
@pytest.mark.parametrize("declaration", ["", "(scanned_at timestamp)"])
@pytest.mark.parametrize("value", ["2026-03-01", "2026-03", "2026-02-28"])
def test_stored_values_take_precedence_over_the_directory(cluster, table, options, declaration, value):
    moments = [datetime(2026, 3, 1, 7, 4), datetime(2026, 3, 1, 19, 30)]
    write_file(table / f"scanned_at={value}/a", options, scanned_at=moments)
    write_file(table / "scanned_at=2026-03-02/a", id=[1])
    cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE scans {declaration} LOCATION '{table}'")
    rows = cluster.fetch_rows("SELECT scanned_at FROM scans WHERE scanned_at > '2026-03-01 12:00' ORDER BY 1")
    assert rows == [(moments[1],), (datetime(2026, 3, 2),)]


def test_key_that_files_repeat_skips_files_by_their_footers(cluster, table):
    for day in range(100, 140):
        write_file(table / f"day={day}/a", id=[1, 2], day=[day, 7 if day == 102 else day])
    content = (table / "day=103/a").read_bytes()
    (table / "day=103/a").write_bytes(content[:4] + bytes(20) + content[24:])
    for day, expected_sum in [(104, 3), (102, 1), (7, 2)]:
        assert cluster.fetch_value(f"SELECT sum(id) FROM {table.name} WHERE day = {day}") == expected_sum
    with raises_sqlstate("XX001", "day=103/a"):
        cluster.execute(f"SELECT sum(id) FROM {table.name}")


@pytest.mark.parametrize("other_ids", [[5, 8, 9], [5, 6, 7]])
def test_range_index_of_pandas_is_a_column(cluster, table, other_ids):
    frames = [
        pd.DataFrame({"grams": range(30_000)}, pd.RangeIndex(90_100, 100, -3, name="parcel_id")),
        pd.DataFrame({"parcel_id": other_ids, "grams": [1, 2, 3]}).set_index("parcel_id"),
    ]
    write_frames(table, *frames, row_group_size=11_000)
    reference = duckdb.from_df(pd.concat(frames).reset_index())
    for condition in ["true", "parcel_id = 103", "parcel_id % 7 = 1", "grams % 50 = 2 AND parcel_id / 2 > 3"]:
        sql = f"SELECT parcel_id, grams FROM {table.name} WHERE {condition} ORDER BY 1"
        assert cluster.fetch_rows(sql) == reference.query(table.name, sql).fetchall()


def test_default_index_of_pandas_is_a_column_only_if_a_file_stores_it(cluster, table):
    frame = pd.DataFrame({"grams": [5, 6, 7, 8]})
    write_frames(table, frame)
    assert cluster.fetch_rows(f"TABLE {table.name} ORDER BY 1") == [(5,), (6,), (7,), (8,)]
    frame.iloc[[0, 1, 3]].to_parquet(table / "filtered.parquet")
    assert cluster.fetch_value(f"SELECT sum(__index_level_0__) FROM {table.name}") == 10


def test_range_index_of_another_length_is_not_guessed(cluster, table):
    rows = pa.table(pd.DataFrame({"grams": [5, 6, 7]}, pd.RangeIndex(1, 4, name="parcel_id")))
    table.mkdir()
    pq.write_table(rows.slice(1), table / "slice")
    assert cluster.fetch_rows(f"TABLE {table.name} ORDER BY 1") == [(6,), (7,)]
    write_file(table / "stored", parcel_id=[9])
    with raises_sqlstate("22000", "slice"):
        cluster.execute(f"SELECT parcel_id FROM {table.name}")


@pytest.mark.parametrize("method", ["split", "append"])
def test_range_index_of_a_split_or_appended_frame_is_never_misnumbered(cluster, table, method):
    frame = pd.DataFrame(
        {"depot": [1, 2, 1, 2], "grams": [5, 6, 7, 8]}, pd.RangeIndex(10, 14, name="parcel_id")
    )
    if method == "split":
        frame.to_parquet(table, partition_cols=["depot"])
    else:
        table.mkdir()
        with pq.ParquetWriter(table / "a", pa.table(frame[:2]).schema) as writer:
            writer.write_table(pa.table(frame[:2]))
            writer.write_table(pa.table(frame[2:]))
    # No file says which of the index's values its rows have.
    assert cluster.fetch_value(f"SELECT sum(grams) FROM {table.name}") == 26
    with raises_sqlstate("42703"):
        cluster.execute(f"SELECT parcel_id FROM {table.name}")


@pytest.mark.parametrize(
    "declaration",
    ["", "(n double precision)", "(n bigint)", "(n integer)", "(n numeric(9,2))", "(n numeric)"],
)
def test_integers_that_pandas_stored_as_floats_are_read(cluster, table, declaration):
    write_frames(table, pd.DataFrame({"n": [3, 4]}), pd.DataFrame({"n": [5, None, -0.0]}))
    cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE trips {declaration} LOCATION '{table}'")
    assert cluster.fetch_rows("SELECT sum(n), count(n) FROM trips") == [(12, 4)]
    assert cluster.fetch_rows("SELECT n FROM trips WHERE n BETWEEN 4 AND 5 ORDER BY n") == [(4,), (5,)]


def test_integers_and_floats_are_never_rounded_to_each_other(cluster, table):
    write_frames(table, pd.DataFrame({"n": [2**53 + 1]}), pd.DataFrame({"n": [5, None]}))
    with raises_sqlstate("22000", "declare the column as bigint"):
        cluster.execute(f"TABLE {table.name}")
    cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE exact (n bigint) LOCATION '{table}'")
    assert cluster.fetch_value("SELECT sum(n) FROM exact") == 2**53 + 6
    write_file(table / "fraction", n=[0.5])
    with raises_sqlstate("22000", "fraction"):
        cluster.execute("TABLE exact")


@pytest.mark.parametrize("value", ["fragile", date(2026, 3, 1), True, 2**53 + 1])
def test_column_without_values_has_no_say_in_the_type(cluster, table, value):
    write_frames(table, *(pd.DataFrame({"note": values}) for values in ([], [float("nan")], [value])))
    assert cluster.fetch_rows(f"TABLE {table.name} ORDER BY 1") == [(value,), (None,)]


@pytest.mark.parametrize("range_level", [0, 1])
@pytest.mark.parametrize("attributes", [{}, {"threshold": float("nan")}])
def test_range_level_of_a_multi_index_is_a_column(cluster, table, range_level, attributes):
    frames = []
    for parcel_ids in ([1, 2, 3], [5, 8, 9]):
        frame = pd.DataFrame({"parcel_id": parcel_ids, "depot": list("aab"), "grams": [5, 6, 9]})
        frames.append(frame.set_index("parcel_id").set_index("depot", append=True).swaplevel(0, range_level))
        frames[-1].attrs = attributes
    write_frames(table, *frames, row_group_size=2)
    assert "parcel_id" not in pq.read_schema(table / "0.parquet").names
    rows = cluster.fetch_rows(f"SELECT parcel_id, grams FROM {table.name} WHERE depot = 'b' ORDER BY 1")
    assert rows == [(3, 9), (9, 9)]


def test_range_index_does_not_change_a_column_of_similar_name(cluster, table):
    write_frames(table, pd.DataFrame({"id": [5, 9]}, pd.RangeIndex(1, 3, name="ID")))
    assert cluster.fetch_rows(f'SELECT id, "ID" FROM {table.name} ORDER BY 1') == [(5, 1), (9, 2)]
    pd.DataFrame({"id": [0.1]}, dtype="float32").rename_axis("id").to_parquet(table / "0.parquet")
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(0.1,)]


@pytest.mark.parametrize("null_type", [pa.null(), pa.timestamp("us")])
def test_stored_nulls_take_precedence_if_stored_values_do(cluster, table, null_type):
    write_file(table / "at=2026-02-10/a", at=[MOMENTS[1]])
    write_file(table / "at=2026-02-10/b", at=pa.array([None], null_type))
    assert cluster.fetch_rows(f"TABLE {table.name} ORDER BY 1") == [(MOMENTS[1],), (None,)]


@pytest.mark.parametrize("scale", [6, 18, 30])
@pytest.mark.parametrize("value_type", [Decimal, float])
def test_floats_and_decimals_keep_their_digits(cluster, table, scale, value_type):
    texts = ["-2.5", "0.000001", "0.1", "19.99", "1234.56", "7654321.07"]
    write_file(table / "a", n=pa.array(map(Decimal, texts), pa.decimal128(38, scale)))
    write_file(table / "b", n=[*map(float, texts), None])
    declaration = f"(n numeric(38,{scale}))" if value_type is Decimal else ""
    cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE prices {declaration} LOCATION '{table}'")
    rows = cluster.fetch_rows("SELECT n, count(*) FROM prices GROUP BY n ORDER BY n")
    assert rows == [*((value_type(text), 2) for text in texts), (None, 1)]


@pytest.mark.parametrize("value", [0.125, 1e-300, 1000.0, 1e300, float("nan")])
def test_float_that_a_decimal_cannot_hold_is_refused(cluster, table, value):
    write_file(table / "a", n=[value])
    cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE prices (n numeric(5,2)) LOCATION '{table}'")
    with raises_sqlstate("22000", "declare the column as double precision"):
        cluster.execute("TABLE prices")


@pytest.mark.parametrize("writer", PARTITION_WRITERS)
def test_partition_of_nan_is_a_float(cluster, table, writer):
    PARTITION_WRITERS[writer](pa.table({"id": [0, 1, 2], "key": [9.0, 10.0, float("nan")]}), table)
    assert cluster.fetch_rows(f"SELECT id FROM {table.name} ORDER BY key") == [(0,), (1,), (2,)]


def test_missing_column_does_not_repeat_one_that_differs_in_case(cluster, table):
    write_file(table / "a", t=[1], T=[2])
    write_file(table / "b", t=[3])
    write_file(table / "c", T=[4])
    assert cluster.fetch_rows(f"TABLE {table.name} ORDER BY 1") == [(1, 2), (3, None), (None, 4)]


def test_range_index_does_not_type_a_partition_key_of_its_name(cluster, table):
    frame = pd.DataFrame({"grams": [5], "depot": ["north"]}).rename_axis("depot")
    frame.to_parquet(table, partition_cols=["depot"])
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(5, "north")]
