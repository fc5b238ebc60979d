"""An Iceberg table gives the rows of its current snapshot, in its current schema."""

import json
import math
import shutil
import tarfile
import uuid
from contextlib import contextmanager
from datetime import UTC, date, datetime, time
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.manifest import DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType, LongType, StringType

from harness.lake import commit_delete_file, commit_manifest, list_sorted_rows
from harness.process import read_peak_rss_bytes
from harness.session import raises_sqlstate

VALUES = {
    "MixedCase": pa.array([1, -(2**31), None], pa.int32()),
    "single": pa.array([1.5, -0.25, None], pa.float32()),
    "ratio": [0.1, -math.inf, None],
    "price": pa.array([Decimal("12.50"), Decimal("-0.01"), None], pa.decimal128(10, 2)),
    "label": ["a long text that the bounds truncate", "", None],
    "content": [b"\xff\\", b"NULL", None],
    "flag": [True, False, None],
    "day": [date(2026, 3, 1), date(1, 1, 1), None],
    "clock": [time(1, 2, 3, 456789), time(0), None],
    "instant": [datetime(2026, 3, 1, 1, 2, 3, 456789, UTC), datetime(1969, 1, 1, tzinfo=UTC), None],
    "local_time": [datetime(2026, 3, 1, 1, 2, 3, 456789), datetime(1969, 1, 1), None],
}


def get_metadata_path(writer):
    return Path(writer.metadata_location.removeprefix("file://"))


@contextmanager
def edit_metadata(writer):
    path = get_metadata_path(writer)
    metadata = json.loads(path.read_text())
    yield metadata
    path.write_text(json.dumps(metadata))


def update_summary(writer, properties):
    with edit_metadata(writer) as metadata:
        metadata["snapshots"][-1]["summary"] |= properties


def list_data_paths(writer):
    return [task.file.file_path for task in writer.scan().plan_files()]


def commit_plain_file(writer, path, rows, **fields):
    """Add a file that pyiceberg has not written."""
    pq.write_table(pa.table(rows), path)
    defaults = {"content": DataFileContent.DATA, "file_path": str(path), "record_count": 1}
    commit_manifest(writer, [defaults | {"file_size_in_bytes": path.stat().st_size} | fields])


@pytest.mark.parametrize("partition_columns", [[], list(VALUES)])
def test_every_type_as_a_column_and_as_a_partition(table, create_iceberg, partition_columns):
    rows = pa.table({"id": [1, 2, 3]} | VALUES)
    create_iceberg(rows.slice(0, 1), *partition_columns).append(rows.slice(1))
    assert table.fetch_rows() == list_sorted_rows(rows)
    with table.cluster.connect() as connection:
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
        for name in VALUES:
            for id_, value in zip([1, 2, 3], rows[name].to_pylist(), strict=True):
                condition, parameters = ("IS NULL", []) if value is None else ("= %s", [value])
                sql = f"SELECT id FROM {table.name} WHERE {name} {condition}"
                assert connection.execute(sql, parameters).fetchall() == [(id_,)], sql


def test_partition_fields_whose_names_avro_escapes(table, create_iceberg):
    create_iceberg(pa.table({"id": [1], "a b": [2], "1st": [3], "größe": [4]}), "a b", "1st", "größe")
    assert table.fetch_rows() == [(1, 2, 3, 4)]


@pytest.mark.parametrize(
    ("value", "data_type"), [(Decimal("-1.25"), pa.decimal128(9, 2)), (b"ab", pa.binary(2))]
)
def test_two_partition_fields_of_one_named_avro_type(table, create_iceberg, value, data_type):
    column = pa.array([value], data_type)
    create_iceberg(pa.table({"id": [1], "decimal_a": column, "b": column}), "decimal_a", "b")
    assert table.fetch_rows() == [(1, value, value)]


