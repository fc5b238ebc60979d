"""Documented behaviour that differs from PostgreSQL. Each test is expected to fail."""

import psycopg
import pytest


@pytest.mark.xfail(raises=psycopg.errors.UndefinedTable, strict=True, reason="a known issue")
def test_keywords_are_listed_as_for_jdbc(empty_cluster):
    sql = "SELECT string_agg(word, ',') FROM pg_catalog.pg_get_keywords() WHERE word <> ALL ('{a}'::text[])"
    assert "limit" in empty_cluster.fetch_value(sql).split(",")


@pytest.mark.xfail(raises=psycopg.errors.NumericValueOutOfRange, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    "sql",
    [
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
