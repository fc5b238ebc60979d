"""Common types, subquery identity, clauses and syntax, compared with a PostgreSQL server."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import run_postgres
from harness.session import raises_sqlstate

SETUP_SQL = """
SET TIME ZONE 'America/New_York';
CREATE TABLE items AS SELECT n AS id, n % 3 AS kind, (n * 1.25)::numeric(6, 2) AS price,
    n * 2.5e-17::float8 AS risk, DATE '2025-11-01' + n AS day,
    TIMESTAMP '2025-11-01 10:30' + n * INTERVAL '7 hours' AS local_time,
    TIMESTAMPTZ '2025-11-02 04:30+00' + n * INTERVAL '1 hour' AS instant
FROM generate_series(1, 6) AS n;
CREATE VIEW amounts AS SELECT id AS amount FROM items UNION ALL SELECT price FROM items;
CREATE VIEW draws AS WITH once AS (SELECT random() AS draw FROM items) SELECT draw FROM once;
CREATE VIEW first_draws AS SELECT draw FROM draws;
CREATE VIEW second_draws AS SELECT draw FROM draws;
CREATE VIEW equal_draws AS WITH once AS (SELECT random() AS draw FROM items)
SELECT draw FROM once INTERSECT SELECT draw FROM once
"""
FEW_ROWS = "(SELECT count(*) FROM generate_series(1, 3))"
MANY_ROWS = "(SELECT count(*) FROM generate_series(1, 10))"
SAMPLE = "WITH c AS (SELECT b.id, random() AS draw FROM items b WHERE b.kind = a.kind)"
QUERIES = {
    "series": [
        f"SELECT {FEW_ROWS} + {MANY_ROWS}",
        f"SELECT sum({FEW_ROWS}), sum({MANY_ROWS}) FROM items",
        f"SELECT max(id % {FEW_ROWS}) OVER (), max(id % {MANY_ROWS}) OVER () FROM items",
        f"SELECT id % {FEW_ROWS} FROM items ORDER BY id % {MANY_ROWS} LIMIT 3",
        f"SELECT id, count(*) OVER (PARTITION BY id % {FEW_ROWS}),"
        f" count(*) OVER (PARTITION BY id % {MANY_ROWS}) FROM items",
        f"SELECT id % {FEW_ROWS}, {FEW_ROWS}, {MANY_ROWS} FROM items GROUP BY id % {FEW_ROWS}",
        "SELECT count(*) FROM generate_series('2025-03-01', '2025-03-03', INTERVAL '12 hours')",
        "SELECT * FROM generate_series(DATE '2025-03-01', '2025-03-02 23:00', '8 hours')",
    ],
    "set_operation_types": [
        "SELECT x FROM amounts, LATERAL (VALUES (amount), (0)) v (x)",
        "SELECT x FROM amounts, unnest(ARRAY[amount, amount]) x",
        "SELECT * FROM (VALUES ((SELECT sum(amount) FROM amounts))) v",
        "SELECT amount FROM amounts LEFT JOIN (SELECT id::bigint AS amount FROM items) t USING (amount)",
        "SELECT x FROM (SELECT day FROM items EXCEPT SELECT local_time FROM items) t, unnest(ARRAY[day]) x",
        "SELECT sum(x) FROM (SELECT '0' AS x UNION ALL SELECT price FROM items) t",
        "SELECT every(x) FROM (SELECT NULL AS x UNION ALL SELECT id > 0 FROM items) t",
    ],
    "values_types": [
        "SELECT x FROM items, LATERAL (VALUES (day), (instant)) v (x)",
        "SELECT x FROM items, unnest(ARRAY[price, risk]) x",
        "SELECT x FROM items, LATERAL (VALUES (day), ('2025-03-01 10:30'), (local_time)) v (x)",
        "SELECT x FROM items, LATERAL (VALUES ('2025-03-01 10:30'), (day), (instant)) v (x)",
        "SELECT id FROM items WHERE local_time > ANY (ARRAY[day + 9, '2025-11-02 12:00', local_time])",
    ],
    "shift_defaults": [
        "SELECT lead(instant, 1, '2025-04-01') OVER (ORDER BY id) FROM items",
        "SELECT lag(instant, 1, day) OVER (ORDER BY id) FROM items",
        "SELECT lag(day, 1, local_time) OVER (ORDER BY id) FROM items",
        "SELECT lag(id::smallint, 1, 100000) OVER (ORDER BY id) FROM items",
        "SELECT lag(1::real, 1, 0.1::float8) OVER (), lag(2.5, 1, '1.25') OVER ()",
        "SELECT lag(price, 1, 100000.25) OVER (ORDER BY id) FROM items",
    ],
    "input_order": [
        "SELECT (array_agg(id) FILTER (WHERE kind = 1))[1] FROM (SELECT * FROM items ORDER BY day DESC) t",
    ],
    "volatile_views": [
        "SELECT count(*) FROM draws a JOIN draws b USING (draw)",
        "SELECT count(*) FROM first_draws JOIN second_draws USING (draw)",
        "SELECT count(*), count(DISTINCT draw) FROM (SELECT * FROM equal_draws"
        " UNION ALL SELECT * FROM equal_draws) t",
    ],
    "correlated_ctes": [
        f"SELECT id, n FROM items a, LATERAL ({SAMPLE} SELECT count(*) n FROM c JOIN c d USING (draw)) t",
        f"SELECT id, ({SAMPLE} SELECT count(*) FROM c WHERE draw IN (SELECT draw FROM c)) FROM items a",
        f"SELECT count(DISTINCT ({SAMPLE} SELECT min(draw) FROM c JOIN c d USING (draw))) FROM items a",
        f"SELECT id FROM items a WHERE NOT EXISTS ({SAMPLE} SELECT * FROM c EXCEPT SELECT * FROM c)",
        f"SELECT id, ({SAMPLE}, d AS (SELECT draw + random() AS x FROM c JOIN c e USING (draw))"
        " SELECT count(*) FROM d JOIN d e USING (x)) FROM items a",
        "SELECT id, CASE WHEN kind > 0 THEN (WITH c AS (SELECT 1 / a.kind + random() AS draw)"
        " SELECT count(*) FROM c JOIN c d USING (draw)) END FROM items a",
    ],
    "constant_keys": [
        "SELECT 1, count(*) FROM items GROUP BY ROLLUP (1::int)",
        "SELECT 1, count(*), rank() OVER (ORDER BY 1) FROM items GROUP BY ROLLUP (1)",
        "SELECT 'a', count(*) OVER (PARTITION BY 'a') FROM items GROUP BY ROLLUP (1)",
    ],
    "interval_fields": [
        "SELECT INTERVAL '2 days 12' HOUR, INTERVAL '1-6 15' DAY, INTERVAL '1 year 3' MONTH",
        "SELECT INTERVAL '1 12' DAY TO HOUR, INTERVAL '-1 -2' HOUR, INTERVAL '1-6' YEAR TO MONTH",
        "SELECT INTERVAL '1 day 90.5' MINUTE, INTERVAL '@ 5' DAY, INTERVAL 'P1DT2H' DAY",
        "SELECT INTERVAL E'3' DAY, INTERVAL $$3$$ DAY",
    ],
    "syntax": [
        "SELECT (id + 1)::text, count(*) FROM items GROUP BY ROLLUP ((id + 1)::text)",
        "SELECT count(*) FROM items GROUP BY GROUPING SETS ((id) % 2, (kind, day), ()), CUBE ((SELECT 1))",
        "SELECT id FROM items WHERE id IN ((SELECT min(id) FROM items), (SELECT max(id) FROM items))",
        "SELECT id FROM items WHERE id NOT IN ((SELECT max(id) FROM items) - 2)",
        "SELECT count(*) OVER (ORDER BY day RANGE BETWEEN '1 day'::interval * 2 PRECEDING"
        " AND '1 day'::interval FOLLOWING) FROM items",
        "SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN 1 + 1 PRECEDING AND '1'::int FOLLOWING) FROM items",
        "SELECT a.id, c.id FROM items a LEFT JOIN items b JOIN items c ON c.id = b.id + 1 ON b.id = a.id + 1",
        "SELECT count(*) FROM items a LEFT JOIN items b NATURAL JOIN items c CROSS JOIN amounts USING (id)",
        "SELECT id FROM items ORDER BY id OFFSET 1 FETCH FIRST (1 + 1) ROWS ONLY",
        "SELECT (instant, instant + '1 hour') OVERLAPS ('2025-11-02 03:00', '2025-11-03') FROM items",
        "SELECT id::bigint & '5000000001', gcd(id::bigint, '5000000000') FROM items",
        "SELECT DISTINCT top, top - 1 FROM items t (top)",
        "SELECT interval - 1, trim, exists FROM items start (interval, trim, exists) ORDER BY interval DESC",
        "SELECT id</*c*/2, id-/*c*/2 FROM items sample",
        "SELECT mode() WITHIN GROUP (ORDER BY 1), (array_agg(1))[1] FROM items",
        "SELECT width_bucket(0.3, '0.1', '1.1', 10), width_bucket(0.57, '0', '1', 100)",
        "SELECT NOT EXISTS (SELECT 1 WHERE false) IS NULL",
    ],
}


@pytest.fixture(scope="module")
def reference():
    with run_postgres() as conninfo, psycopg.connect(conninfo, autocommit=True) as connection:
        connection.execute(SETUP_SQL)
        yield connection


@pytest.fixture(scope="module")
def connection(tmp_path_factory):
    """`scans` has several files, so that the order of rows that tie varies."""
    (scans := tmp_path_factory.mktemp("data") / "scans").mkdir()
    for start in range(0, 400_000, 50_000):
        ids = range(start, start + 50_000)
        table = pa.table({"id": ids, "route": [id % 200 for id in ids], "day": [id % 7 for id in ids]})
        pq.write_table(table, scans / f"{start}.parquet", row_group_size=10_000)
    config = ClusterConfig(data=scans.parent, worker_count=3)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster, cluster.connect() as connection:
        connection.execute(SETUP_SQL)
        yield connection


def fetch_types_and_rows(connection, sql):
    cursor = connection.execute(sql)
    rows = sorted(cursor.fetchall(), key=lambda row: [(value is None, value) for value in row])
    return [column.type_code for column in cursor.description], rows


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(sql, id=f"{topic}-{index}")
        for topic, queries in QUERIES.items()
        for index, sql in enumerate(queries)
    ],
)
def test_result_equals_that_of_postgres(connection, reference, sql):
    assert fetch_types_and_rows(connection, sql) == fetch_types_and_rows(reference, sql)


@pytest.mark.parametrize(
    "body",
    [
        "SELECT id FROM scans WHERE route = r ORDER BY day LIMIT 5",
        "SELECT DISTINCT ON (day) id FROM scans WHERE route = r",
        "SELECT id, rank() OVER w, row_number() OVER w FROM scans WHERE route = r WINDOW w AS (ORDER BY day)",
    ],
)
def test_references_to_a_correlated_cte_break_ties_alike(connection, body):
    difference = f"WITH c AS ({body}) SELECT * FROM c EXCEPT SELECT * FROM c"
    sql = f"SELECT count(*) FROM generate_series(0, 199) r, LATERAL ({difference}) t"
    assert [connection.execute(sql).fetchone() for _ in range(5)] == [(0,)] * 5


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT 'none', (SELECT 1), count(*) FROM items WHERE false GROUP BY ALL", [("none", 1, 0)]),
        ("SELECT 'two', kind, count(*) FROM items WHERE kind = 2 GROUP BY ALL", [("two", 2, 2)]),
        (
            "SELECT n FROM (VALUES (9)) o (k),"
            " LATERAL (SELECT k, count(*) n FROM items WHERE kind = k GROUP BY ALL) t",
            [(0,)],
        ),
        (
            "SELECT kind, sum(id), rank() OVER (ORDER BY kind) FROM items WHERE kind = 2 GROUP BY ALL",
            [(2, 7, 1)],
        ),
        ("SELECT (INTERVAL (id + 1) DAY)::text FROM items WHERE id = 2", [("3 days",)]),
    ],
)
def test_extension_follows_duckdb(connection, sql, expected):
    assert connection.execute(sql).fetchall() == expected


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("SELECT TOP 1 id FROM items", "0A000"),
        ("SELECT id FROM items LATERAL VIEW explode(ARRAY[1, 2]) t AS x", "0A000"),
        ("SELECT id FROM items WHERE true SORT BY id", "0A000"),
        ("SELECT id FROM items WHERE true CLUSTER BY id", "0A000"),
        ("SELECT id FROM items WHERE true DISTRIBUTE BY id", "0A000"),
        ("SELECT id FROM items WITH (id > 1)", "0A000"),
        ("SELECT x FROM items t (x text)", "0A000"),
        ("WITH t (x text) AS (SELECT 1) SELECT x FROM t", "0A000"),
        ("SELECT 1 FROM items a GLOBAL JOIN items b ON true", "0A000"),
        ("SELECT (array_agg(id) IGNORE NULLS)[1] FROM items", "0A000"),
        ("SELECT abs(id) IGNORE NULLS FROM items", "0A000"),
        ("SELECT any_value(id ORDER BY day DESC) FROM items", "0A000"),
        ("SELECT percentile_cont(id, 0.5 ORDER BY price) FROM items", "0A000"),
        ("SELECT lag(DISTINCT kind) OVER () FROM items", "0A000"),
        ("SELECT generate_series(1, 3) FILTER (WHERE false)", "42883"),
        ("SELECT INTERVAL(0) '1.6 seconds'", "0A000"),
        ("SELECT INTERVAL DAY '1'", "42601"),
        ("SELECT INTERVAL '36 hours' days", "0A000"),
        (
            f"SELECT (SELECT count(*) FROM items a WHERE ({SAMPLE} SELECT count(*) FROM c, c d) > o.id"
            " AND a.id > o.id) FROM items o",
            "0A000",
        ),
        ("SELECT (id, 1.0) IN (SELECT id, random() FROM items WHERE id = o.id) FROM items o", "0A000"),
        ("SELECT now() FILTER (WHERE false)", "42809"),
        ("SELECT grouping(id) FILTER (WHERE false) FROM items GROUP BY id", "42809"),
        ("SELECT make_interval(1, years => 2)", "42883"),
        ("SELECT 1 OPERATOR(other.+) 2", "42883"),
        ("SELECT (regexp_match('ab', '(a)', 'i', 'g'))[1]", "42883"),
        ("SELECT 'a' LIKE ALL (1, ARRAY['a'])", "42883"),
        ("SELECT clock_timestamp(1)", "42883"),
        ("SELECT rank() OVER w FROM items WINDOW w AS (), w AS (ORDER BY id)", "42P20"),
    ],
)
def test_clause_is_refused_instead_of_ignored(connection, sql, sqlstate):
    with raises_sqlstate(sqlstate):
        connection.execute(sql)