def test_stored_double_overrides_its_rounded_partition_value(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1], "x": [0.1]}), "x")
    [task] = writer.scan().plan_files()
    rows = pq.ParquetFile(task.file.file_path.removeprefix("file://")).read()
    commit_plain_file(writer, table.directory / "a", rows, partition=Record(float(np.float32(0.1))))
    commit_plain_file(writer, table.directory / "b", rows.select(["id"]), partition=Record(0.5))
    assert table.fetch_rows("SELECT x FROM @ ORDER BY x") == [(0.1,), (0.1,), (0.5,)]
    assert table.fetch_ids("x = 0.1") == [1, 1]


def test_uuid_is_text(table, create_iceberg):
    values = [uuid.UUID(int=1), uuid.UUID(int=2**127 + 1)]
    writer = create_iceberg(
        pa.table({"id": [1, 2], "u": pa.array([value.bytes for value in values], pa.uuid())})
    )
    assert table.fetch_rows(f"SELECT * FROM @ WHERE u = '{values[1]}'") == [(2, str(values[1]))]
    writer.update_spec().add_identity("u").commit()
    rows = pa.table([[3]], schema=pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})]))
    commit_plain_file(writer, table.directory / "f", rows, partition=Record(values[1].bytes))
    assert table.fetch_ids(f"u = '{values[1]}'") == [2, 3]


def test_each_commit_of_pyiceberg_is_visible(table, catalog):
    schema = pa.schema({"id": pa.int32(), "part": pa.int32(), "x": pa.float32()})
    writer = catalog.create_table("sales.t", schema, location=f"file://{table.directory}")

    def build_rows(start):
        return pa.table([range(start, start + 20), [0, 1] * 10, [0.5] * 20], schema=schema)

    for change_table in [
        lambda: None,
        lambda: writer.append(build_rows(0)),
        lambda: writer.update_spec().add_identity("part").commit(),
        lambda: writer.append(build_rows(20)),
        lambda: writer.delete("id > 15 and id < 25"),
        lambda: writer.manage_snapshots().rollback_to_snapshot(writer.snapshots()[1].snapshot_id).commit(),
        lambda: (
            writer.update_schema().update_column("id", LongType()).update_column("x", DoubleType()).commit()
        ),
        lambda: writer.update_spec().remove_field("part").commit(),
        lambda: writer.append(build_rows(40)),
        lambda: writer.update_schema().add_column("note", StringType()).move_after("note", "id").commit(),
        lambda: writer.overwrite(build_rows(60)),
        lambda: writer.delete(),
    ]:
        change_table()
        assert table.fetch_rows() == list_sorted_rows(writer.scan().to_arrow())


@pytest.mark.parametrize(
    "name",
    [
        "file_deletes",
        "partition_deletes",
        "vectors",
        "upgraded",
        "evolved",
        "version_1",
        "version_1_to_3",
        "decimal_partitions",
    ],
)
def test_tables_of_spark(table, tmp_path, name):
    with tarfile.open(Path(__file__).with_name("spark_tables") / "tables.tar.xz") as archive:
        archive.extractall(tmp_path / "spark")
    shutil.move(tmp_path / "spark" / name, table.directory)
    expected = sorted(map(tuple, json.loads((table.directory / "expected.json").read_text())), key=repr)
    assert sorted(table.fetch_rows(), key=repr) == expected
    assert table.fetch_rows("SELECT count(*) FROM @") == [(len(expected),)]
    assert table.fetch_ids("id > 520") == sorted(row[0] for row in expected if row[0] > 520)


