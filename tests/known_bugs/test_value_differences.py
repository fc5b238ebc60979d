"""Queries whose outcome differs from that in PostgreSQL."""

import pytest
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate

from harness.postgres import fetch_text_or_sqlstate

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


def test_no_overflow_in_an_aggregated_row_that_the_join_drops(connection):
    sql = """SELECT sum(x) FROM (SELECT id, id * 2000000000 AS x FROM items) q
        JOIN (VALUES (1), (3)) v (id) USING (id)"""
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(2_000_000_000,)])


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT max((SELECT max(x)
            FROM (SELECT 1 / divisor AS x, divisor FROM items UNION ALL SELECT 0, 1) u
            WHERE u.divisor = i.id)) FROM items i""",
        """SELECT x FROM (VALUES (1, 1), (2, 0), (3, 1), (4, 1)) v (id, divisor),
            LATERAL (SELECT 1 / divisor AS x WHERE id <> 2) q WHERE (id IN (SELECT id FROM items))::int = x""",
    ],
)
def test_correlated_condition_protects_an_output(connection, sql):
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(1,)])


def test_guard_protects_a_long_output_at_every_reference(connection):
    total = " + ".join(f"{number} / divisor" for number in range(50))
    sums = ", ".join(f"sum(x) FILTER (WHERE divisor > {number})" for number in range(40))
    sql = f"SELECT {sums} FROM (SELECT divisor, {total} AS x FROM items) q"
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(1225, *[None] * 39)])


def test_guard_in_a_condition_beside_a_join_protects_a_subquery_output(connection):
    view = "SELECT *, (SELECT max(j.id / i.divisor) FROM items j) AS x FROM items i"
    sql = f"SELECT q.id FROM ({view}) q JOIN items o USING (id) WHERE CASE WHEN q.divisor > 0 THEN x END = 2"
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(1,)])


def test_char_ignores_spaces_of_an_array_parameter_with_two_uses(connection):
    sql = "SELECT id::char(4) = ANY ($1) AND id::text = ANY ($1) FROM items WHERE id = 1"
    check_equal(fetch_text_or_sqlstate(connection, sql, [(None, '{"1  "}')]), [[b"t"]])


@pytest.mark.parametrize("condition", ["a.id <= b.size + 1", "a.id = b.size OR a.id = b.size + 1"])
def test_join_without_an_equality_does_not_overflow_on_a_rejected_row(empty_cluster, condition):
    sql = f"""SELECT count(*) FROM (VALUES (1), (2)) a (id)
        JOIN (VALUES (1, 1), (3, 2147483647)) b (id, size) ON a.id >= b.id AND ({condition})"""
    with empty_cluster.connect(options="-cforce_distribution=hash") as connection:
        check_equal(fetch_rows_or_sqlstate(connection, sql), [(2,)])


def test_subquery_with_only_an_outer_condition_has_no_row(connection):
    sql = "SELECT count(*) FROM items i WHERE (SELECT id FROM items WHERE i.id = 7) = 1"
    check_equal(fetch_rows_or_sqlstate(connection, sql), [(0,)])


@pytest.mark.parametrize(
    "term",
    [
        "SELECT max(n) + 1 FROM r HAVING max(n) < 3",
        "SELECT n + 1 FROM items LEFT JOIN r ON n = id WHERE n < 3",
    ],
)
def test_invalid_recursive_term_is_refused(connection, term):
    sql = f"WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL {term}) TABLE r"
    check_equal(fetch_rows_or_sqlstate(connection, sql), "42P19")
