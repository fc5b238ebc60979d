"""Delta and Iceberg tables for tests, and writers of the features that no Python library writes."""

import json
import struct
import uuid
import zlib
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, date, datetime, time
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from psycopg.sql import Literal
from pyiceberg import manifest
from pyiceberg.table import Table
from pyiceberg.table.refs import SnapshotRefType
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyiceberg.typedef import Record
from pyroaring import BitMap64

from harness.cluster import Cluster, Row
from harness.session import Store

Action = dict[str, Any]

VECTOR_MAGIC = bytes.fromhex("d1d33964")
Z85_ALPHABET = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"


class LakeTable:
    """A table of `--data`. Writers use `directory`, which is copied before each query if `data` is on S3."""

    def __init__(self, directory: Path, data: Store, cluster: Cluster) -> None:
        self.directory, self.data, self.cluster = directory, data, cluster
        self.name = directory.name
        self.url = f"{data.url}/{self.name}"
        self.uploaded_times: dict[Path, int] = {}

    def upload_changes(self) -> None:
        if not self.url.startswith("s3://"):
            return
        times = {path: path.stat().st_mtime_ns for path in self.directory.rglob("*") if path.is_file()}
        # A JSON file is the commit, so it follows the files that it names.
        for path in sorted(times | self.uploaded_times, key=lambda path: (path.suffix == ".json", path)):
            key = str(path.relative_to(self.directory.parent))
            if path not in times:
                self.data.filesystem.delete_file(key)
            elif times[path] != self.uploaded_times.get(path):
                self.data.write_object(key, path.read_bytes())
        self.uploaded_times = times

    def fetch_rows(self, sql: str = "SELECT * FROM @ ORDER BY 1") -> list[Row]:
        """`@` stands for the table's name."""
        self.upload_changes()
        return self.cluster.fetch_rows(sql.replace("@", self.name))

    def fetch_ids(self, condition: str = "true") -> list[int]:
        return [row[0] for row in self.fetch_rows(f"SELECT id FROM @ WHERE {condition} ORDER BY id")]


def list_sorted_rows(table: pa.Table) -> list[Row]:
    """Sort by the first column."""
    return sorted((tuple(row.values()) for row in table.to_pylist()), key=lambda row: row[0])


def encode_vector(positions: Iterable[int]) -> bytes:
    return VECTOR_MAGIC + BitMap64(positions).serialize()


