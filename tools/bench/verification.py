"""Checks each of Plimsoll's answers against DuckDB's, whose digests are cached by data set and SQL text.

A run can hold thousands of distinct queries. For a query with a file in references/, DuckDB computes
subtotals for many depots in one pass, and then derives each answer from them.
"""

import multiprocessing
import os
import sqlite3
from collections import defaultdict
from collections.abc import Collection, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import duckdb
import pyarrow
from xxhash import xxh3_128_hexdigest

from bench.client import Sample
from bench.loads import Load
from harness.digest import compute_digest
from harness.reference import connect_duckdb
from harness.workload import Query

CACHE_PATH = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "plimsoll/digests-2.sqlite"
REFERENCE_DIRECTORY = Path(__file__).parent / "references"
DEPOTS_PER_PASS = 32
# Queries on the source tables take gigabytes each.
SOURCE_QUERY_CONCURRENCY = 2
PRECOMPUTED_INTERVAL_SECONDS = 30


def compute_data_fingerprint(data_directory: Path) -> str:
    statuses = [(path, path.stat()) for path in sorted(data_directory.resolve().rglob("*.parquet"))]
    files = [(str(path), status.st_size, status.st_mtime_ns) for path, status in statuses]
    return xxh3_128_hexdigest(repr((duckdb.__version__, files)).encode())


def compute_table_digest(table: pyarrow.Table, is_ordered: bool) -> str:
    return compute_digest(zip(*(column.to_pylist() for column in table.columns), strict=True), is_ordered)


def compute_expected_digests(
    queries: Collection[Query], reference: duckdb.DuckDBPyConnection
) -> Iterator[tuple[Query, str]]:
    core_count = len(os.sched_getaffinity(0))
    passes: defaultdict[tuple[str, int], list[Query]] = defaultdict(list)
    depot_indexes: defaultdict[str, dict[object, int]] = defaultdict(dict)
    for query in queries:
        indexes = depot_indexes[query.name]
        depot_index = indexes.setdefault(query.parameters.get("depot_id"), len(indexes))
        passes[query.name, depot_index // DEPOTS_PER_PASS].append(query)

    with ProcessPoolExecutor(core_count, multiprocessing.get_context("forkserver")) as processes:

        def compute_expected_digest(query: Query, sql: str) -> tuple[Query, str]:
            table = reference.cursor().sql(f"SELECT COLUMNS(*)::VARCHAR FROM ({sql})").to_arrow_table()
            return query, processes.submit(compute_table_digest, table, query.is_ordered).result()

        for (name, _), group in passes.items():
            statements, concurrency = [query.sql for query in group], SOURCE_QUERY_CONCURRENCY
            if len(group) > 1 and (path := REFERENCE_DIRECTORY / f"{name}.sql").exists():
                setup, template = path.read_text().split(";")
                depot_ids = {str(query.parameters["depot_id"]) for query in group}
                reference.execute(setup.format(depot_ids=", ".join(depot_ids)))
                statements, concurrency = [template.format(**query.parameters) for query in group], core_count
            with ThreadPoolExecutor(concurrency) as threads:
                yield from threads.map(compute_expected_digest, group, statements)


def load_expected_digests(queries: set[Query], data_directory: Path) -> dict[str, str]:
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
    with connect_duckdb(data_directory, len(os.sched_getaffinity(0))) as reference:
        for query, digest in compute_expected_digests(uncached, reference):
            digests[query.sql] = digest
            cache.execute("REPLACE INTO digests VALUES (?, ?, ?)", [fingerprint, query.sql, digest])
    return digests


def precompute_digests(load: Load, data_directory: Path) -> None:
    """Fill the cache for `load`, earliest queries first, so that an interrupted call is useful too."""
    intervals: defaultdict[float, set[Query]] = defaultdict(set)
    for offset_seconds, query in load.list_arrivals():
        intervals[offset_seconds // PRECOMPUTED_INTERVAL_SECONDS].add(query)
    for index in sorted(intervals):
        load_expected_digests(intervals[index], data_directory)
        print(
            f"Cached the references of the first {(index + 1) * PRECOMPUTED_INTERVAL_SECONDS:.0f} s",
            flush=True,
        )


def find_wrong_answers(samples: list[Sample], data_directory: Path) -> list[str]:
    answers = [(sample.query, sample.digest.result()) for sample in samples if sample.digest]
    expected = load_expected_digests({query for query, _ in answers}, data_directory)
    return [
        f"wrong answer: got {digest}, expected {expected[query.sql]}, for\n{query.sql}"
        for query, digest in answers
        if digest != expected[query.sql]
    ]
