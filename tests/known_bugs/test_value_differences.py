"""Documented behaviour that differs from PostgreSQL. Each test is expected to fail."""

import psycopg
import pytest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    "sql",
    [
        """SELECT a + 0.5 FROM (VALUES (1), (2)) AS v (a)
            GROUP BY GROUPING SETS ((a), (a::numeric)) HAVING grouping(a) = 0""",
    ],
)
def test_value_matches_postgres(empty_cluster, postgres, sql):
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()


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