@pytest.mark.parametrize(("format_version", "delete_pattern"), [(2, "equality-delete-*"), (3, "*.puffin")])
def test_deletes_of_sail(table, sail, format_version, delete_pattern):
    sail.sql(
        f"CREATE TABLE {table.name} (id bigint, Name string) USING iceberg "
        f"LOCATION 'file://{table.directory}' "
        f"TBLPROPERTIES ('format-version'='{format_version}', 'write.delete.mode'='merge-on-read')"
    ).collect()
    for statement in [
        "INSERT INTO @ SELECT id, CASE WHEN id % 2 = 0 THEN concat('n', id) END FROM range(3000)",
        "DELETE FROM @ WHERE id % 7 = 0",
        "INSERT INTO @ VALUES (7, NULL), (14, 'n14')",
        "DELETE FROM @ WHERE id % 5 = 1",
    ]:
        sail.sql(statement.replace("@", table.name)).collect()
        expected = list_sorted_rows(sail.table(table.name).toArrow())
        assert table.fetch_rows() == expected
        assert table.fetch_rows("SELECT count(*) FROM @") == [(len(expected),)]
        assert table.fetch_rows("SELECT a.id, b.name FROM @ a JOIN @ b USING (id) ORDER BY 1") == expected
    assert list(table.directory.rglob(delete_pattern))


def test_columns_are_those_of_the_current_schema(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1], "b": ["dropped"]}))
    assert table.fetch_rows() == [(1, "dropped")]
    writer.update_schema().delete_column("b").commit()
    writer.update_schema().add_column("b", StringType()).rename_column("id", "k").commit()
    assert table.fetch_rows("SELECT k, b FROM @ WHERE b IS NULL AND k = 1") == [(1, None)]


def test_pruning_keeps_nan(table, create_iceberg):
    create_iceberg(pa.table({"id": [1, 2], "x": [1.0, math.nan]}))
    assert table.fetch_ids("x > 5") == [2]


def test_statistics_prune_files_without_reading_their_footers(table, create_iceberg):
    rows = pa.table({"id": [1, 2, 3]} | VALUES)
    writer = create_iceberg(rows.slice(0, 1))
    path = Path(list_data_paths(writer)[0].removeprefix("file://"))
    writer.append(rows.slice(1, 1))
    path.write_bytes(bytes(path.stat().st_size))
    for condition in ["id = 2", "price < 0", "label < 'a'", "day < '2000-01-01'", "ratio < 0", "NOT flag"]:
        assert table.fetch_ids(condition) == [2], condition
    with raises_sqlstate("XX001", path.name):
        table.fetch_ids()


def test_field_that_a_file_lacks(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1], "part": [10], "mapped": ["a"]}), "part")
    writer.update_schema().add_column("defaulted", LongType()).add_column("absent", LongType()).commit()
    commit_plain_file(
        writer, table.directory / "imported", {"old_name": ["b"], "id": [2]}, partition=Record(20)
    )
    with raises_sqlstate("0A000", "no name mapping"):
        table.fetch_rows()
    mapping = [{"field-id": 1, "names": ["id"]}, {"field-id": 3, "names": ["mapped", "old_name"]}]
    writer.transaction().set_properties(
        {"schema.name-mapping.default": json.dumps(mapping)}
    ).commit_transaction()
    metadata = json.loads(get_metadata_path(writer).read_text())
    for field, default in zip(metadata["schemas"][-1]["fields"][1:], [-1, "unused", 7], strict=False):
        field["initial-default"] = default
    get_metadata_path(writer).write_text(json.dumps(metadata | {"format-version": 3, "next-row-id": 0}))
    assert table.fetch_rows() == [(1, 10, "a", 7, None), (2, 20, "b", 7, None)]
    assert table.fetch_ids("defaulted = 7 AND part = 20") == [2]


def test_sequence_numbers_decide_which_deletes_apply(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1, 2]}))
    first_paths = list_data_paths(writer)
    writer.append(pa.table({"id": [1, 3, 4]}))
    [path] = set(list_data_paths(writer)) - set(first_paths)
    commit_delete_file(writer, pa.table({"file_path": [path], "pos": [1]}), sequence_number=1)
    commit_delete_file(writer, pa.table({"file_path": [path], "pos": [2]}), sequence_number=2)
    assert table.fetch_ids() == [1, 1, 2, 3]
    commit_delete_file(writer, pa.table({"id": [1, 3]}), sequence_number=2)
    assert table.fetch_ids() == [1, 2, 3]


