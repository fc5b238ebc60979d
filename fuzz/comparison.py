"""Runs generated queries on Plimsoll and on the reference."""

from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from enum import Enum

import duckdb
import psycopg

from fuzz.queries import Query, generate_query
from harness.cluster import Endpoint
from harness.reference import assert_same_rows


class Outcome(Enum):
    EQUAL = "equal"
    EMPTY = "equal and empty"
    DIFFERENT = "different or failed"
    UNSUPPORTED = "refused by name"
    SKIPPED = "not run by DuckDB"


@dataclass
class Report:
    outcome_counts: Counter[Outcome] = field(default_factory=Counter)
    feature_counts: Counter[str] = field(default_factory=Counter)
    """The queries with equal results that use each feature."""
    differences: list[str] = field(default_factory=list)


def compare_query(
    endpoint: Endpoint, reference: duckdb.DuckDBPyConnection, query: Query
) -> tuple[Outcome, str]:
    """Return the outcome, and a description of any difference."""
    try:
        expected = reference.cursor().execute(query.sql).fetchall()
    except duckdb.Error:
        return Outcome.SKIPPED, ""
    try:
        with endpoint.connect() as connection:
            connection.execute(f"SET force_distribution = {query.distribution}")
            rows = connection.execute(query.sql).fetchall()
        assert_same_rows(rows, expected, ordered=query.is_ordered)
    except psycopg.errors.FeatureNotSupported:
        return Outcome.UNSUPPORTED, ""
    except (AssertionError, psycopg.Error) as error:
        return Outcome.DIFFERENT, str(error)
    return Outcome.EQUAL if expected else Outcome.EMPTY, ""


def compare_queries(
    endpoint: Endpoint, reference: duckdb.DuckDBPyConnection, seeds: Iterable[int], client_count: int
) -> Report:
    def compare_seed(seed: int) -> tuple[int, Query, Outcome, str]:
        query = generate_query(seed)
        return seed, query, *compare_query(endpoint, reference, query)

    report = Report()
    with ThreadPoolExecutor(client_count) as clients:
        for seed, query, outcome, difference in clients.map(compare_seed, seeds):
            report.outcome_counts[outcome] += 1
            if outcome in (Outcome.EQUAL, Outcome.EMPTY):
                report.feature_counts.update(query.features)
            elif outcome == Outcome.DIFFERENT:
                report.differences.append(f"seed {seed}, {query.distribution}: {query.sql}\n{difference}")
    return report
