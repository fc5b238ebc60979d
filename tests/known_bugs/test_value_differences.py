"""Documented behaviour that differs from PostgreSQL. Each test is expected to fail."""

import psycopg
import pytest


@pytest.mark.xfail(raises=psycopg.errors.InvalidTextRepresentation, strict=True, reason="a known issue")
def test_union_converts_a_quoted_literal_to_regclass(empty_cluster):
    assert empty_cluster.fetch_value("SELECT 'pg_class'::regclass UNION SELECT 'pg_class'") == "pg_class"


@pytest.mark.xfail(raises=psycopg.errors.InvalidDatetimeFormat, strict=True, reason="a known issue")
def test_text_value_can_be_a_relative_date(empty_cluster):
    assert empty_cluster.fetch_value("SELECT x::date = current_date FROM (VALUES ('today')) AS v (x)")


@pytest.mark.xfail(raises=psycopg.errors.InvalidParameterValue, strict=True, reason="a known issue")
def test_rare_zone_abbreviation(empty_cluster, postgres):
    sql = "SELECT timestamptz '2026-01-05 12:00Z' AT TIME ZONE 'IST'"
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()


@pytest.mark.xfail(raises=psycopg.errors.UndefinedTable, strict=True, reason="a known issue")
def test_keywords_are_listed_as_for_jdbc(empty_cluster):
    sql = "SELECT string_agg(word, ',') FROM pg_catalog.pg_get_keywords() WHERE word <> ALL ('{a}'::text[])"
    assert "limit" in empty_cluster.fetch_value(sql).split(",")


@pytest.mark.xfail(raises=psycopg.errors.NumericValueOutOfRange, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(
            "SELECT stddev(exp(-x) * 1.50) FROM (VALUES (1.0), (3000.0)) AS v (x)",
            id="square_of_a_term_has_over_2000_decimals",
        ),
        pytest.param(
            """SELECT growth
                FROM (SELECT id, exp(x) AS growth FROM (VALUES (1, 1.0), (2, 1e9)) AS v (id, x)) AS g
                JOIN (VALUES (1), (3)) AS valid_ids (id) USING (id)""",
            id="overflow_in_a_row_that_the_join_drops",
        ),
    ],
)
def test_no_false_overflow(empty_cluster, postgres, sql):
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()
