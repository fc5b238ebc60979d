"""Runs generated queries on Plimsoll and on the reference."""

from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import duckdb
import psycopg

from fuzz.queries import Query, generate_query
from harness.cluster import Endpoint
from harness.reference import assert_same_rows


@dataclass
class Report:
    compared_count: int = 0
    nonempty_count: int = 0
    skipped_count: int = 0
    """Queries that the reference cannot run."""
    feature_counts: Counter[str] = field(default_factory=Counter)
    """The compared queries that use each feature."""
    differences: list[str] = field(default_factory=list)


def compare_query(endpoint: Endpoint, reference: duckdb.DuckDBPyConnection, query: Query) -> int | str | None:
    """Return the row count if the results are equal, else the difference; or None if the reference fails."""
    try:
        expected = reference.cursor().execute(query.sql).fetchall()
    except duckdb.Error:
        return None
    try:
        assert_same_rows(endpoint.fetch_rows(query.sql), expected, ordered=query.is_ordered)
    except (AssertionError, psycopg.Error) as error:
        return str(error)
    return len(expected)


def compare_queries(
    endpoint: Endpoint, reference: duckdb.DuckDBPyConnection, seeds: Iterable[int], client_count: int
) -> Report:
    def compare_seed(seed: int) -> tuple[int, Query, int | str | None]:
        query = generate_query(seed)
        return seed, query, compare_query(endpoint, reference, query)

    report = Report()
    with ThreadPoolExecutor(client_count) as clients:
        for seed, query, outcome in clients.map(compare_seed, seeds):
            if outcome is None:
                report.skipped_count += 1
                continue
            report.compared_count += 1
            report.feature_counts.update(query.features)
            if isinstance(outcome, str):
                report.differences.append(f"seed {seed}: {query.sql}\n{outcome}")
            else:
                report.nonempty_count += outcome > 0
    return report
