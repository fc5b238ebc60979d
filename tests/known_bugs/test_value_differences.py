"""Documented behaviour that gives another value than PostgreSQL, with no error. Each test is expected to fail."""

import pytest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT INTERVAL '1' WEEK",
        """SELECT count(DISTINCT x) FROM generate_series(1, 9) AS id,
            LATERAL ((SELECT random() LIMIT 1) UNION ALL SELECT id) AS v (x)""",
        """SELECT position('b' IN s) FROM (VALUES ('ab')) AS v (s)
            GROUP BY GROUPING SETS ((s), (strpos(s, 'b'))) HAVING grouping(s) = 0""",
        "SELECT sum(x)::text FROM (VALUES (0.1::real), (0.2::real)) AS v (x)",
        "SELECT var_samp(x)::text FROM (VALUES (1), (2), (4)) AS v (x)",
    ],
)
def test_value_matches_postgres(empty_cluster, postgres, sql):
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()
