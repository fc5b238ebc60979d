"""Rare uses of parameters and rows that differ from PostgreSQL."""

import pytest
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate

from harness.postgres import fetch_text_or_sqlstate

pytestmark = deterministic_issue


@pytest.fixture(scope="module")
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        yield connection


def test_char_ignores_spaces_in_an_array_whose_type_is_not_inferred(connection):
    sql = "SELECT 'b'::char(2) = ANY ($1), cardinality($1)"
    check_equal(fetch_text_or_sqlstate(connection, sql, [(None, '{"b "}')]), [[b"t", b"1"]])


def test_char_ignores_spaces_in_a_stored_array_of_varchar(connection):
    connection.execute("""CREATE TABLE codes (list varchar[]); INSERT INTO codes VALUES ('{"b "}')""")
    check_equal(fetch_rows_or_sqlstate(connection, "SELECT 'b'::char(2) = ANY (list) FROM codes"), [(True,)])


def test_julian_is_a_unit_in_a_text_parameter(connection):
    sql = "SELECT date_part($1, timestamp '2026-01-01')"
    check_equal(fetch_text_or_sqlstate(connection, sql, [("text", "julian")]), [[b"2461042"]])


def test_parameter_of_a_limited_insert_has_the_type_of_its_column(connection):
    connection.execute("CREATE TABLE counts (n integer)")
    connection.pgconn.prepare(b"", b"INSERT INTO counts (SELECT $1 LIMIT 0)")
    check_equal(connection.pgconn.describe_prepared(b"").param_type(0), 23)