def test_equality_deletes_match_null_and_dropped_columns(table, create_iceberg):
    writer = create_iceberg(
        pa.table({"id": [1, 2, 3, 4, 5], "a": [None, None, 1, 1, 2], "b": [None, "x", "x", None, "y"]})
    )
    commit_delete_file(writer, pa.table({"b": ["x", None], "a": [None, 1]}))
    assert table.fetch_ids() == [1, 3, 5]
    assert table.fetch_ids("10 / (id - 2) > 0") == [3, 5]
    commit_delete_file(writer, pa.table({"id": [5]}))
    writer.update_schema().delete_column("a").commit()
    writer.update_schema().rename_column("b", "a").commit()
    assert table.fetch_rows() == [(1, None), (3, "x")]
    assert sorted(table.fetch_rows("SELECT id FROM @ LIMIT 2")) == [(1,), (3,)]
    table.cluster.execute(
        f"CREATE VIEW live AS SELECT * FROM {table.name}; CREATE TABLE copied AS SELECT * FROM live"
    )
    assert table.fetch_rows("SELECT * FROM copied ORDER BY 1") == [(1, None), (3, "x")]


def test_equality_deletes_apply_to_their_partition_unless_they_have_none(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1, 2] * 3, "part": [1, 1, 2, 2, None, None]}), "part")
    commit_delete_file(writer, pa.table({"id": [1]}), [2])
    commit_delete_file(writer, pa.table({"id": [2]}), [None])
    assert table.fetch_rows("SELECT * FROM @ ORDER BY 1, 2") == [(1, 1), (1, None), (2, 1), (2, 2)]
    writer.update_spec().remove_field("part").commit()
    commit_delete_file(writer, pa.table({"id": [2]}))
    assert table.fetch_rows("SELECT * FROM @ ORDER BY 1, 2") == [(1, 1), (1, None)]


@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_equality_deletes_larger_than_the_memory_cap_spill(table, create_iceberg):
    ids = np.arange(2_000_000)
    rows = pa.table({"id": ids, "key": pa.compute.utf8_lpad(pa.array(ids).cast(pa.string()), 150, "k")})
    commit_delete_file(create_iceberg(rows), rows.select(["key"]).slice(3))
    assert table.fetch_ids() == [0, 1, 2]
    assert table.fetch_rows("SELECT max(spilled_bytes) > 0 FROM system.queries WHERE sql LIKE '%@ %'") == [
        (True,)
    ]
    table.cluster.check_memory_cap()


@pytest.mark.parametrize(
    ("fields", "fragment"),
    [
        ({"file_format": FileFormat.ORC}, "ORC"),
        ({"file_format": FileFormat.AVRO}, "AVRO"),
        ({"key_metadata": b"key"}, "encryption"),
    ],
)
def test_other_data_files_are_refused_by_name(table, create_iceberg, fields, fragment):
    commit_plain_file(create_iceberg(pa.table({"id": [1]})), table.directory / "other", {"id": [2]}, **fields)
    with raises_sqlstate("0A000", fragment):
        table.fetch_rows("SELECT count(*) FROM @")


@pytest.mark.parametrize(
    ("old", "new", "fragment"),
    [
        ('"format-version":2', '"format-version":4', "format version 4"),
        ('"type":"string"', '"type":"geometry"', "type geometry"),
    ],
)
def test_other_metadata_is_refused_by_name(table, create_iceberg, old, new, fragment):
    path = get_metadata_path(create_iceberg(pa.table({"id": [1], "shape": ["point"]})))
    path.write_text(path.read_text().replace(old, new))
    with raises_sqlstate("0A000", fragment):
        table.fetch_rows()


def test_manifest_cannot_name_files_outside_the_permitted_locations(table, create_iceberg, tmp_path):
    commit_plain_file(create_iceberg(pa.table({"id": [1]})), tmp_path / "outside", {"id": [2]})
    with raises_sqlstate("42501", "is outside --data"):
        table.fetch_rows("SELECT count(*) FROM @")


