"""Runs generated queries on Plimsoll and on the reference."""

from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from enum import Enum
from itertools import islice

import duckdb
import psycopg

from harness.cluster import Cluster, Endpoint, Row
from harness.logs import list_process_failures, list_retries
from harness.reference import assert_same_rows
from sql_fuzz.queries import Query, generate_queries

# A third of all queries have no rows. Such a query is kept only as the last of this many.
MAX_DRAW_COUNT = 3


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
    """Also refusals, since the generator uses only supported SQL, and retries, since no fault is injected."""


def choose_query(reference: duckdb.DuckDBPyConnection, seed: int) -> tuple[Query, list[Row] | None]:
    """Return the seed's first query that has rows, or else its last, and any result of the reference."""
    for query in islice(generate_queries(seed), MAX_DRAW_COUNT):
        try:
            expected = reference.cursor().execute(query.sql).fetchall()
        except duckdb.Error:
            return query, None
        if expected:
            break
    return query, expected


def compare_query(
    endpoint: Endpoint, query: Query, expected: list[Row] | None, cache_mode: str = "off"
) -> tuple[Outcome, str]:
    """Return the outcome, and a description of any difference."""
    try:
        with endpoint.connect() as connection:
            connection.execute(f"SET force_distribution = {query.distribution}")
            connection.execute(f"SET force_routing = {query.routing}")
            connection.execute(f"SET force_runtime_filters = {query.runtime_filters}")
            connection.execute(f"SET partition_cache = {cache_mode}")
            rows = connection.execute(query.sql).fetchall()
    except psycopg.Error as error:
        # Without a reference result, the query or its data may be invalid, but the engine must not fail.
        if expected is None and (error.sqlstate or "").startswith(("0A", "21", "22", "42")):
            return Outcome.SKIPPED, ""
        outcome = Outcome.UNSUPPORTED if error.sqlstate == "0A000" else Outcome.DIFFERENT
        return outcome, f"{error.sqlstate} {error}"
    if expected is None:
        return Outcome.SKIPPED, ""
    try:
        assert_same_rows(rows, expected, ordered=query.is_ordered)
    except AssertionError as error:
        return Outcome.DIFFERENT, str(error)
    return Outcome.EQUAL if expected else Outcome.EMPTY, ""


def compare_queries(
    cluster: Cluster,
    reference: duckdb.DuckDBPyConnection,
    seeds: Iterable[int],
    client_count: int,
    cache_modes: Sequence[str] = ("off",),
) -> Report:
    """The seeds take their values of `partition_cache` from `cache_modes` in turn."""

    def compare_seed(seed: int) -> tuple[int, Query, Outcome, str]:
        query, expected = choose_query(reference, seed)
        return seed, query, *compare_query(cluster, query, expected, cache_modes[seed % len(cache_modes)])

    report = Report()
    with ThreadPoolExecutor(client_count) as clients:
        for seed, query, outcome, difference in clients.map(compare_seed, seeds):
            report.outcome_counts[outcome] += 1
            if outcome in (Outcome.EQUAL, Outcome.EMPTY):
                report.feature_counts.update(query.features)
            elif outcome in (Outcome.DIFFERENT, Outcome.UNSUPPORTED):
                settings = f"{query.distribution}, {query.routing}, {query.runtime_filters}"
                settings += f", {cache_modes[seed % len(cache_modes)]}"
                report.differences.append(f"seed {seed}, {settings}: {query.sql}\n{difference}")
    report.differences += list_process_failures(cluster) + list_retries(cluster)
    return report
