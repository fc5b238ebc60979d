"""Documented behaviour that differs from PostgreSQL. Each test is expected to fail."""

import psycopg
import pytest


@pytest.mark.xfail(raises=psycopg.errors.NumericValueOutOfRange, strict=True, reason="a known issue")
def test_no_overflow_in_a_row_that_the_join_drops(empty_cluster):
    sql = """SELECT scaled FROM (SELECT id, x * 10 AS scaled
        FROM (VALUES (1, 1), (2, 2000000000)) AS v (id, x)) AS g
        JOIN (VALUES (1), (3)) AS valid_ids (id) USING (id)"""
    assert empty_cluster.fetch_value(sql) == 10


@pytest.mark.xfail(raises=psycopg.errors.DivisionByZero, strict=True, reason="a known issue")
def test_guard_protects_a_limited_subquery_that_a_view_outputs(empty_cluster):
    sql = """SELECT sum(CASE WHEN n > 0 THEN x END) FROM (
        SELECT n, (SELECT m FROM generate_series(1, 4) m WHERE m / n > 1 ORDER BY m LIMIT 1) AS x
        FROM generate_series(0, 1) n) q"""
    assert empty_cluster.fetch_value(sql) == 2