def test_ambiguous_metadata_needs_a_version_hint(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1]}))
    first_path = get_metadata_path(writer)
    writer.append(pa.table({"id": [2]}))
    shutil.copy(first_path, first_path.with_name(f"00002-{uuid.uuid4()}.metadata.json"))
    with raises_sqlstate("XX001", "ambiguous"):
        table.fetch_ids()
    name = get_metadata_path(writer).name
    for hint, expected in [(name, [1, 2]), ("1\n", [1]), (name.removesuffix(".metadata.json"), [1, 2])]:
        first_path.with_name("version-hint.text").write_text(hint)
        assert table.fetch_ids() == expected


def test_stale_hint_of_a_file_system_table_hides_no_commit(table, create_iceberg):
    create_iceberg(pa.table({"id": [1]})).append(pa.table({"id": [2]}))
    for number, path in enumerate(sorted(table.directory.glob("metadata/*.json")), 8):
        path.rename(path.with_name(f"v{number}.metadata.json"))
    (table.directory / "metadata/version-hint.text").write_text("9")
    assert table.fetch_ids() == [1, 2]


def test_metadata_of_a_dropped_table_is_not_taken_for_the_current_one(table, catalog, create_iceberg):
    create_iceberg(pa.table({"id": [1]})).append(pa.table({"id": [2]}))
    assert table.fetch_ids() == [1, 2]
    catalog.drop_table("sales.t")
    create_iceberg(pa.table({"id": [3]}))
    with raises_sqlstate("XX001", "different tables"):
        table.fetch_ids()


def test_commit_is_read_without_the_earlier_manifests(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1]}))
    assert table.fetch_ids() == [1]
    [path] = table.directory.glob("metadata/*-m0.avro")
    writer.append(pa.table({"id": [2]}))
    path.write_text("invalid")
    assert table.fetch_ids() == [1, 2]


def remove_last_avro_block(path):
    content = path.read_bytes()
    # The header and each block end with the same 16 bytes.
    path.write_bytes(content[: content.rindex(content[-16:], 0, -16) + 16])


@pytest.mark.parametrize("pattern", ["*-m0.avro", "snap-*.avro"])
def test_truncated_manifest_or_list_fails_the_query(table, create_iceberg, pattern):
    create_iceberg(pa.table({"id": [1, 2]}), "id")
    [path] = table.directory.glob(f"metadata/{pattern}")
    remove_last_avro_block(path)
    with raises_sqlstate("XX001", path.name):
        table.fetch_ids()


def test_manifest_list_without_its_delete_files_fails_the_query(table, create_iceberg):
    update_summary(create_iceberg(pa.table({"id": [1]})), {"total-delete-files": "1"})
    with raises_sqlstate("XX001", "lacks 1 of the files"):
        table.fetch_ids()


def test_totals_that_count_a_deleted_duplicate_are_accepted(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1]}))
    update_summary(writer, {"total-data-files": "2", "deleted-duplicate-files": "1"})
    assert table.fetch_ids() == [1]
    writer.refresh().append(pa.table({"id": [2]}))
    assert writer.current_snapshot().summary["total-data-files"] == "3"
    assert table.fetch_ids() == [1, 2]


def test_totals_that_count_a_duplicate_that_pyiceberg_deleted_are_accepted(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1]}))
    pq.write_table(pa.table({"id": [9]}), table.directory / "imported.parquet")
    for _ in range(2):
        writer.add_files([f"file://{table.directory}/imported.parquet"], check_duplicate_files=False)
    writer.delete("id = 9")
    assert table.fetch_ids() == [1]
    writer.append(pa.table({"id": [2]}))
    writer.maintenance.expire_snapshots().by_ids(
        [snapshot.snapshot_id for snapshot in writer.snapshots()[:-1]]
    ).commit()
    assert table.fetch_ids() == [1, 2]
    writer.refresh().append(pa.table({"id": [3]}))
    writer.maintenance.expire_snapshots().by_id(writer.snapshots()[0].snapshot_id).commit()
    remove_last_avro_block(Path(writer.current_snapshot().manifest_list.removeprefix("file://")))
    with raises_sqlstate("XX001", "lacks"):
        table.fetch_ids()


