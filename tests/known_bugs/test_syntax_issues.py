"""Statements that PostgreSQL accepts and Plimsoll refuses. Each test is expected to fail."""

import psycopg
import pytest


@pytest.mark.xfail(raises=psycopg.DatabaseError, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DATE '2020-01-01' < 'today'",
        "SELECT count(*) > 0 FROM generate_series(DATE '2020-01-01', 'today', INTERVAL '1 year')",
    ],
)
def test_relative_date_needs_no_cast(freight_cluster, sql):
    assert freight_cluster.fetch_value(sql) is True


@pytest.mark.xfail(raises=psycopg.errors.FeatureNotSupported, strict=True, reason="a known issue")
def test_volatile_subquery_is_a_symmetric_bound_in_a_correlated_subquery(empty_cluster):
    sql = """SELECT (SELECT count(*) FROM generate_series(1, 3) AS m
        WHERE m < n AND m BETWEEN SYMMETRIC 0 AND
            (SELECT max(9 / k) + random() FROM generate_series(1, 3) AS k WHERE k <= m)
        ) FROM generate_series(2, 2) AS n"""
    assert empty_cluster.fetch_value(sql) == 1
