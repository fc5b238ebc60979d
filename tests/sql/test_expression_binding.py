"""Literals, conditions, calls and guards, whose rows or SQLSTATE must be PostgreSQL's."""

import pytest

from harness.postgres import fetch_text_or_sqlstate

PRODUCTS = "(SELECT id, divisor, id * 2000000000 AS x FROM items) AS q"
SUMS = "(SELECT id, divisor, id + divisor AS x FROM items) AS q"
QUERIES = f"""
SELECT sum(CASE WHEN id = 1 THEN x END), sum(x) FILTER (WHERE id = 1) FROM {PRODUCTS}
SELECT coalesce(nullif(id, 1), x) FROM (SELECT * FROM {PRODUCTS}) AS r ORDER BY id
SELECT array_agg(x) FILTER (WHERE id = 1) FROM {PRODUCTS}
SELECT CASE WHEN count(*) > 0 THEN x END FROM {SUMS} GROUP BY x
SELECT CASE WHEN x > 0 THEN x END FROM (SELECT DISTINCT x FROM {SUMS}) AS r
SELECT CASE WHEN i.id > 0 THEN x END FROM items AS i LEFT JOIN {SUMS} ON i.id = q.divisor ORDER BY 1
SELECT CASE WHEN id > 0 THEN (SELECT max(CASE WHEN id > 1 THEN x END) FROM items) END FROM {SUMS}
SELECT sum(CASE WHEN divisor > 0 THEN x END) FROM items, LATERAL (VALUES (10 / divisor)) AS v (x)
SELECT bool_and('t'), bool_or(NULL), every('f'), regr_count('1', '2')
(SELECT '01' LIMIT 1) UNION SELECT 1
SELECT id FROM items GROUP BY DISTINCT ROLLUP (id), ROLLUP (id) ORDER BY id
SELECT id, divisor FROM items GROUP BY DISTINCT CUBE (id, divisor), ROLLUP (divisor) ORDER BY 1, 2
SELECT 1e3, -1.50e-3, .5, 5., -9223372036854775808, 18446744073709551615, -1e40
SELECT NOT 't', NOT NULL, 't' AND NULL WHERE 'yes' LIMIT '1'
SELECT word, catcode FROM pg_catalog.pg_get_keywords() WHERE word = ANY ('{{limit,parcel}}'::text[])
SELECT count(*) OVER (ORDER BY 1 RANGE 1 PRECEDING) FROM items
SELECT (ARRAY[1])[1:1][nullif(id, 1)] FROM items ORDER BY id
SELECT NOT 1
SELECT true AND 1
SELECT count(*) FILTER (WHERE 1)
SELECT 1 LIMIT true
SELECT bool_and(1)
SELECT rank()
SELECT sum(*) FROM items
SELECT sum(1) OVER (GROUPS 1 PRECEDING)
SELECT sum(1) OVER (ROWS UNBOUNDED FOLLOWING)
SELECT count(*) OVER (ORDER BY 1), count(*) OVER (RANGE CURRENT ROW), rank() OVER (ORDER BY NULL) FROM items
"""


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for server in (connection, postgres):
            server.execute("CREATE TABLE items (id int, divisor int)")
            server.execute("INSERT INTO items VALUES (1, 1), (2, 0)")
        yield connection


@pytest.mark.parametrize("sql", QUERIES.strip().splitlines())
def test_outcome_matches_postgres(connection, postgres, sql):
    assert fetch_text_or_sqlstate(connection, sql) == fetch_text_or_sqlstate(postgres, sql)
