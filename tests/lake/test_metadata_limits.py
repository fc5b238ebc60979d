"""A log's file that is deeply nested, or that declares a huge size, fails only its own queries."""

import gzip
import itertools
import json
import os
import struct
import zlib
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.avro.codecs import KNOWN_CODECS

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_peak_rss_bytes
from harness.session import raises_sqlstate

DEPTH = 1_000_000
SYNC_MARKER = bytes(range(16))
AVRO_PATTERNS = ["snap-*.avro", "*-m0.avro"]


def encode_varint(value):
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7) if value > 0x7F else bytes([value])


def encode_long(value):
    return encode_varint(value << 1)


def encode_bytes(content):
    return encode_long(len(content)) + content


def encode_avro(field_types, block, codec=b"null", record_count=1):
    fields = [{"name": f"field_{index}", "type": type_} for index, type_ in enumerate(field_types)]
    schema = json.dumps({"type": "record", "name": "entry", "fields": fields}).encode()
    properties = b"".join(map(encode_bytes, [b"avro.schema", schema, b"avro.codec", codec]))
    header = b"Obj\x01" + encode_long(2) + properties + b"\x00" + SYNC_MARKER
    return header + encode_long(record_count) + encode_bytes(block) + SYNC_MARKER


def build_chain(length, width):
    """Return record types, each of which has `width` fields of the one before it."""
    names = ["null", *(f"link_{index}" for index in range(length))]
    return [
        {
            "type": "record",
            "name": name,
            "fields": [{"name": f"part_{index}", "type": previous} for index in range(width)],
        }
        for previous, name in itertools.pairwise(names)
    ]


def compress_zeros(mebibyte_count):
    compressor = zlib.compressobj(wbits=-15)
    chunk = compressor.compress(bytes(1 << 20)) + compressor.flush(zlib.Z_FULL_FLUSH)
    return chunk * mebibyte_count + compressor.flush()


AVRO_FILES = {
    "recursive type": (lambda: encode_avro([["null", "entry"]], b"\x02" * DEPTH + b"\x00"), "XX001"),
    "chain of types": (lambda: encode_avro(build_chain(1000, 1), b""), "XX001"),
    "doubling types": (lambda: encode_avro(build_chain(24, 2), b""), "54000"),
    "array of nulls": (
        lambda: encode_avro([{"type": "array", "items": "null"}], encode_long(40_000_000) + b"\x00"),
        "54000",
    ),
    "long fixed": (lambda: encode_avro([{"type": "fixed", "name": "id", "size": 1 << 60}], b""), "54000"),
    "empty records": (lambda: encode_avro([], b"", record_count=1 << 50), "54000"),
    "compressed zeros": (lambda: encode_avro(["long"], compress_zeros(2000), b"deflate"), "XX001"),
}


def check_failure(table, sqlstate, message=""):
    coordinator = table.cluster.coordinators[0]
    # This resets the peak, so that an earlier test's does not hide this one's.
    Path(f"/proc/{coordinator.pid}/clear_refs").write_text("5")
    earlier_peak_bytes = read_peak_rss_bytes(coordinator.pid)
    with raises_sqlstate(sqlstate, message):
        table.fetch_rows()
    assert read_peak_rss_bytes(coordinator.pid) - earlier_peak_bytes < 256 << 20


@pytest.mark.parametrize("pattern", AVRO_PATTERNS)
@pytest.mark.parametrize("name", AVRO_FILES)
@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_avro_file(table, create_iceberg, name, pattern):
    create_iceberg(pa.table({"id": [1]}))
    encode_file, sqlstate = AVRO_FILES[name]
    next(table.directory.glob(f"metadata/{pattern}")).write_bytes(encode_file())
    check_failure(table, sqlstate)


@pytest.mark.parametrize("action", ["metaData", "add"])
def test_nested_delta_commit(table, log, action):
    log.commit_schema({"id": "long"})
    commit = f'{{"commitInfo": {{"note": "\\"]]"}}}}\n{{"{action}": {"[" * DEPTH}{"]" * DEPTH}}}'
    (table.directory / f"_delta_log/{1:020}.json").write_text(commit)
    check_failure(table, "XX001")


def test_brackets_in_strings_are_no_nesting(table, log):
    log.commit_schema({"id": "long"})
    action = log.write_file("a.parquet", {"id": [1]})
    action["add"]["stats"] = '{"minValues": {"id": ' + "[" * DEPTH + "]" * DEPTH + "}}"
    log.commit_actions(action)
    assert table.fetch_ids("id = 1") == [1]


@pytest.mark.parametrize(("depth", "child_count"), [(100_000, 1), (1, 2**31 - 1)])
def test_schema_of_delta_checkpoint(table, log, depth, child_count):
    log.commit_schema({"id": "long"})
    # These are a root, groups and a leaf in Thrift's compact encoding.
    group = b"\x35\x02\x18\x01g\x15" + encode_long(child_count) + b"\x00"
    schema = b"\x48\x01r\x15\x02\x00" + group * depth + b"\x15\x02\x25\x02\x18\x01x\x00"
    footer = b"\x15\x02\x19\xfc" + encode_varint(depth + 2) + schema + b"\x16\x00\x19\x0c\x00"
    content = b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"
    (table.directory / f"_delta_log/{0:020}.checkpoint.parquet").write_bytes(content)
    check_failure(table, "XX001")


class SnappyCodec:
    """pyiceberg's own needs another package."""

    @staticmethod
    def compress(content):
        block = pa.compress(content, "snappy", asbytes=True) + struct.pack(">I", zlib.crc32(content))
        return block, len(block)


