"""Queries whose outcome differs from that in PostgreSQL."""

import pytest
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate

pytestmark = deterministic_issue


@pytest.fixture(scope="module")
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        connection.execute("CREATE TABLE items (id, divisor) AS VALUES (1, 1), (2, 0)")
        yield connection


def test_column_joined_to_an_empty_catalog_relation_keeps_its_type(connection):
    sql = "SELECT coalesce((SELECT i.id::float8 * i.id FROM pg_enum, items i), 1) / 2"
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(0.5,)])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT x FROM ({0}) q JOIN (VALUES (1), (3)) v (id) USING (id)",
        "SELECT max(y) FROM ({0}) q, LATERAL (SELECT CASE WHEN divisor > 0 THEN x END AS y) l",
        "SELECT max(CASE WHEN divisor > 0 THEN x END) FROM items i, LATERAL (SELECT {1} AS x) q",
    ],
)
def test_subquery_output_is_not_computed_for_excluded_rows(connection, sql):
    subquery = "(SELECT max(j.id / i.divisor) FROM items j)"
    sql = sql.format(f"SELECT *, {subquery} AS x FROM items i", subquery)
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(2,)])


def test_guard_protects_a_long_output_at_every_reference(connection):
    total = " + ".join(f"{number} / divisor" for number in range(50))
    sums = ", ".join(f"sum(x) FILTER (WHERE divisor > {number})" for number in range(40))
    sql = f"SELECT {sums} FROM (SELECT divisor, {total} AS x FROM items) q"
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(1225, *[None] * 39)])
