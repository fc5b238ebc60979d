"""Documented behaviour that gives another value than PostgreSQL, with no error. Each test is expected to fail."""

import pytest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT INTERVAL '1' WEEK",
        """SELECT day NOT IN ('2024-03-01 10:00', '2024-03-02', at)
            FROM (VALUES (date '2024-03-01', timestamp '2020-01-01')) AS v (day, at)""",
        """SELECT at IN ('2020-01-01 00:00+05', instant)
            FROM (VALUES (timestamp '2020-01-01', timestamptz '2020-01-09')) AS v (at, instant)""",
        """SELECT day IN ('2024-03-01 10:00', at)
            FROM (VALUES (date '2024-03-01', timestamp '2020-01-01')) AS v (day, at)""",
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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_clock_is_fixed_for_a_transaction(empty_cluster):
    with empty_cluster.connect() as connection, connection.transaction():
        start_time = connection.execute("SELECT now()").fetchall()
        assert connection.execute("SELECT now()").fetchall() == start_time
