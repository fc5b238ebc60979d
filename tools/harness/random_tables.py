"""Small seeded tables with skewed, NULL-heavy and awkward values, for comparing SQL with a reference."""

import random
from collections.abc import Callable
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

ROW_COUNTS = {"a": 60, "b": 30, "c": 9, "empty": 0}
NULL_FRACTION = 0.2
FILE_COUNT = 3
LONG_PREFIX = "a key with a prefix that is too long to be inlined "


def draw_skewed(rng: random.Random) -> int:
    return min(int(rng.paretovariate(0.7)) - 1, 9)


COLUMNS: dict[str, tuple[pa.DataType, Callable[[random.Random], object]]] = {
    "k": (pa.int32(), draw_skewed),
    "j": (pa.int64(), lambda rng: rng.randint(-3, 9)),
    "n": (pa.int16(), lambda rng: rng.randint(0, 3)),
    "wide": (pa.int64(), lambda rng: draw_skewed(rng) << 40),
    "d": (pa.decimal128(9, 2), lambda rng: Decimal(rng.randint(-4, 20)) / 4),
    "f": (pa.float64(), lambda rng: rng.randint(-8, 40) / 8),
    "s": (pa.string(), lambda rng: rng.choice(["", "x", LONG_PREFIX]) + "abcdefghij"[: draw_skewed(rng)]),
    "t": (pa.timestamp("us"), lambda rng: datetime(2026, 1, 1) + timedelta(hours=7 * rng.randint(0, 20))),
    "flag": (pa.bool_(), lambda rng: rng.random() < 0.6),
}


def write_random_tables(directory: Path, seed: int = 0) -> None:
    """Write the tables of `ROW_COUNTS`. Each has a unique, non-NULL `id`, and `COLUMNS`."""
    rng = random.Random(seed)
    for name, row_count in ROW_COUNTS.items():
        columns = {"id": pa.array(range(row_count), pa.int64())}
        for column, (data_type, draw) in COLUMNS.items():
            values = [None if rng.random() < NULL_FRACTION else draw(rng) for _ in range(row_count)]
            columns[column] = pa.array(values, data_type)
        (directory / name).mkdir(parents=True)
        for index in range(FILE_COUNT):
            rows = pa.table(columns).slice(index * row_count // FILE_COUNT, row_count // FILE_COUNT)
            pq.write_table(rows, directory / name / f"{index}.parquet")
