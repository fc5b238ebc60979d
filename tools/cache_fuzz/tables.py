"""Tables that change, and the same tables in DuckDB.

Each row holds one key in several types. Keys repeat in both tables, and are NULL, unmatched or hot.
"""

import itertools
import random
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Endpoint
from harness.reference import use_postgres_dialect

KEY_COUNT = 20_000
DAY_COUNT = 4
# Disjoint, so that no join of the two tables is quadratic.
HOT_KEYS: dict[str, list[int | None]] = {"fact": [None, 0, 1, 2, 3], "parent": [4, 5, 6]}
FIRST_ORDINARY_KEY = 7
ROW_COUNTS = [0, 1, 300, 3000, 3000, 12_000]
MAX_FILE_COUNT = 16
ROWS_SQL = """SELECT id, v, g, key::int AS k32, key AS k64,
        repeat('a long prefix of a name ', key % 2) || key AS name,
        (key / 50)::smallint AS high, nullif(key % 50, 49)::int AS low,
        key::decimal(9, 2) AS cents, key::decimal(24, 4) AS mills,
        CASE WHEN key = 0 AND id % 2 = 0 THEN '-0'::double ELSE key END AS ratio,
        TIMESTAMP '2026-01-01' + to_minutes(30 * (key % 3000)) + to_years((key / 3000)::int) AS moment,
        moment AT TIME ZONE 'UTC' AS instant
    FROM drawn"""
# A partition value without an offset is in the session's time zone.
ZONED_TABLE_SQL = "CREATE EXTERNAL TABLE zoned PARTITIONED BY (day timestamptz) LOCATION '{}'"


class Tables:
    """`fact` and `parent` are directories. `zoned` has the files of `fact`, and `stored` is managed."""

    def __init__(self, directory: Path, rng: random.Random) -> None:
        self.directory, self.rng, self.file_numbers = directory, rng, itertools.count()
        self.reference = use_postgres_dialect(duckdb.connect(config={"threads": 2}))
        for name, file_count in [("fact", 8), ("parent", 4)]:
            for _ in range(file_count):
                self.add_file(name, 3000)
            source = f"read_parquet('{directory / name}/*/*.parquet', hive_partitioning = true)"
            self.reference.execute(f"CREATE VIEW {name} AS SELECT * FROM {source}")
        self.reference.execute("CREATE VIEW zoned AS SELECT * REPLACE (day::timestamptz AS day) FROM fact")

    def create_catalog_tables(self, endpoint: Endpoint) -> None:
        endpoint.execute(ZONED_TABLE_SQL.format(self.directory / "fact"))
        self.execute_on_both(endpoint, "CREATE TABLE stored AS SELECT * FROM parent")

    def execute_on_both(self, endpoint: Endpoint, sql: str) -> None:
        endpoint.execute(sql)
        self.reference.execute(sql)

    def list_files(self, name: str) -> list[Path]:
        return sorted((self.directory / name).glob("*/*.parquet"))

    def add_file(self, name: str, row_count: int, hot_fraction: float = 0) -> None:
        if len(self.list_files(name)) >= MAX_FILE_COUNT:
            self.remove_file(name)
        generator, hot_key = np.random.default_rng(self.rng.getrandbits(64)), self.rng.choice(HOT_KEYS[name])
        keys = generator.integers(KEY_COUNT, size=row_count)
        # Every key that can become hot also occurs in files where it is not.
        keys[:FIRST_ORDINARY_KEY] = np.arange(FIRST_ORDINARY_KEY)[:row_count]
        is_null, is_hot = generator.random(row_count) < 0.002, generator.random(row_count) < hot_fraction
        if hot_key is None:
            is_null |= is_hot
        else:
            keys[is_hot] = hot_key
        columns = {
            "id": generator.integers(1 << 50, size=row_count),
            "v": pa.array(
                generator.integers(100, size=row_count), pa.int32(), generator.random(row_count) < 0.1
            ),
            "g": pa.array(generator.integers(12, size=row_count), pa.int32()),
            "key": pa.array(keys, mask=is_null),
        }
        rows = self.reference.register("drawn", pa.table(columns)).sql(ROWS_SQL).to_arrow_table()
        partition = f"day=2026-01-0{self.rng.randint(1, DAY_COUNT)}"
        write_file(self.directory / name / partition / f"{next(self.file_numbers)}.parquet", rows)

    def remove_file(self, name: str) -> None:
        if len(paths := self.list_files(name)) > 2:
            self.rng.choice(paths).unlink()

    def replace_file(self, name: str) -> None:
        """Give a file's rows each other's `id` and `g`, which keeps its size and statistics."""
        path = self.rng.choice(self.list_files(name))
        rows, size = pq.ParquetFile(path).read(), path.stat().st_size
        order = np.random.default_rng(self.rng.getrandbits(64)).permutation(len(rows))
        for column in ("id", "g"):
            rows = rows.set_column(rows.schema.get_field_index(column), column, rows[column].take(order))
        write_file(path, rows)
        assert path.stat().st_size == size

    def change_stored_table(self, endpoint: Endpoint) -> None:
        rows_sql = f"SELECT * FROM parent WHERE g % 3 = {self.rng.randrange(3)}"
        statements = [
            f"INSERT INTO stored {rows_sql}",
            f"TRUNCATE stored; INSERT INTO stored {rows_sql}",
            f"CREATE OR REPLACE TABLE stored AS {rows_sql}",
            """ALTER TABLE stored RENAME v TO renamed; ALTER TABLE stored RENAME g TO v;
            ALTER TABLE stored RENAME renamed TO g""",
        ]
        self.execute_on_both(endpoint, self.rng.choice(statements))


def write_file(path: Path, rows: pa.Table) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    hidden_path = path.with_name(".staging")
    pq.write_table(rows.combine_chunks(), hidden_path, 5000, compression="none", use_dictionary=False)
    hidden_path.replace(path)
