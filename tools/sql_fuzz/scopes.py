"""Compare random nested queries with PostgreSQL 15. The exit status is 1 if any result differs, any query
fails while it runs or is retried, or refusals or unequal errors become more frequent."""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from enum import Enum
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig, Row
from harness.logs import list_process_failures, list_retries
from harness.postgres import run_postgres
from harness.refusals import check_refusal_count, is_refused_before_start
from sql_fuzz.postgres import connect
from sql_fuzz.scope_model import TABLES
from sql_fuzz.scope_queries import Query, generate_query

DISTRIBUTIONS = ["off", "off", "off", "hash", "broadcast"]
# The column names and the rows, or an error.
Result = tuple[list[str], list[Row]] | psycopg.Error


class Outcome(Enum):
    EQUAL = "equal"
    EMPTY = "equal and empty"
    EQUAL_ERROR = "both fail with one SQLSTATE"
    OTHER_ERROR = "both fail, with different SQLSTATEs"
    UNSUPPORTED = "refused with 0A000"
    TOO_COMPLEX = "refused by planning or admission"
    POSTGRES_ERROR = "only PostgreSQL fails, on a valid query"
    DIFFERENT = "different"


# The higher of the shares in seeds 0 to 99,999 and in seeds 0 to 19,999.
EXPECTED_SHARES = {Outcome.OTHER_ERROR: 0.0013, Outcome.UNSUPPORTED: 0.0144, Outcome.TOO_COMPLEX: 0.0011}


@dataclass
class Comparison:
    seed: int
    outcome: Outcome
    description: str


def create_tables(conninfo: str) -> None:
    with psycopg.connect(conninfo, autocommit=True) as connection:
        for name, (columns, rows) in TABLES.items():
            connection.execute(f"DROP TABLE IF EXISTS {name}".encode())
            connection.execute(f"CREATE TABLE {name} ({columns}) AS VALUES {rows}".encode())


def run_query(conninfo: str, query: Query) -> Result:
    try:
        cursor = connect(conninfo).execute(query.sql.encode())
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error
    rows = cursor.fetchall()
    return [column.name for column in cursor.description or []], rows if query.is_ordered else sorted(
        rows, key=repr
    )


def classify_results(expected: Result, actual: Result) -> Outcome:
    expected_state, actual_state = (getattr(result, "sqlstate", "") for result in (expected, actual))
    if actual_state == "0A000":
        return Outcome.UNSUPPORTED
    if isinstance(actual, psycopg.Error) and is_refused_before_start(actual):
        return Outcome.TOO_COMPLEX
    # Only an invalid query or value explains an error, even if PostgreSQL fails too.
    if expected_state and actual_state.startswith(("21", "22", "42")):
        return Outcome.EQUAL_ERROR if expected_state == actual_state else Outcome.OTHER_ERROR
    if expected_state and not actual_state and not expected_state.startswith("42"):
        return Outcome.POSTGRES_ERROR
    if isinstance(expected, tuple) and expected == actual:
        return Outcome.EQUAL if expected[1] else Outcome.EMPTY
    return Outcome.DIFFERENT


def format_result(result: Result) -> str:
    return str(result) if isinstance(result, tuple) else f"{result.sqlstate} {result.diag.message_primary!r}"


def compare_seed(postgres: str, plimsoll: str, seed: int) -> Comparison:
    query = generate_query(seed)
    distribution = DISTRIBUTIONS[seed % len(DISTRIBUTIONS)]
    connect(plimsoll).execute(
        f"SET force_distribution = {distribution}; SET statement_timeout = 60000".encode()
    )
    connect(plimsoll).execute(f"SET force_runtime_filters = {'always' if seed % 2 else 'off'}".encode())
    expected, actual = run_query(postgres, query), run_query(plimsoll, query)
    description = f"{query.sql}\t{format_result(expected)}\t{format_result(actual)}"
    return Comparison(seed, classify_results(expected, actual), description)


def compare_seeds(postgres: str, plimsoll: str, seeds: range, client_count: int) -> Iterator[Comparison]:
    """Create the tables through the connection strings `postgres` and `plimsoll`, and compare each seed."""
    for conninfo in (postgres, plimsoll):
        create_tables(conninfo)
    with ProcessPoolExecutor(client_count, get_context("spawn")) as pool:
        yield from pool.map(partial(compare_seed, postgres, plimsoll), seeds, chunksize=20)


def list_run_failures(cluster: Cluster, counts: Counter[Outcome]) -> list[str]:
    """Return the failures that no single comparison shows, given the `counts` of all outcomes."""
    failures = list_process_failures(cluster) + list_retries(cluster)
    for outcome, share in EXPECTED_SHARES.items():
        failures += check_refusal_count(f"queries: {outcome.value}", counts[outcome], counts.total(), share)
    return failures


def main() -> int:
    parser = argparse.ArgumentParser("python -m sql_fuzz.scopes", description=__doc__)
    parser.add_argument("--queries", type=int, default=100_000, help="the number of queries")
    parser.add_argument("--seed", type=int, default=0, help="the first query's seed; each next one is 1 more")
    parser.add_argument("--clients", type=int, default=6, help="the number of concurrent queries")
    parser.add_argument("--verbose", action="store_true", help="also print refusals and unequal errors")
    options = parser.parse_args()
    printed = [Outcome.DIFFERENT]
    printed += [
        Outcome.OTHER_ERROR,
        Outcome.TOO_COMPLEX,
        Outcome.UNSUPPORTED,
        Outcome.POSTGRES_ERROR,
    ] * options.verbose
    counts: Counter[Outcome] = Counter()
    seeds = range(options.seed, options.seed + options.queries)
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(ClusterConfig(), Path(directory)) as cluster,
        run_postgres() as postgres,
    ):
        for comparison in compare_seeds(postgres, cluster.get_conninfo(), seeds, options.clients):
            counts[comparison.outcome] += 1
            if comparison.outcome in printed:
                print(comparison.outcome.value, comparison.seed, comparison.description, sep="\t", flush=True)
        failures = list_run_failures(cluster, counts)
    summary = [f"{counts[outcome]:7} {outcome.value}" for outcome in Outcome]
    print(*summary, *failures, sep="\n", file=sys.stderr)
    return 1 if counts[Outcome.DIFFERENT] or failures else 0


if __name__ == "__main__":
    sys.exit(main())