def encode_z85(content: bytes) -> str:
    words = struct.iter_unpack(">I", content + bytes(-len(content) % 4))
    return "".join(Z85_ALPHABET[word // 85**power % 85] for (word,) in words for power in range(4, -1, -1))


class DeltaLog:
    """Writes a log action by action."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.table_id, self.next_version = directory, str(uuid.uuid4()), 0
        (directory / "_delta_log").mkdir(parents=True)

    def commit_actions(self, *actions: Action) -> None:
        path = self.directory / f"_delta_log/{self.next_version:020}.json"
        path.write_text("".join(json.dumps(action) + "\n" for action in actions))
        self.next_version += 1

    def commit_schema(
        self,
        types: Mapping[str, Any],
        partition_columns: Sequence[str] = (),
        features: Sequence[str] = (),
        physical_names: Sequence[str] = (),
        mapping_mode: str = "name",
    ) -> None:
        """A physical name ends with the column's id, of one digit."""
        fields: list[Action] = [
            {"name": name, "type": type_, "nullable": True, "metadata": {}} for name, type_ in types.items()
        ]
        for field, name in zip(fields, physical_names, strict=False):
            field["metadata"] = {
                "delta.columnMapping.id": int(name[-1]),
                "delta.columnMapping.physicalName": name,
            }
        mapping = {"delta.columnMapping.mode": mapping_mode, "delta.columnMapping.maxColumnId": "99"}
        features = ["columnMapping", "deletionVectors", "timestampNtz", *features]
        protocol = {
            "minReaderVersion": 3,
            "minWriterVersion": 7,
            "readerFeatures": features,
            "writerFeatures": [*features, "inCommitTimestamp"],
        }
        metadata = {
            "id": self.table_id,
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
            "partitionColumns": partition_columns,
            "configuration": (mapping if physical_names else {})
            | {"delta.enableInCommitTimestamps": str("catalogManaged" in features).lower()},
        }
        self.commit_actions({"protocol": protocol}, {"metaData": metadata})

    def write_file(self, name: str, rows: Any, row_group_size: int | None = None, **fields: Any) -> Action:
        """Return the `add` action of a new file. `fields` replace those of the action."""
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(rows), path, row_group_size=row_group_size, data_page_size=4096)
        return self.describe_file(name, **fields)

    def describe_file(self, name: str, **fields: Any) -> Action:
        if "stats" in fields:
            fields["stats"] = json.dumps(fields["stats"])
        defaults = {"path": name, "partitionValues": {}, "modificationTime": 0, "dataChange": True}
        return {"add": defaults | {"size": (self.directory / name).stat().st_size} | fields}

    def delete_rows(self, action: Action, positions: Sequence[int], is_inline: bool = False) -> Action:
        """Commit a deletion vector that replaces that of the `add` action, and return the new action."""
        vector, vector_id = encode_vector(positions), uuid.uuid4()
        descriptor: Action = {"sizeInBytes": len(vector), "cardinality": len(positions)}
        if is_inline:
            descriptor |= {"storageType": "i", "pathOrInlineDv": encode_z85(vector)}
        else:
            content = struct.pack(">BI", 1, len(vector)) + vector + struct.pack(">I", zlib.crc32(vector))
            (self.directory / f"deletion_vector_{vector_id}.bin").write_bytes(content)
            descriptor |= {"storageType": "u", "pathOrInlineDv": encode_z85(vector_id.bytes), "offset": 1}
        new_action = {"add": action["add"] | {"deletionVector": descriptor}}
        self.commit_actions({"remove": action["add"]}, new_action)
        return new_action


def commit_delete_file(table: Table, rows: pa.Table, partition: Sequence[object] = (), **fields: Any) -> None:
    """Commit position deletes if `rows` has the column `pos`, and otherwise equality deletes."""
    path = Path(table.location().removeprefix("file://"), f"delete-{uuid.uuid4()}.parquet")
    if "pos" in rows.column_names:
        field_ids, fields["content"] = [2147483546, 2147483545], manifest.DataFileContent.POSITION_DELETES
    else:
        field_ids = [table.schema().find_field(name).field_id for name in rows.column_names]
        fields |= {"content": manifest.DataFileContent.EQUALITY_DELETES, "equality_ids": field_ids}
    schema = [
        field.with_metadata({"PARQUET:field_id": str(id_)})
        for field, id_ in zip(rows.schema, field_ids, strict=True)
    ]
    pq.write_table(rows.cast(pa.schema(schema)), path)
    defaults = {"file_path": str(path), "record_count": len(rows), "file_size_in_bytes": path.stat().st_size}
    commit_manifest(table, [defaults | {"partition": Record(*partition)} | fields])


def commit_manifest(table: Table, files: Sequence[Mapping[str, Any]]) -> None:
    """Add a manifest to a table that has a snapshot. Each of `files` has fields of a `data_file`."""
    is_data = files[0]["content"] == manifest.DataFileContent.DATA

    class Writer(manifest.ManifestWriterV2):
        def content(self) -> manifest.ManifestContent:
            return manifest.ManifestContent.DATA if is_data else manifest.ManifestContent.DELETES

    parent, snapshot_id = table.snapshots()[-1], table.metadata.new_snapshot_id()
    sequence_number = table.metadata.next_sequence_number()
    directory, file_id = f"{table.location()}/metadata", uuid.uuid4()
    with Writer(
        table.spec(),
        table.schema(),
        table.io.new_output(f"{directory}/{file_id}-m0.avro"),
        snapshot_id,
        "deflate",
    ) as writer:
        for fields in files:
            defaults: dict[str, Any] = {"file_format": manifest.FileFormat.PARQUET, "partition": Record()}
            data_file = manifest.DataFile.from_args(**{**defaults, **fields})
            writer.add_entry(
                manifest.ManifestEntry.from_args(
                    status=manifest.ManifestEntryStatus.ADDED,
                    snapshot_id=snapshot_id,
                    sequence_number=fields.get("sequence_number"),
                    data_file=data_file,
                )
            )
    output = table.io.new_output(f"{directory}/snap-{snapshot_id}-0-{file_id}.avro")
    with manifest.write_manifest_list(
        2, output, snapshot_id, parent.snapshot_id, sequence_number, "deflate"
    ) as list_writer:
        list_writer.add_manifests([writer.to_manifest_file(), *parent.manifests(table.io)])
    changes = {
        "snapshot_id": snapshot_id,
        "parent_snapshot_id": parent.snapshot_id,
        "sequence_number": sequence_number,
        "manifest_list": output.location,
        "timestamp_ms": parent.timestamp_ms + 1,
        "schema_id": table.schema().schema_id,
    }
    reference = {"ref-name": "main", "type": SnapshotRefType.BRANCH, "snapshot-id": snapshot_id}
    updates = (
        AddSnapshotUpdate(snapshot=parent.model_copy(update=changes)),
        SetSnapshotRefUpdate.model_validate(reference),
    )
    table.catalog.commit_table(table, (), updates)
    table.refresh()


# By column, its type and its values in the rows with the ids 1 and 2. The row with the id 3 has NULLs.
WRITTEN_VALUES: dict[str, tuple[str, Any, Any]] = {
    "flag": ("boolean", False, True),
    "small": ("smallint", -32768, 32767),
    "medium": ("integer", -2_000_000_001, 2**31 - 1),
    "large": ("bigint", -(2**62) - 1, 2**63 - 1),
    "single": ("real", -0.25, 1.5),
    "ratio": ("double precision", -(2.0**100), 0.5),
    "price": ("numeric(9, 2)", Decimal("-1.29"), Decimal("9999999.99")),
    "amount": ("numeric(18, 0)", Decimal(-128), Decimal(10**18 - 1)),
    "balance": ("numeric(38, 10)", Decimal("-1234567890123456789.0123456789"), Decimal("0.0000000128")),
    "label": ("text", "a/b=c %20'\"", "größe " * 30),
    "content": ("bytea", b"\x00\xff", b"\xff" * 5),
    "day": ("date", date(1969, 12, 31), date(2026, 3, 1)),
    "clock": ("time", time(0), time(23, 59, 59, 999_999)),
    "local": ("timestamp", datetime(1969, 12, 31, 23, 59, 59, 999_999), datetime(2026, 3, 1, 0, 0, 0, 1)),
    "instant": (
        "timestamptz",
        datetime(1900, 1, 1, 0, 30, tzinfo=UTC),
        datetime(2026, 3, 1, 23, 0, 0, 1500, UTC),
    ),
}
NESTED_ROWS_SQL = """
    SELECT 1 AS id, ARRAY[1, NULL] AS numbers, ROW('a', ARRAY[1.5::numeric(4, 1)]) AS item,
        map(ARRAY['k', 'l'], ARRAY[DATE '2026-03-01', NULL]) AS dates
    UNION ALL SELECT 2, NULL, NULL, NULL
"""
NESTED_ROWS = [
    (1, [1, None], {"f1": "a", "f2": [Decimal("1.5")]}, [("k", date(2026, 3, 1)), ("l", None)]),
    (2, None, None, None),
]


def build_typed_rows(names: Sequence[str]) -> tuple[str, list[Row]]:
    """Return a query of `id` and the columns `names` of `WRITTEN_VALUES`, and its rows."""
    types, *values = zip(*(WRITTEN_VALUES[name] for name in names), strict=True)
    rows = [(id_, *row) for id_, row in enumerate([*values, [None] * len(names)], 1)]
    texts = [
        ", ".join(
            f"({Literal(value).as_string()})::{type_}"
            for value, type_ in zip(row, ["integer", *types], strict=True)
        )
        for row in rows
    ]
    return f"SELECT * FROM (VALUES ({'), ('.join(texts)})) AS v (id, {', '.join(names)})", rows
