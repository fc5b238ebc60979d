"""The tables that the plans read. Each has a unique, dense `id` from 0."""

from dataclasses import dataclass
from pathlib import Path

import duckdb


@dataclass(frozen=True)
class Column:
    sql: str
    is_text: bool = False
    mean_bytes: float = 8
    max_bytes: int = 8


def build_text(sql: str, mean_bytes: float, max_bytes: int | None = None) -> Column:
    return Column(sql, True, mean_bytes, max_bytes or int(mean_bytes))


@dataclass(frozen=True)
class Table:
    name: str
    row_count: int
    columns: list[Column]
    """Named `c0`, `c1` and so on."""


NARROW_COLUMNS = [
    Column("(hash(id) % 50000)::bigint"),
    Column("nullif(hash(id + 1) % 1000, 0)::bigint"),
    build_text("md5(id::text)", 32),
    build_text("['air', 'ground', 'freight'][1 + id % 3]", 6),
]
WIDE_COLUMNS = [
    build_text(f"md5((id * {index} % 500)::text)", 32)
    if index % 3 == 0
    else Column(f"(hash(id, {index}) % 100000)::bigint")
    for index in range(600)
]
LONG_COLUMNS = [
    build_text("repeat(md5(id::text), (1 + hash(id) % 30000)::int)", 480_000, 960_000),
    build_text("repeat(md5(id::text), CASE WHEN id % 16 = 3 THEN 90000 ELSE 2 END)", 180_000, 2_880_000),
]
OUTLIER_COLUMN = build_text(
    "repeat(md5(id::text), CASE WHEN id % 9000 = 7 THEN 20000 ELSE 1 END)", 110, 640_000
)

TABLES = [
    Table("small", 3000, NARROW_COLUMNS),
    Table("medium", 100_000, NARROW_COLUMNS),
    Table("large", 2_000_000, NARROW_COLUMNS),
    Table("wide", 4000, WIDE_COLUMNS),
    Table("long_values", 64, NARROW_COLUMNS + LONG_COLUMNS),
    Table("outliers", 50_000, [*NARROW_COLUMNS, OUTLIER_COLUMN]),
]


def write_tables(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.execute("SET enable_progress_bar = false")
        for table in TABLES:
            columns = ", ".join(f"{column.sql} AS c{index}" for index, column in enumerate(table.columns))
            rows = connection.sql(f"SELECT id, {columns} FROM range({table.row_count}) t(id)")
            rows.write_parquet(str(directory / f"{table.name}.parquet"))
