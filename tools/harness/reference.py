"""DuckDB as the single-node reference, and comparison of whole results."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import islice
from pathlib import Path
from typing import Any

import duckdb

from harness.cluster import Endpoint, Row


def connect_duckdb(data_directory: Path, thread_count: int = 2) -> duckdb.DuckDBPyConnection:
    """Open DuckDB with one view for each table that `--data data_directory` gives Plimsoll."""
    connection = duckdb.connect(config={"threads": thread_count, "autoinstall_known_extensions": False})
    connection.execute("SET enable_progress_bar = false")
    for path in sorted(data_directory.iterdir()):
        if path.is_dir():
            connection.read_parquet(f"{path}/**/*.parquet").create_view(path.name)
        elif path.suffix == ".parquet":
            connection.read_parquet(str(path)).create_view(path.stem)
    return connection


def use_postgres_dialect(connection: duckdb.DuckDBPyConnection) -> duckdb.DuckDBPyConnection:
    """Give `connection` PostgreSQL's integer division and NULL ordering."""
    connection.execute("SET integer_division = true")
    return connection.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")


def normalize_row(row: Sequence[Any]) -> Row:
    """Replace NaN, which Python considers unequal to itself."""
    return tuple("NaN" if isinstance(value, float) and math.isnan(value) else value for value in row)


def assert_same_rows(actual: Sequence[Row], expected: Sequence[Row], *, ordered: bool = False) -> None:
    """Compare two results exactly, as multisets or, if `ordered`, as sequences."""
    actual, expected = list(map(normalize_row, actual)), list(map(normalize_row, expected))
    actual_counts, expected_counts = Counter(actual), Counter(expected)
    if actual_counts.items() != expected_counts.items():
        missing, unexpected = expected_counts - actual_counts, actual_counts - expected_counts
        raise AssertionError(
            f"got {len(actual)} rows, expected {len(expected)}\n"
            f"{missing.total()} missing, such as {list(islice(missing, 5))}\n"
            f"{unexpected.total()} unexpected, such as {list(islice(unexpected, 5))}"
        )
    if ordered and actual != expected:
        index = next(index for index, row in enumerate(actual) if row != expected[index])
        raise AssertionError(f"row {index} is {actual[index]}, expected {expected[index]}")


def assert_matches_duckdb(
    endpoint: Endpoint, reference: duckdb.DuckDBPyConnection, sql: str, *, ordered: bool = False
) -> list[Row]:
    """Run `sql` on both engines, compare the results and return Plimsoll's. Safe to call from any thread."""
    rows = endpoint.fetch_rows(sql)
    assert_same_rows(rows, reference.cursor().execute(sql).fetchall(), ordered=ordered)
    return rows
