"""Statements that PostgreSQL accepts and Plimsoll refuses. Each test is expected to fail."""

import psycopg
import pytest


@pytest.mark.xfail(raises=psycopg.DatabaseError, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    ("sql", "expected_value"),
    [
        ("SELECT 'a'||/*c*/'b'", "ab"),
        ("SELECT 'a'||--c;\n'b'", "ab"),
        (r"SELECT E'\303\251'", "é"),
        ("SELECT ((SELECT 1) LIMIT 1)", 1),
        ("SELECT n FROM generate_series(1, 3) AS n ORDER BY n FETCH FIRST 1 ROW ONLY OFFSET 1", 2),
        ("SELECT count(*) > 0 FROM generate_series(DATE '2020-01-01', 'today', INTERVAL '1 year')", True),
    ],
)
def test_statement_is_accepted(freight_cluster, sql, expected_value):
    assert freight_cluster.fetch_value(sql) == expected_value
