"""The list layouts of early Parquet writers, which pyarrow reads but cannot write."""

import itertools
import struct

import pyarrow.parquet as pq
import pytest

REQUIRED, OPTIONAL, REPEATED = range(3)
INT32, LIST, PLAIN, RLE = 1, 3, 0, 3
ROW_COUNT = 3

# The name, repetition and converted type of each schema element, from the column to its leaf. Then the rows.
NUMBERS, STRUCTS = [[1, 2], [], [3]], [[{"x": 1}, {"x": 2}], [], [{"x": 3}]]
LAYOUTS = {
    "repeated_leaf": ([("a", REPEATED, None)], NUMBERS),
    "repeated_group": ([("a", REPEATED, None), ("x", REQUIRED, None)], STRUCTS),
    "two_levels": ([("a", REQUIRED, LIST), ("element", REPEATED, None)], NUMBERS),
    "avro": ([("a", REQUIRED, LIST), ("array", REPEATED, None), ("x", REQUIRED, None)], STRUCTS),
    "thrift": ([("a", REQUIRED, LIST), ("a_tuple", REPEATED, None), ("x", REQUIRED, None)], STRUCTS),
    "hive": ([("a", REQUIRED, LIST), ("bag", REPEATED, None), ("x", REQUIRED, None)], NUMBERS),
}


class Int64(int):
    pass


def encode_thrift(value):
    """Return the type and the bytes of `value` in the compact protocol. A struct is a dict by field id."""
    if isinstance(value, int):
        assert 0 <= value < 64, "the varint needs more than one byte"
        return 6 if isinstance(value, Int64) else 5, bytes([2 * value])
    if isinstance(value, str):
        return 8, bytes([len(value)]) + value.encode()
    if isinstance(value, list):
        types, elements = zip(*map(encode_thrift, value), strict=True)
        return 9, bytes([len(value) << 4 | types[0]]) + b"".join(elements)
    content = b""
    field_ids = [field_id for field_id, field in value.items() if field is not None]
    for previous_id, field_id in itertools.pairwise([0, *field_ids]):
        field_type, field_bytes = encode_thrift(value[field_id])
        content += bytes([field_id - previous_id << 4 | field_type]) + field_bytes
    return 12, content + b"\0"


def encode_levels(levels):
    return struct.pack("<I", 2 * len(levels)) + b"".join(bytes([2, level]) for level in levels)


def encode_file(path):
    """The field ids are those of parquet.thrift."""
    body = encode_levels([0, 1, 0, 0]) + encode_levels([1, 1, 0, 1]) + struct.pack("<3i", 1, 2, 3)
    page = encode_thrift({1: 0, 2: len(body), 3: len(body), 5: {1: 4, 2: PLAIN, 3: RLE, 4: RLE}})[1] + body
    *groups, leaf = path
    schema = [
        {4: "schema", 5: 1},
        *({3: repetition, 4: name, 5: 1, 6: converted_type} for name, repetition, converted_type in groups),
        {1: INT32, 3: leaf[1], 4: leaf[0]},
    ]
    size, offset, names = Int64(len(page)), Int64(4), [name for name, _, _ in path]
    column = {1: INT32, 2: [PLAIN, RLE], 3: names, 4: 0, 5: Int64(4), 6: size, 7: size, 9: offset}
    row_group = {1: [{2: offset, 3: column}], 2: size, 3: Int64(ROW_COUNT)}
    footer = encode_thrift({1: 1, 2: schema, 3: Int64(ROW_COUNT), 4: [row_group]})[1]
    return b"PAR1" + page + footer + struct.pack("<I", len(footer)) + b"PAR1"


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    for name, (path, _) in LAYOUTS.items():
        (directory / f"{name}.parquet").write_bytes(encode_file(path))
    return directory


@pytest.mark.parametrize("name", LAYOUTS)
def test_layout_equals_pyarrow(cluster, data, name):
    expected_rows = LAYOUTS[name][1]
    assert pq.read_table(data / f"{name}.parquet")["a"].to_pylist() == expected_rows
    assert cluster.fetch_rows(f"SELECT to_json(a) FROM {name} ORDER BY cardinality(a)") == [
        (row,) for row in sorted(expected_rows, key=len)
    ]
