"""Checks each of Plimsoll's answers against DuckDB's, whose digests are cached by data set and SQL text."""

import os
import sqlite3
from collections.abc import Collection
from pathlib import Path

import duckdb
from xxhash import xxh3_128_hexdigest

from bench.client import compute_digest
from bench.engines import Sample, create_pinned_executor
from harness.workload import Query

CACHE_PATH = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "plimsoll/digests.sqlite"
HEAVY_QUERY_CONCURRENCY = 2


def compute_data_fingerprint(data_directory: Path) -> str:
    statuses = [(path, path.stat()) for path in sorted(data_directory.resolve().rglob("*.parquet"))]
    files = [(str(path), status.st_size, status.st_mtime_ns) for path, status in statuses]
    return xxh3_128_hexdigest(repr((duckdb.__version__, files)).encode())


def load_expected_digests(
    queries: set[Query], reference: duckdb.DuckDBPyConnection, data_directory: Path, cores: Collection[int]
) -> dict[str, str]:
    """Return digests by SQL text, running on DuckDB the queries that are not in the cache."""
    CACHE_PATH.parent.mkdir(parents=True, exist_ok=True)
    cache = sqlite3.connect(CACHE_PATH, isolation_level=None, timeout=60)
    cache.execute("PRAGMA synchronous = OFF")
    cache.execute("CREATE TABLE IF NOT EXISTS digests (data, sql, digest, PRIMARY KEY (data, sql))")
    fingerprint = compute_data_fingerprint(data_directory)
    digests = dict(cache.execute("SELECT sql, digest FROM digests WHERE data = ?", [fingerprint]))
    uncached = [query for query in queries if query.sql not in digests]
    if uncached:
        print(f"Computing {len(uncached)} reference answers with DuckDB", flush=True)

    def compute_expected_digest(query: Query) -> str:
        rows = reference.cursor().execute(f"SELECT COLUMNS(*)::VARCHAR FROM ({query.sql})").fetchall()
        return compute_digest(rows, query.is_ordered)

    for name in {query.name for query in uncached}:
        group = [query for query in uncached if query.name == name]
        concurrency = len(cores) if name == "depot_day" else HEAVY_QUERY_CONCURRENCY
        with create_pinned_executor(concurrency, cores) as executor:
            for query, digest in zip(group, executor.map(compute_expected_digest, group), strict=True):
                digests[query.sql] = digest
                cache.execute("REPLACE INTO digests VALUES (?, ?, ?)", [fingerprint, query.sql, digest])
    return digests


def find_wrong_answers(
    samples: list[Sample], reference: duckdb.DuckDBPyConnection, data_directory: Path, cores: Collection[int]
) -> list[str]:
    answers = [(sample.query, sample.digest.result()) for sample in samples if sample.digest]
    expected = load_expected_digests({query for query, _ in answers}, reference, data_directory, cores)
    return [
        f"wrong answer: got {digest}, expected {expected[query.sql]}, for\n{query.sql}"
        for query, digest in answers
        if digest != expected[query.sql]
    ]
