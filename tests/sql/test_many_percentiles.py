"""The same percentiles of many columns are computed by one window, and equal PostgreSQL's."""

from collections import Counter

import pytest

TABLE_SQL = """CREATE TABLE readings AS SELECT n, nullif(n % 4, 3) AS site, (n % 3 * 0.5)::float8 AS height,
    CASE n % 3 WHEN 0 THEN '1.0' WHEN 1 THEN '1.00' ELSE '2' END::numeric AS rate
    FROM generate_series(1, 300) n"""
VALUES = [f"nullif(n * {index + 2} % {index + 11}, 5)" for index in range(10)]
CALLS = [
    "percentile_cont(0.5) WITHIN GROUP (ORDER BY {})",
    "percentile_cont(0.25) WITHIN GROUP (ORDER BY {} DESC) FILTER (WHERE site = 1)",
    "percentile_disc(0.3) WITHIN GROUP (ORDER BY {0}), mode() WITHIN GROUP (ORDER BY {0})",
    "mode() WITHIN GROUP (ORDER BY 'v' || {0}), mode() WITHIN GROUP (ORDER BY {0})",
    "percentile_cont(0.5) WITHIN GROUP (ORDER BY {0}), percentile_cont(0.5) WITHIN GROUP (ORDER BY {0}) + 1",
]
QUERIES = [
    "SELECT {} FROM readings",
    "SELECT count(*), {} FROM readings WHERE n < 0",
    "SELECT site, count(DISTINCT n % 7), sum(n), {} FROM readings GROUP BY site HAVING sum(n) > 11200",
    "SELECT rate::float8, height, array_agg(n ORDER BY n)::text, {} FROM readings GROUP BY rate, height",
    "SELECT site, {} FROM (SELECT * FROM readings ORDER BY n LIMIT 77) r GROUP BY site, site",
    "SELECT {} FROM readings WHERE n < 0 GROUP BY site",
    "SELECT 1 AS one, site IS NULL, {} FROM readings GROUP BY 1, 2",
    "SELECT site, {} FROM readings GROUP BY ROLLUP (site)",
    "SELECT k, p.* FROM generate_series(0, 4) k, LATERAL (SELECT {} FROM readings WHERE site = k) p",
    "SELECT * FROM generate_series(0, 4) k LEFT JOIN LATERAL (SELECT k, {} FROM readings) p ON true",
    "SELECT k, (SELECT concat(k, count(*), {}) FROM readings) FROM generate_series(0, 2) k",
    """SELECT k, p.* FROM generate_series(0, 4) k,
        LATERAL (SELECT site, {} FROM readings GROUP BY site HAVING site < k) p""",
]


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        connection.execute(TABLE_SQL)
        postgres.execute(TABLE_SQL)
        yield connection


@pytest.mark.parametrize("distribution", ["DEFAULT", "hash"])
@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_rows_equal_postgres(connection, postgres, query, distribution):
    connection.execute(f"SET force_distribution = {distribution}")
    for call in CALLS:
        sql = query.format(", ".join(map(call.format, VALUES)))
        assert Counter(connection.execute(sql)) == Counter(postgres.execute(sql)), sql


def test_one_window_computes_all_medians(connection):
    connection.execute("RESET force_distribution")
    sql = QUERIES[0].format(", ".join(map(CALLS[0].format, VALUES)))
    assert sum("Window" in line for (line,) in connection.execute(f"EXPLAIN {sql}")) == 1
