"""Compare the probes with PostgreSQL, on constants and on table columns, and print each difference."""

import argparse
import itertools
import math
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from sql_fuzz.probes import DOMAINS, Probe, generate_probes
from sql_fuzz.query_probes import generate_queries

FLOAT_TYPE_OIDS = {700, 701}
TEXT_TYPE_OIDS = {25, 1042, 1043}
TIME_ZONE_OPTION = "-c TimeZone=America/New_York"
# Rows of text with the type of the last column, or a SQLSTATE.
Outcome = tuple[list[tuple[str | None, ...]], int] | str


@cache
def connect(conninfo: str) -> psycopg.Connection:
    return psycopg.connect(conninfo, autocommit=True, options=TIME_ZONE_OPTION, prepare_threshold=None)


def run_query(conninfo: str, sql: str) -> Outcome:
    try:
        result = connect(conninfo).execute(sql.encode()).pgresult
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    assert result is not None
    rows = [
        [result.get_value(row, index) for index in range(result.nfields)] for row in range(result.ntuples)
    ]
    decoded = [tuple(None if value is None else value.decode() for value in row) for row in rows]
    return decoded, result.ftype(result.nfields - 1)


def is_equal_value(expected: str | None, actual: str | None, type_oids: set[int]) -> bool:
    """Only floats may differ, in their last digits."""
    if expected == actual or expected is None or actual is None:
        return expected == actual
    return type_oids <= FLOAT_TYPE_OIDS and math.isclose(float(expected), float(actual), rel_tol=1e-14)


def classify_outcomes(expected: Outcome, actual: Outcome) -> str:
    if isinstance(actual, str):
        return (
            "internal error"
            if actual.startswith("XX")
            else "equal error"
            if isinstance(expected, str)
            else "refused"
        )
    if isinstance(expected, str):
        return "extension" if expected.startswith("42") else "missing error"
    is_equal = len(expected[0]) == len(actual[0]) and all(
        left[:-1] == right[:-1] and is_equal_value(left[-1], right[-1], {expected[1], actual[1]})
        for left, right in zip(expected[0], actual[0], strict=True)
    )
    if is_equal and expected[1] != actual[1] and expected[1] not in TEXT_TYPE_OIDS:
        return "equal value of another type"
    return "equal" if is_equal else "different"


def compare_query(conninfos: list[str], sql: str) -> tuple[str, str]:
    """Return the class of the comparison, and a description."""
    expected, actual = (run_query(conninfo, sql) for conninfo in conninfos)
    return classify_outcomes(expected, actual), f"{sql!r}\t{expected}\t{actual}"


def compare_probe(conninfos: list[str], probe: Probe) -> list[tuple[str, str]]:
    """Compare each call on constants, and then those that were equal on columns."""
    comparisons, keys = [], []
    for combination in probe.combinations:
        comparisons.append(compare_query(conninfos, f"SELECT {probe.format_constant(combination)}"))
        if comparisons[-1][0] == "equal":
            keys.append(sum(index * 100**position for position, index in enumerate(combination)))
        comparisons.append(compare_query(conninfos, f"SELECT {probe.format_with_literal(combination)}"))
    if keys:
        domains = list(enumerate(probe.domains))
        key = " + ".join(f"t{position}.id * {100**position}" for position, _ in domains)
        tables = ", ".join(f"probe_{domain} t{position}" for position, domain in domains)
        value = probe.format_expression(
            [f"t{position}.value::{DOMAINS[name][0]}" for position, name in domains]
        )
        sql = f"SELECT {key}, {value} FROM {tables} WHERE {key} IN ({str(keys)[1:-1]}) ORDER BY 1"
        outcome_class, description = compare_query(conninfos, sql)
        comparisons.append((f"{outcome_class} on columns", description))
    return [(outcome_class, f"{probe.template}\t{description}") for outcome_class, description in comparisons]


def create_tables(conninfo: str) -> None:
    with psycopg.connect(conninfo, autocommit=True, options=TIME_ZONE_OPTION) as connection:
        for domain, (type_name, values) in DOMAINS.items():
            stored_type = "text" if type_name == "interval" else type_name
            rows = ", ".join(f"({index}, {value}::{stored_type})" for index, value in enumerate(values))
            connection.execute(f"DROP TABLE IF EXISTS probe_{domain}".encode())
            connection.execute(f"CREATE TABLE probe_{domain} (id, value) AS VALUES {rows}".encode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("postgres_url", help="a scratch database with the C.UTF-8 locale")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--combinations", type=int, default=1000, help="the most calls of one template")
    parser.add_argument("--filter", default="", help="only the templates and queries that contain this text")
    arguments = parser.parse_args()
    probes = generate_probes(arguments.seed, arguments.combinations)
    counts: Counter[str] = Counter()
    with tempfile.TemporaryDirectory() as directory, Cluster(ClusterConfig(), Path(directory)) as cluster:
        conninfos = [arguments.postgres_url, cluster.get_conninfo()]
        for conninfo in conninfos:
            create_tables(conninfo)
        with ProcessPoolExecutor(8) as pool:
            selected = [probe for probe in probes if arguments.filter in probe.template]
            queries = [sql for sql in generate_queries() if arguments.filter in sql]
            for outcome_class, description in itertools.chain(
                itertools.chain.from_iterable(pool.map(partial(compare_probe, conninfos), selected)),
                pool.map(partial(compare_query, conninfos), queries, chunksize=50),
            ):
                counts[outcome_class] += 1
                if outcome_class not in ("equal", "equal error", "equal on columns"):
                    print(f"{outcome_class}\t{description}")
    print(dict(counts), file=sys.stderr)


if __name__ == "__main__":
    main()
