"""Joins, subqueries, aggregates, windows and set operations, under each way of distributing them."""

import itertools
import re
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.random_tables import write_random_tables
from harness.reference import assert_same_rows, connect_duckdb, use_postgres_dialect

DISTRIBUTIONS = ["off", "broadcast", "hash"]
ROUTINGS = ["direct", "relay"]


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    write_random_tables(directory := tmp_path_factory.mktemp("tables"))
    return directory


@pytest.fixture(scope="module")
def reference(tables):
    return use_postgres_dialect(connect_duckdb(tables, thread_count=1))


@pytest.fixture(scope="module")
def cluster(tables, tmp_path_factory):
    config = ClusterConfig(data=tables, worker_count=3, thread_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


def read_queries():
    for path in sorted((Path(__file__).parent / "duckdb_queries").glob("*.sql")):
        queries = re.sub(r"--.*", "", path.read_text()).split(";")[:-1]
        yield from (pytest.param(sql.strip(), id=f"{path.stem}-{index}") for index, sql in enumerate(queries))


def round_fractions(rows):
    """DuckDB computes averages and variances in floating point."""

    def round_value(value):
        return round(float(value), 9) if isinstance(value, float | Decimal) and value % 1 else value

    return [tuple(map(round_value, row)) for row in rows]


def fetch_rows(connection, sql, distribution):
    connection.execute(f"SET force_distribution = {distribution}")
    return connection.execute(sql).fetchall()


@pytest.mark.parametrize("sql", list(read_queries()))
def test_query_equals_duckdb(connection, reference, sql):
    expected = round_fractions(reference.execute(sql).fetchall())
    _, has_order, suffix = sql.rpartition("ORDER BY")
    is_ordered = bool(has_order) and suffix.count("(") == suffix.count(")")
    for distribution, routing in itertools.product(DISTRIBUTIONS, ROUTINGS):
        connection.execute(f"SET force_routing = {routing}")
        assert_same_rows(
            round_fractions(fetch_rows(connection, sql, distribution)), expected, ordered=is_ordered
        )


def test_row_in_subquery_is_three_valued(connection, reference):
    """DuckDB's own row comparison treats NULLs differently, so the reference compares each pair of rows."""
    rows = fetch_rows(connection, "SELECT id, (k, j) IN (SELECT k, j FROM c WHERE j > 2) FROM a", "hash")
    expected = reference.execute(
        """SELECT a.id, [false, NULL, true][
               max(CASE a.k = c.k AND a.j = c.j WHEN true THEN 3 WHEN false THEN 1 ELSE 2 END)]
           FROM a, c WHERE c.j > 2 GROUP BY a.id"""
    ).fetchall()
    assert_same_rows(rows, expected)
    assert {value for _, value in rows} == {True, False, None}


def test_output_columns_have_postgres_names_and_types(connection):
    cursor = connection.execute(
        """SELECT count(*), count(k), sum(k), sum(j), avg(k), max(t)::date, 1::bigint + 1,
                  rank() OVER (), (SELECT id FROM empty)
           FROM a"""
    )
    assert [(column.name, column.type_display.split("(")[0]) for column in cursor.description] == [
        ("count", "int8"),
        ("count", "int8"),
        ("sum", "int8"),
        ("sum", "numeric"),
        ("avg", "numeric"),
        ("max", "date"),
        ("?column?", "int8"),
        ("rank", "int8"),
        ("id", "int8"),
    ]


DOUBLING_CTES = ", ".join(f"w{index + 1} AS (SELECT x.id FROM w{index} x, w{index} y)" for index in range(40))
CHAINED_CTES = ", ".join(
    f"w{index + 1} AS (SELECT id + 1 AS id FROM w{index} LIMIT 5)" for index in range(900)
)
REFUSED_QUERIES = {
    "second row": ("SELECT (SELECT id FROM b) FROM c", "21000", "more than one row"),
    "second correlated row": (
        "SELECT (SELECT id FROM a WHERE a.n = c.n) FROM c",
        "21000",
        "more than one row",
    ),
    "whole row": ("SELECT count(b.*) FROM a LEFT JOIN b ON false", "0A000", "b.*"),
    "negative limit": ("SELECT id FROM c LIMIT -1", "22023", "LIMIT"),
    "fraction": ("SELECT percentile_cont(2) WITHIN GROUP (ORDER BY f) FROM a", "22003", "between 0 and 1"),
    "ungrouped column": ("SELECT id FROM a GROUP BY n", "42803", "GROUP BY"),
    "sum of text": ("SELECT sum(s) FROM a", "42883", "sum(text)"),
    "aggregate": ("SELECT bit_xor(k) FROM a", "0A000", "bit_xor"),
    "recursion": (
        "WITH RECURSIVE r AS (SELECT x FROM r UNION SELECT 1 AS x) SELECT * FROM r",
        "0A000",
        "RECURSIVE",
    ),
    "distinct window": (
        "SELECT count(DISTINCT k) OVER (ORDER BY id ROWS 2 PRECEDING) FROM a",
        "0A000",
        "DISTINCT",
    ),
    "exclusion": ("SELECT sum(k) OVER (ROWS 2 PRECEDING EXCLUDE TIES) FROM a", "0A000", "EXCLUDE"),
    "array": ("SELECT array_agg(k) OVER () FROM a", "0A000", "array_agg"),
    "length": (f"SELECT '{'x' * 2**20}'", "54000", "1048576"),
    "parentheses": (f"SELECT {'(' * 100_000}1{')' * 100_000}", "54001", "nesting"),
    "subqueries": (f"{'SELECT * FROM (' * 5000}SELECT 1{') s' * 5000}", "54001", "nesting"),
    "operator chain": (f"SELECT 1{'+1' * 400_000}", "54001", "depth of an expression"),
    "cast chain": (f"SELECT 1{'::int' * 100_000}", "54001", "depth of an expression"),
    "array type": (f"SELECT NULL::int{'[]' * 400_000}", "54001", "dimensions"),
    "union chain": (" UNION ALL ".join(["SELECT 1"] * 20_000), "54001", "UNION"),
    "relations": (f"SELECT 1 FROM {', '.join(f'c t{index}' for index in range(2000))}", "54001", "relations"),
    "doubling CTEs": (
        f"WITH w0 AS (SELECT id FROM c), {DOUBLING_CTES} SELECT * FROM w40",
        "54001",
        "expanded",
    ),
    "chained CTEs": (f"WITH w0 AS (SELECT id FROM c), {CHAINED_CTES} SELECT * FROM w900", "54001", "depth"),
    "cube": (
        f"SELECT 1 FROM c GROUP BY CUBE ({', '.join(f'id + {index}' for index in range(30))})",
        "54001",
        "grouping sets",
    ),
}


@pytest.mark.parametrize("name", REFUSED_QUERIES)
def test_refusal_names_its_cause(connection, name):
    sql, sqlstate, fragment = REFUSED_QUERIES[name]
    with pytest.raises(psycopg.Error, match=re.escape(fragment)) as raised:
        connection.execute(sql)
    assert raised.value.sqlstate == sqlstate
    assert connection.execute("SELECT count(*) FROM c").fetchall() == [(9,)]


def test_series_column_has_the_name_of_its_alias(connection):
    assert connection.execute("SELECT sum(g) FROM generate_series(1, 100) g").fetchall() == [(5050,)]


LARGE_QUERIES = {
    "OR chain": (
        f"SELECT count(*) FROM a WHERE {' OR '.join(f'id = {2 * index}' for index in range(5000))}",
        30,
    ),
    "IN list": (
        f"SELECT count(*) FROM a WHERE id IN ({', '.join(str(2 * index) for index in range(20_000))})",
        30,
    ),
    "operator chain": (f"SELECT max(id{' + id' * 190}) FROM c", 8 * 191),
    "union chain": (f"SELECT count(*) FROM ({' UNION ALL '.join(['SELECT id FROM c'] * 450)}) u", 9 * 450),
    "joins": (
        "SELECT count(*) FROM c t0 "
        + " ".join(f"JOIN c t{index + 1} ON t{index + 1}.id = t{index}.id" for index in range(50)),
        9,
    ),
    "subqueries": (
        f"SELECT max(id) FROM ({'SELECT id + 1 AS id FROM (' * 40}SELECT id FROM c{') s' * 40}) s",
        48,
    ),
}


@pytest.mark.parametrize("name", LARGE_QUERIES)
def test_query_within_the_limits_runs(connection, name):
    sql, expected = LARGE_QUERIES[name]
    assert connection.execute(sql).fetchall() == [(expected,)]
