"""Documented results over nested values that differ from PostgreSQL's. Each test is expected to fail."""

import pytest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    "sql", ["SELECT ARRAY(SELECT 3 UNION ALL SELECT 1)", "SELECT (ARRAY[[1, 2], [3, 4]])[1] IS NULL"]
)
def test_array_matches_postgres(empty_cluster, postgres, sql):
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()
