"""Planning errors describe the statement, and not the library that planned it."""

import re

import psycopg
import pytest

INTERNALS = re.compile(
    r"(?i:datafusion)|(Internal|Execution) error|Int\d\d|Utf8|Decimal128|Candidate|µs|\{|panick"
)


@pytest.mark.parametrize(
    ("call", "signature"),
    [
        ("sum(1::int, true)", "sum(integer, boolean)"),
        ("min()", "min()"),
        ("bit_and('a'::text)", "bit_and(text)"),
        ("corr(1.5)", "corr(numeric)"),
        ("rank(now()) OVER ()", "rank(timestamp with time zone)"),
        ("first_value() OVER ()", "first_value()"),
        ("nth_value(current_date) OVER ()", "nth_value(date)"),
        ("generate_series(1.5, 2.5::real)", "generate_series(numeric, real)"),
    ],
)
def test_wrong_arguments_name_the_signature(empty_cluster, call, signature):
    with pytest.raises(psycopg.errors.UndefinedFunction) as error:
        empty_cluster.execute(f"SELECT {call}")
    assert error.value.diag.message_primary == f"function {signature} does not exist"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(1, 2)",
        "SELECT sum(sum(1))",
        "SELECT sum(1) OVER (ROWS -1 PRECEDING)",
        "SELECT x + 1 FROM (VALUES (1)) t(x) GROUP BY x + 2",
        "SELECT grouping(1)",
        "SELECT * FROM generate_series(1, random())",
        "SELECT * FROM range(1, random())",
        "SELECT 1 WHERE 1",
        "SELECT (1).a",
        "VALUES (1), (now())",
    ],
)
def test_message_has_no_internals(empty_cluster, sql):
    with pytest.raises(psycopg.Error) as error:
        empty_cluster.execute(sql)
    assert error.value.sqlstate != "XX000"
    assert not INTERNALS.search(str(error.value)), error.value


@pytest.mark.parametrize(
    "sql",
    ["SELECT totalprice FROM t", "SELECT t.TotalPrice FROM t", "SELECT 1 FROM t JOIN t u USING (totalprice)"],
)
def test_unknown_column_gets_a_hint_about_letter_case(empty_cluster, sql):
    with pytest.raises(psycopg.errors.UndefinedColumn, match='perhaps you meant "TotalPrice"'):
        empty_cluster.execute(f'WITH t AS (SELECT 1 AS "TotalPrice") {sql}')
