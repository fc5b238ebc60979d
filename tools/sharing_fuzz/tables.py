"""Seeded tables whose keys repeat on both sides of a join, and are NULL, unmatched or hot."""

import random
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

DAY_COUNT = 4
KEY_COUNT = 3000
FACT_ROWS_PER_DAY = 3000
PARENT_ROW_COUNT = 4000
HOT_KEY = 7
HOT_ROW_COUNT = 50_000
HEAVY_KEY = 11
"""Its rows have so large a payload that neither side of a join fits in a task's scratch."""
HEAVY_ROW_COUNT = 48
HEAVY_PAYLOAD_BYTES = 50_000
CATEGORIES = ["a", "b", "c", "a category that is too long to be inlined", None]


def draw_keys(rng: random.Random, row_count: int) -> list[int | None]:
    return [None if rng.random() < 0.03 else rng.randrange(KEY_COUNT) for _ in range(row_count)]


def write_rows(path: Path, keys: list[int | None], key_type: pa.DataType, rng: random.Random) -> None:
    """Write one row for each of `keys`, which it holds in several types."""
    key_columns = {
        "k": (key_type, lambda key: key),
        "wide": (pa.int64(), lambda key: key << 40),
        "name": (pa.string(), lambda key: f"{'a long prefix of a name ' * (key % 2)}{key}"),
        "high": (pa.int16(), lambda key: key // 50),
        "low": (pa.int32(), lambda key: key % 50),
        "amount": (pa.decimal128(9, 2), lambda key: Decimal(key) / 4),
        "ratio": (pa.float64(), lambda key: key / 8),
        "moment": (pa.timestamp("us"), lambda key: datetime(2026, 1, 1) + timedelta(hours=key)),
    }
    columns = {
        name: pa.array([None if key is None else convert(key) for key in keys], data_type)  # type: ignore[no-untyped-call]
        for name, (data_type, convert) in key_columns.items()
    }
    payload_sizes = [HEAVY_PAYLOAD_BYTES if key == HEAVY_KEY else 4 for key in keys]
    columns |= {
        "id": pa.array([rng.getrandbits(50) for _ in keys]),
        "v": pa.array([None if rng.random() < 0.1 else rng.randrange(100) for _ in keys], pa.int32()),
        "g": pa.array([rng.randrange(12) for _ in keys], pa.int32()),
        "category": pa.array(rng.choices(CATEGORIES, k=len(keys)), pa.string()),
        "instant": pa.array([rng.randrange(1 << 39) for _ in keys], pa.timestamp("us", "UTC")),
        "payload": pa.array([rng.randbytes(size // 2).hex() for size in payload_sizes]),
    }
    path.parent.mkdir(parents=True, exist_ok=True)
    hidden_path = path.with_name(f".{path.name}")
    pq.write_table(pa.table(columns), hidden_path)
    hidden_path.rename(path)


def append_facts(directory: Path, name: str, rng: random.Random) -> Path:
    path = directory / "fact" / f"day={rng.randrange(DAY_COUNT + 1)}" / f"{name}.parquet"
    write_rows(path, draw_keys(rng, 200), pa.int32(), rng)
    return path


def write_tables(directory: Path, seed: int) -> None:
    rng = random.Random(seed)
    for day in range(DAY_COUNT):
        keys = draw_keys(rng, FACT_ROWS_PER_DAY) + [HOT_KEY] * (HOT_ROW_COUNT if day == 1 else 0)
        keys += [HEAVY_KEY] * (HEAVY_ROW_COUNT // DAY_COUNT)
        rng.shuffle(keys)
        write_rows(directory / "fact" / f"day={day}" / "0.parquet", keys, pa.int32(), rng)
    for index in range(2):
        keys = [*draw_keys(rng, PARENT_ROW_COUNT // 2), HOT_KEY, *[HEAVY_KEY] * (HEAVY_ROW_COUNT // 2)]
        write_rows(directory / "parent" / f"{index}.parquet", keys, pa.int64(), rng)
    write_rows(directory / "lookup" / "0.parquet", [*range(10), 3, None], pa.int32(), rng)