@pytest.mark.parametrize("codec", ["null", "gzip", "snappy", "zstd"])
def test_manifest_codecs(table, create_iceberg, codec, monkeypatch):
    monkeypatch.setitem(KNOWN_CODECS, "snappy", SnappyCodec)
    writer = create_iceberg(pa.table({"id": [1]}))
    writer.transaction().set_properties({"write.avro.compression-codec": codec}).commit_transaction()
    writer.append(pa.table({"id": [2]}))
    assert table.fetch_ids() == [1, 2]


@pytest.mark.parametrize(
    ("member", "item"), [(b"padding", b'{"":0},'), (b"snapshots", b"[[]],"), (b"padding", b" " * 120)]
)
def test_gzipped_metadata_is_parsed_within_the_budget(table, create_iceberg, member, item):
    create_iceberg(pa.table({"id": [1]}))
    path = max(table.directory.glob("metadata/*.metadata.json"))
    padding = b',"' + member + b'":[' + item * 2_000_000 + b"0]}"
    path.write_bytes(gzip.compress(path.read_bytes().rstrip()[:-1] + padding, 1))
    check_failure(table, "53200", path.name)


@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_huge_commit_is_not_read(table, log):
    log.commit_schema({"id": "long"})
    os.truncate(table.directory / f"_delta_log/{0:020}.json", (1 << 30) + 1)
    with raises_sqlstate("54000", "for a commit"):
        table.fetch_ids()


def test_checkpoint_pages_are_not_inflated_without_limit(table):
    write_deltalake(table.directory, pa.table({"id": [1]}))
    DeltaTable(table.directory).create_checkpoint()
    [path] = table.directory.glob("_delta_log/*.checkpoint.parquet")
    pq.write_table(pq.read_table(path), path, compression="zstd", use_dictionary=False)
    content, group = bytearray(path.read_bytes()), pq.read_metadata(path).row_group(0)
    for index in range(group.num_columns):
        # A data page that holds the rest of the chunk, and states 1 GiB.
        start, length = group.column(index).data_page_offset, group.column(index).total_compressed_size
        if group.column(index).path_in_schema == "add.path":
            header = b"\x15\x00\x15" + encode_long(1 << 30) + b"\x15" + encode_long(length) + b"\x00"
            content[start : start + len(header)] = header
    path.write_bytes(content)
    (table.directory / "_delta_log/_last_checkpoint").unlink()
    with raises_sqlstate("54000", "largest pages"):
        table.fetch_ids()


def test_long_dictionary_value_of_a_checkpoint_is_not_copied_for_each_row(table):
    write_deltalake(table.directory, pa.table({"id": [1]}))
    DeltaTable(table.directory).create_checkpoint()
    [path] = table.directory.glob("_delta_log/*.checkpoint.parquet")
    actions = pq.read_table(path)
    is_add = actions["add"].is_valid().to_pylist()
    actions = actions.take([*range(len(is_add)), *[is_add.index(True)] * 900]).combine_chunks()
    add = actions["add"].chunk(0)
    fields = {field.name: add.field(field.name) for field in add.type}
    fields["stats"] = pa.DictionaryArray.from_arrays([0] * len(add), [" " * (1 << 20)])
    add = pa.StructArray.from_arrays(fields.values(), fields, mask=add.is_null())
    actions = actions.set_column(actions.schema.get_field_index("add"), "add", add)
    pq.write_table(actions, path, store_schema=False, dictionary_pagesize_limit=4 << 20)
    (table.directory / "_delta_log/_last_checkpoint").unlink()
    check_failure(table, "54000", "the strings of 1000 of its rows")


@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_file_lists_of_earlier_versions_are_limited_by_the_budget(table, log, data, tmp_path):
    def build_union(version_count):
        parts = (f"SELECT id FROM {table.name} VERSION AS OF {index + 1}" for index in range(version_count))
        return " UNION ALL ".join(f"{part} WHERE day = 1" for part in parts)

    log.commit_schema({"id": "long", "day": "long"}, ["day"])
    action = log.write_file("selected", {"id": [1]}, partitionValues={"day": "1"})
    skipped = action["add"] | {"partitionValues": {"day": "2"}}
    log.commit_actions(action, *({"add": skipped | {"path": str(index)}} for index in range(50_000)))
    for _ in range(100):
        log.commit_actions({"commitInfo": {}})
    config = ClusterConfig(data=data.url, worker_count=1, coordinator_arguments=["--memory-budget=640MiB"])
    with Cluster(config, tmp_path / "state") as cluster:
        with raises_sqlstate("53200", "file lists"):
            cluster.execute(build_union(100))
        assert read_peak_rss_bytes(cluster.coordinators[0].pid) < 1280 << 20
        assert cluster.fetch_rows(build_union(2)) == [(1,), (1,)]


@pytest.mark.parametrize("data", ["directory"], indirect=True)
@pytest.mark.parametrize("damage", ["value count", "path"])
def test_damaged_checkpoint_page_is_reported_as_corruption(table, damage):
    write_deltalake(table.directory, pa.table({"id": [1, 2, 3], "part": [1, 2, 3]}), partition_by="part")
    DeltaTable(table.directory).create_checkpoint()
    [path] = table.directory.glob("_delta_log/*.checkpoint.parquet")
    pq.write_table(pq.read_table(path), path, compression="none")
    content, group = bytearray(path.read_bytes()), pq.read_metadata(path).row_group(0)
    [chunk] = (
        each for each in map(group.column, range(group.num_columns)) if each.path_in_schema == "add.path"
    )
    start = chunk.dictionary_page_offset
    if damage == "value count":
        content[content.index(b"\x4c\x15\x06", start) + 2] = 0x7E
    else:
        content[content.index(b"part-", start)] = 0
    path.write_bytes(content)
    (table.directory / "_delta_log/_last_checkpoint").unlink()
    check_failure(table, "XX001")
