"""Small tables with skewed, NULL-heavy and awkward keys."""

import math
from collections.abc import Callable
from datetime import date, timedelta
from decimal import Decimal
from enum import Enum
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq


class Kind(Enum):
    """A class of mutually comparable types."""

    INTEGER = "integer"
    DECIMAL = "decimal"
    FLOAT = "float"
    TEXT = "text"
    DATE = "date"
    BOOLEAN = "boolean"


ROW_COUNTS = {"large": 6000, "medium": 1000, "small": 120, "tiny": 7, "empty": 0}
COLUMN_KINDS = {
    "id": Kind.INTEGER,
    "skewed": Kind.INTEGER,
    "shifted": Kind.INTEGER,
    "narrow": Kind.INTEGER,
    "amount": Kind.DECIMAL,
    "ratio": Kind.FLOAT,
    "label": Kind.TEXT,
    "created": Kind.DATE,
    "flag": Kind.BOOLEAN,
}
TEXT_PREFIX = "parcel/with/a/long/common/prefix/"
FILE_COUNT = 3


def format_label(key: int) -> str:
    return {1: "", 2: "é", 3: "short"}.get(key, f"{TEXT_PREFIX}{key}")


def build_table(random: Random, row_count: int, decimal_scale: int) -> pa.Table:
    def draw_column(convert: Callable[[int], object], data_type: pa.DataType) -> pa.Array:
        """A fifth of the values are NULL, and key 0 has a seventh of the others."""
        keys = (int(50 * random.random() ** 2) for _ in range(row_count))
        return pa.array([None if random.random() < 0.2 else convert(key) for key in keys], data_type)

    # Multiples of 0.25 add up exactly, so DuckDB's sums do not depend on its order of addition.
    special_floats = {1: -0.0, 48: math.nan, 49: -math.nan}
    return pa.table(
        {
            "id": pa.array(random.sample(range(row_count), row_count), pa.int64()),
            "skewed": draw_column(int, pa.int32()),
            "shifted": draw_column(lambda key: key << 32, pa.int64()),
            "narrow": draw_column(lambda key: 10 - key, pa.int16()),
            "amount": draw_column(lambda key: Decimal(key) / 2, pa.decimal128(12, decimal_scale)),
            "ratio": draw_column(lambda key: special_floats.get(key, key / 4), pa.float64()),
            "label": draw_column(format_label, pa.string()),
            "created": draw_column(lambda key: date(2026, 1, 20) + timedelta(key), pa.date32()),
            "flag": draw_column(lambda key: key < 10, pa.bool_()),
        }
    )


def write_tables(directory: Path, seed: int) -> None:
    random = Random(seed)
    for index, (name, row_count) in enumerate(ROW_COUNTS.items()):
        table = build_table(random, row_count, decimal_scale=1 + index % 3)
        (directory / name).mkdir(parents=True)
        file_row_count = math.ceil(row_count / FILE_COUNT)
        for part in range(FILE_COUNT):
            rows = table.slice(part * file_row_count, file_row_count)
            # Parquet statistics omit NaN, and DuckDB prunes by them as if there were none.
            has_statistics = [column for column in COLUMN_KINDS if column != "ratio"]
            path = directory / name / f"{part}.parquet"
            pq.write_table(rows, path, row_group_size=500, write_statistics=has_statistics)
