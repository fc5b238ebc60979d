"""A log's statistics, partition values and defaults never replace what the files store."""

from datetime import UTC, date, datetime
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import convert_to_deltalake, write_deltalake
from pyiceberg.manifest import DataFileContent
from pyiceberg.typedef import Record
from pyiceberg.types import DateType, DecimalType, IntegerType

from harness.lake import commit_manifest
from harness.session import raises_sqlstate


def fetch_declared(table, declaration):
    table.upload_changes()
    table.cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE declared ({declaration}) LOCATION '{table.url}'")
    return table.cluster.fetch_value("SELECT * FROM declared")


def test_delta_column_without_statistics_has_nulls(table):
    table.directory.mkdir()
    rows = pa.table({"id": [1, 2], "delivered_at": [datetime(2026, 3, 1, tzinfo=UTC), None]})
    pq.write_table(rows, table.directory / "0.parquet", flavor="spark")
    convert_to_deltalake(table.directory)
    assert table.fetch_ids("delivered_at IS NULL") == [2]


def test_pandas_index_is_no_delta_column(table):
    table.directory.mkdir()
    pd.DataFrame({"id": [1]}, index=pd.RangeIndex(10, 11, name="added")).to_parquet(
        table.directory / "0.parquet"
    )
    convert_to_deltalake(table.directory)
    write_deltalake(table.directory, pa.table({"id": [2], "added": [99]}), mode="append", schema_mode="merge")
    assert table.fetch_rows() == [(1, None), (2, 99)]


def test_delta_partition_is_not_truncated_to_a_declared_type(table):
    for hour, mode in [(0, "error"), (9, "overwrite")]:
        rows = pa.table({"id": [1], "loaded_at": [datetime(2026, 3, 1, hour)]})
        write_deltalake(table.directory, rows, partition_by=["loaded_at"], mode=mode)
        if hour == 0:
            assert fetch_declared(table, "loaded_at date") == date(2026, 3, 1)
    with raises_sqlstate("42804", "not exactly"):
        fetch_declared(table, "loaded_at date")


@pytest.mark.parametrize("convert", [str, str.encode])
def test_iceberg_bounds_omit_a_row_group_with_a_long_string(table, create_iceberg, convert):
    notes = [convert(note) for note in ["delivered", "delivered", "lost", "lost" * 2000]]
    rows = pa.table({"id": [1, 2, 3, 4], "note": notes})
    writer = create_iceberg(rows.slice(0, 0))
    writer.transaction().set_properties({"write.parquet.row-group-limit": "2"}).commit_transaction()
    writer.append(rows)
    assert table.fetch_ids("note = 'lost'") == [3]


@pytest.mark.parametrize("has_statistics", [True, False])
def test_stored_values_override_an_identity_partition(table, create_iceberg, has_statistics):
    rows = pa.table({"id": [1, 2, 3], "region": ["eu", None, "eu"]})
    writer = create_iceberg(rows.slice(0, 0), "region")
    path = table.directory / "imported.parquet"
    pq.write_table(rows, path, write_statistics=has_statistics)
    writer.add_files([f"file://{path}"])
    assert table.fetch_rows() == [(1, "eu"), (2, None), (3, "eu")]
    assert table.fetch_ids("region = 'eu'") == [1, 3]
    assert table.fetch_ids("region IS NULL") == [2]


def test_nested_identity_partition_fills_a_field_that_a_file_lacks(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1], "address": [{"city": "Bern", "country": "CH"}]}))
    writer.update_spec().add_field("address.country", "identity", "part").commit()

    def build_field(path, data_type):
        field_id = writer.schema().find_field(path).field_id
        return pa.field(path.split(".")[-1], data_type, metadata={"PARQUET:field_id": str(field_id)})

    address = build_field("address", pa.struct([build_field("address.city", pa.string())]))
    path = table.directory / "migrated.parquet"
    rows = {"id": [2], "address": [{"city": "Kiel"}]}
    pq.write_table(pa.table(rows, pa.schema([build_field("id", pa.int64()), address])), path)
    entry = {"content": DataFileContent.DATA, "file_path": str(path), "partition": Record("DE")}
    commit_manifest(writer, [entry | {"record_count": 1, "file_size_in_bytes": path.stat().st_size}])
    rows = table.fetch_rows("SELECT id, (address).* FROM @ ORDER BY id")
    assert rows == [(1, "Bern", "CH"), (2, "Kiel", "DE")]
    assert table.fetch_ids("(address).country = 'DE'") == [2]
    with raises_sqlstate("0A000", "select its fields"):
        table.fetch_rows()


def test_initial_default_is_converted_to_a_declared_type(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1]}))
    with writer.update_schema() as update:
        update.add_column("quantity", IntegerType(), default_value=42)
        update.add_column("fee", DecimalType(10, 2), default_value=Decimal("1.50"))
        update.add_column("due", DateType(), default_value=date(2024, 3, 1))
    assert table.fetch_rows() == [(1, 42, Decimal("1.50"), date(2024, 3, 1))]
    for declaration, expected in [
        ("quantity numeric(12,2)", 42),
        ("quantity double precision", 42),
        ("fee numeric(12,4)", Decimal("1.5")),
        ("fee numeric", Decimal("1.5")),
        ("due timestamp", datetime(2024, 3, 1)),
        ("due text", "2024-03-01"),
    ]:
        assert fetch_declared(table, declaration) == expected, declaration
    for declaration in ["fee integer", "due integer"]:
        with raises_sqlstate("42804", "not exactly"):
            fetch_declared(table, declaration)


@pytest.mark.parametrize("file_count", [1, 100])
@pytest.mark.parametrize(
    ("values", "condition"),
    [([1, 2], "x = 1"), ([3, 2], "x > 2"), ([None, 2], "x IS NULL"), (None, "x IS NULL AND id = 1")],
)
def test_delta_bounds_that_contradict_their_file_lose_no_row(table, log, file_count, values, condition):
    log.commit_schema({"id": "long", "x": "long"})
    statistics = {"numRecords": 2, "minValues": {"x": 2}, "maxValues": {"x": 2}, "nullCount": {"x": 0}}
    rows = {"id": [1, 2]} | ({"x": values} if values else {})
    log.commit_actions(*(log.write_file(str(index), rows, stats=statistics) for index in range(file_count)))
    assert table.fetch_ids(condition) == [1] * file_count


@pytest.mark.parametrize("value", ["a" * 20, "z" * 20])
def test_long_string_bounds_that_contradict_their_file_lose_no_row(table, log, value):
    log.commit_schema({"id": "long", "x": "string"})
    statistics = {"numRecords": 2, "minValues": {"x": "m" * 20}, "maxValues": {"x": "m" * 20}}
    log.commit_actions(log.write_file("0", {"id": [1, 2], "x": [value, "m" * 20]}, stats=statistics))
    assert table.fetch_ids(f"x = '{value}'") == [1]
