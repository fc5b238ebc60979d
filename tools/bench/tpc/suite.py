"""Generates a suite, and compares its answers with DuckDB's."""

import fcntl
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
import psycopg

from harness.cluster import Endpoint, Row
from harness.process import REPOSITORY_ROOT
from harness.reference import connect_duckdb, use_postgres_dialect

SOURCE_DIRECTORY = Path(__file__).parent
DEFAULT_WORK_DIRECTORY = REPOSITORY_ROOT / "target/bench"
FLOAT_TOLERANCE = 1e-9
"""DuckDB divides and averages decimals in floating point. Only such values get this relative tolerance."""


@dataclass(frozen=True)
class Suite:
    table_directory: Path
    queries: dict[int, str]

    def connect_reference(self, thread_count: int) -> duckdb.DuckDBPyConnection:
        return use_postgres_dialect(connect_duckdb(self.table_directory, thread_count))


@dataclass(frozen=True)
class Outcome:
    seconds: float
    reference_seconds: float
    row_count: int
    failure: str | None


def create_directory_once(directory: Path, populate: Callable[[str], object]) -> None:
    directory.parent.mkdir(parents=True, exist_ok=True)
    with (directory.parent / f"{directory.name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not directory.exists():
            populate(staging_directory := tempfile.mkdtemp(dir=directory.parent))
            os.rename(staging_directory, directory)


def prepare_suite(name: str, scale: float, work_directory: Path = DEFAULT_WORK_DIRECTORY) -> Suite:
    """Install the generators and generate suite `name`, unless `work_directory` already has them."""
    packages, directory = work_directory / "tpc-generators", work_directory / f"{name}-{scale:g}"
    install = [sys.executable, "-m", "pip", "install", "-q", "-r", str(SOURCE_DIRECTORY / "requirements.txt")]
    generate = [sys.executable, str(SOURCE_DIRECTORY / "generate.py"), str(packages), name, str(scale)]
    environment = {**os.environ, "PYTHONPATH": str(packages)}
    create_directory_once(packages, lambda target: subprocess.check_call([*install, "--target", target]))
    create_directory_once(
        directory, lambda target: subprocess.check_call([*generate, target], env=environment)
    )
    return Suite(directory / "tables", dict(json.loads((directory / "queries.json").read_text())))


def is_same_value(actual: Any, expected: Any) -> bool:
    if isinstance(expected, float) and actual is not None:
        return math.isclose(actual, expected, rel_tol=FLOAT_TOLERANCE)
    return bool(actual == expected)


def find_difference(actual: Sequence[Row], expected: Sequence[Row]) -> str | None:
    if len(actual) != len(expected):
        return f"got {len(actual)} rows, expected {len(expected)}"
    for index, (row, expected_row) in enumerate(zip(actual, expected, strict=True)):
        if len(row) != len(expected_row) or not all(map(is_same_value, row, expected_row)):
            return f"row {index} is {row}, expected {expected_row}"
    return None


def break_ties(sql: str, column_count: int) -> str:
    """Extend the final ORDER BY of `sql` with every output column."""
    ordinals = "".join(f", {ordinal}" for ordinal in range(1, column_count + 1))
    return re.sub(r"(\s+LIMIT\s+\d+)?\s*;?\s*$", rf"{ordinals}\g<0>", sql, count=1, flags=re.IGNORECASE)


def check_query(endpoint: Endpoint, reference: duckdb.DuckDBPyConnection, sql: str) -> Outcome:
    """Time `sql` on both engines, and compare the rows in order."""
    start_time = time.monotonic()
    expected = reference.execute(sql).fetchall()
    reference_seconds = time.monotonic() - start_time
    try:
        with endpoint.connect() as connection:
            start_time = time.monotonic()
            rows = connection.execute(sql).fetchall()
            seconds = time.monotonic() - start_time
        difference = find_difference(rows, expected)
        if difference and len(rows) == len(expected) > 1:
            # SQL leaves the order of ties open, and with LIMIT also which of them are returned.
            sql = break_ties(sql, len(expected[0]))
            difference = find_difference(endpoint.fetch_rows(sql), reference.execute(sql).fetchall())
    except psycopg.Error as error:
        return Outcome(math.inf, reference_seconds, 0, f"failed with {error.sqlstate}: {error}")
    return Outcome(seconds, reference_seconds, len(rows), difference and f"wrong: {difference}")
