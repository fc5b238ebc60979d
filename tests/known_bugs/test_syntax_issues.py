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
