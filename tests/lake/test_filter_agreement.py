"""Pruning changes no answer: each predicate selects the same rows in `WHERE` as in an aggregate's `FILTER`.

The tables come from real writers, with options that leave their statistics and partition values incomplete.
"""

import math
import random
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import ColumnProperties, WriterProperties, convert_to_deltalake, write_deltalake

FILE_COUNT = 6
ROW_GROUP_SIZE = 2
COMPOUND_PREDICATE_COUNT = 30
REGIONS = ["CH", "DE", "FR"]
# By column, its type and its values other than NULL.
COLUMNS = {
    "region": (pa.string(), REGIONS),
    "quantity": (pa.int64(), [-(2**40), 0, 7]),
    "ratio": (pa.float64(), [-0.5, 0.1, math.nan]),
    "price": (pa.decimal128(20, 2), [Decimal("-0.01"), Decimal("123456789012345678.91")]),
    "note": (pa.string(), ["", "delivered to a neighbour", "lost", "z" * 5000]),
    "is_fragile": (pa.bool_(), [False, True]),
    "day": (pa.date32(), [date(1969, 12, 31), date(2026, 3, 1)]),
    "scanned_at": (
        pa.timestamp("us", "UTC"),
        [datetime(2026, 3, 1, 0, 0, 0, digits, UTC) for digits in (1, 999)],
    ),
}
NESTED_TYPE = pa.struct({"region": pa.string()})
SCHEMA = pa.schema(
    {"id": pa.int64()}
    | {name: data_type for name, (data_type, _) in COLUMNS.items()}
    | {"destination": NESTED_TYPE, "stops": pa.list_(NESTED_TYPE)}
)
OPERANDS = {name: values for name, (_, values) in COLUMNS.items()}
OPERANDS |= {"(destination).region": REGIONS, "(stops[1]).region": REGIONS}


def generate_files(generator):
    """A file has few values of each column, so that its statistics exclude others."""
    for index in range(FILE_COUNT):
        ids = range(index * 6, index * 6 + 6)
        columns = {
            name: generator.choices(generator.sample([*values, None], 2), k=len(ids))
            for name, (_, values) in COLUMNS.items()
        }
        columns["region"] = generator.choices([REGIONS[index % 3], None], [3, 1], k=len(ids))
        columns["destination"] = [{"region": generator.choice([*REGIONS, None])} for _ in ids]
        columns["stops"] = [[{"region": generator.choice(REGIONS)}] for _ in ids]
        yield pa.table({"id": ids} | columns, SCHEMA)


def write_plain_files(directory, files, **options):
    directory.mkdir(exist_ok=True)
    for index, rows in enumerate(files):
        path = directory / f"{index}.parquet"
        pq.write_table(rows, path, row_group_size=ROW_GROUP_SIZE, write_statistics=index % 3 > 0, **options)
        yield f"file://{path}"


def write_directory(directory, files, _):
    for rows in files:
        pq.write_to_dataset(rows, directory, partition_cols=["region"], row_group_size=ROW_GROUP_SIZE)


def write_delta(directory, files, _):
    for index, rows in enumerate(files):
        properties = WriterProperties(
            max_row_group_size=ROW_GROUP_SIZE,
            default_column_properties=ColumnProperties(statistics_enabled="CHUNK" if index % 3 else "NONE"),
        )
        write_deltalake(directory, rows, mode="append", partition_by=["region"], writer_properties=properties)


def convert_delta(directory, files, _):
    list(write_plain_files(directory, files))
    convert_to_deltalake(directory)


def write_iceberg(_, files, create_iceberg):
    writer = create_iceberg(SCHEMA.empty_table(), "region")
    writer.transaction().set_properties(
        {"write.parquet.row-group-limit": ROW_GROUP_SIZE}
    ).commit_transaction()
    for rows in files:
        writer.append(rows)


def import_iceberg(directory, files, create_iceberg):
    writer = create_iceberg(SCHEMA.empty_table(), "region")
    writer.add_files(list(write_plain_files(directory, files)))


def generate_predicates(generator):
    predicates = []
    for operand, values in OPERANDS.items():
        predicates += [f"{operand} IS NULL", f"{operand} IS NOT NULL"]
        for value in values:
            operator = generator.choice(["<", ">", "<>", "<=", ">="])
            predicates += [f"{operand} = '{value}'", f"{operand} {operator} '{value}'"]
    forms = ["{} AND {}", "{} OR {}", "NOT ({} AND {})", "({} OR {}) IS NOT TRUE"]
    return predicates + [
        generator.choice(forms).format(*generator.sample(predicates, 2))
        for _ in range(COMPOUND_PREDICATE_COUNT)
    ]


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(
    "write", [write_directory, write_delta, convert_delta, write_iceberg, import_iceberg]
)
@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_where_agrees_with_filter(table, create_iceberg, write, seed):
    generator = random.Random(seed)
    files = list(generate_files(generator))
    write(table.directory, files, create_iceberg)
    expected_regions = pa.concat_tables(files)["region"].to_pylist()
    assert [region for (region,) in table.fetch_rows("SELECT region FROM @ ORDER BY id")] == expected_regions
    predicates = generate_predicates(generator)
    # The sum has one bit for each row.
    checksum = "sum(1::bigint << id::integer)"
    filtered = ", ".join(f"{checksum} FILTER (WHERE {predicate})" for predicate in predicates)
    with table.cluster.connect() as connection:
        expected_sums = connection.execute(f"SELECT {filtered} FROM {table.name}").fetchone()
        for predicate, expected in zip(predicates, expected_sums, strict=True):
            sql = f"SELECT {checksum} FROM {table.name} WHERE {predicate}"
            assert connection.execute(sql).fetchone() == (expected,), predicate[:200]