def rename_avro_fields(path, new_names):
    """Rename top-level fields in the header's schema, which keeps its length."""
    content = path.read_bytes()
    start = content.index(b'{"type": "record"')
    schema, length = json.JSONDecoder().raw_decode(content[start:].decode("latin-1"))
    for field in schema["fields"]:
        field["name"] = new_names.get(field["name"], field["name"])
    encoded_schema = json.dumps(schema, separators=(",", ":")).encode().ljust(length)
    path.write_bytes(content[:start] + encoded_schema + content[start + length :])


def test_fields_of_a_manifest_are_matched_by_id(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1, 2]}))
    properties = {"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "2"}
    writer.transaction().set_properties(properties).commit_transaction()
    commit_delete_file(writer, pa.table({"file_path": list_data_paths(writer), "pos": [0]}))
    # The merged manifest has sequence number 3, and an existing file with sequence number 1.
    writer.append(pa.table({"id": [7]}))
    for path in table.directory.glob("metadata/*-m*.avro"):
        rename_avro_fields(path, {"sequence_number": "data_sequence_number", "data_file": "file"})
    assert table.fetch_ids() == [2, 7]


@pytest.mark.parametrize(
    "members", [{"transform": "zorder"}, {"transform": "bucket[4]", "source-id": None, "source-ids": [1, 2]}]
)
def test_unknown_partition_transform_is_ignored(table, create_iceberg, members):
    with edit_metadata(create_iceberg(pa.table({"id": [1, 2], "part": [3, 4]}), "part")) as metadata:
        metadata["partition-specs"][-1]["fields"][0] |= members
    assert table.fetch_ids("part = 4") == [2]


def test_summary_may_lack_its_operation(table, create_iceberg):
    with edit_metadata(create_iceberg(pa.table({"id": [1]}))) as metadata:
        del metadata["snapshots"][0]["summary"]["operation"]
    assert table.fetch_ids() == [1]


def test_partition_field_of_version_1_may_lack_its_id(table, catalog):
    rows = pa.table({"id": [1, 2], "part": [3, 4]})
    writer = catalog.create_table(
        "sales.t", rows.schema, location=f"file://{table.directory}", properties={"format-version": "1"}
    )
    writer.update_spec().add_identity("part").commit()
    writer.append(rows)
    with edit_metadata(writer) as metadata:
        del metadata["partition-specs"][-1]["fields"][0]["field-id"]
    assert table.fetch_ids("part = 4") == [2]


def test_version_1_table_that_dropped_a_former_partition_column(table, catalog):
    rows = pa.table({"id": [1, 2], "part": [3, 4]})
    writer = catalog.create_table(
        "sales.t", rows.schema, location=f"file://{table.directory}", properties={"format-version": "1"}
    )
    writer.update_spec().add_identity("part").commit()
    writer.append(rows)
    writer.update_spec().remove_field("part").commit()
    writer.update_schema().delete_column("part").commit()
    assert table.fetch_rows() == [(1,), (2,)]


@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_earlier_versions_share_the_parsed_metadata(table, create_iceberg):
    path = get_metadata_path(create_iceberg(pa.table({"id": [1]})))
    metadata = json.loads(path.read_text())
    # Each parsed copy takes about 10 MB.
    metadata["snapshots"] += [metadata["snapshots"][0] | {"snapshot-id": id_} for id_ in range(1, 5000)]
    path.write_text(json.dumps(metadata))
    assert table.fetch_ids() == [1]
    pid = table.cluster.coordinators[0].pid
    initial_peak_bytes = read_peak_rss_bytes(pid)
    for minute in range(60):
        assert table.fetch_rows(f"SELECT id FROM @ TIMESTAMP AS OF '2999-01-01 00:{minute:02}'") == [(1,)]
    assert read_peak_rss_bytes(pid) - initial_peak_bytes < 200_000_000
