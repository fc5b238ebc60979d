"""Statements that PostgreSQL accepts and Plimsoll refuses. Each test is expected to fail."""

import psycopg
import pytest


@pytest.mark.xfail(raises=psycopg.errors.DivisionByZero, strict=True, reason="a known issue")
def test_volatile_comparison_guards_a_subquery_inside_a_subquery(empty_cluster):
    sql = """SELECT (SELECT sum(CASE WHEN m * (1 + random()) > 0 THEN (SELECT 10 / m) END)
        FROM generate_series(0, 2) AS m WHERE m < n) FROM generate_series(2, 2) AS n"""
    assert empty_cluster.fetch_value(sql) == 10


@pytest.mark.xfail(raises=psycopg.errors.FeatureNotSupported, strict=True, reason="a known issue")
def test_recursive_query_finds_the_element_of_an_array_type(empty_cluster):
    """asyncpg sends a larger query of this form before it encodes an array parameter."""
    sql = """WITH RECURSIVE types AS (
            SELECT oid, typelem FROM pg_type WHERE oid = 1007
            UNION ALL SELECT element.oid, element.typelem FROM pg_type element, types
            WHERE element.oid = types.typelem
        ) SELECT oid FROM types ORDER BY 1"""
    assert empty_cluster.fetch_rows(sql) == [(23,), (1007,)]


@pytest.mark.xfail(raises=psycopg.errors.InvalidTextRepresentation, strict=True, reason="a known issue")
def test_first_bound_of_a_range_join_guards_the_second(empty_cluster):
    sql = """SELECT count(*) FROM generate_series(1, 200) AS point
        JOIN (SELECT n, repeat('x', n / 201) || n FROM generate_series(1, 201) AS n) AS ranges (low, high)
        ON point >= low AND point <= high::int"""
    assert empty_cluster.fetch_value(sql) == 200


@pytest.mark.xfail(raises=psycopg.errors.InvalidTextRepresentation, strict=True, reason="a known issue")
def test_range_join_stays_behind_a_condition_on_both_tables(empty_cluster):
    sql = """SELECT count(*)
        FROM (SELECT n % 2, repeat('x', n % 2) || n FROM generate_series(1, 200) n) p (k, s)
        JOIN (SELECT n / 1000 + 1, n, n + 1 FROM generate_series(1, 200) n) z (k, low, high)
        ON p.k <> z.k AND p.s::int BETWEEN z.low AND z.high"""
    assert empty_cluster.fetch_rows(sql) == [(200,)]


@pytest.mark.xfail(raises=psycopg.errors.DivisionByZero, strict=True, reason="a known issue")
def test_simple_case_of_a_volatile_value_guards_a_subquery(empty_cluster):
    sql = """SELECT CASE a + (random() * 0)::int WHEN 1 THEN (SELECT 10 / a) WHEN 2 THEN 0 END
        FROM (VALUES (0), (1)) t (a) ORDER BY a"""
    assert empty_cluster.fetch_rows(sql) == [(None,), (10,)]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT (SELECT r::text FROM shown) FROM (SELECT 'shown'::regclass AS r) a",
        "SELECT r::text FROM unnest(ARRAY['shown'::regclass]) r",
    ],
)
def test_text_of_a_passed_regclass_is_its_name(empty_cluster, sql):
    empty_cluster.execute("CREATE TABLE IF NOT EXISTS shown AS SELECT 1 AS id")
    assert empty_cluster.fetch_value(sql) == "shown"
