"""Values that are equal but not identical, such as 0 and -0. PostgreSQL is the reference."""

import pytest

from harness.reference import assert_same_rows

VIEWS = [
    """periods AS SELECT * FROM (VALUES (1, INTERVAL '1 month'), (2, '30 days'), (3, '1 day'),
        (4, '24 hours'), (5, '-1 month 31 days'), (6, NULL), (7, '1 month')) AS v (id, span)""",
    """offsets AS SELECT id, y, y::real AS r FROM (VALUES (1, '0'::float8), (2, '-0'), (3, 'NaN'), (4, NULL),
        (5, '1.5')) AS v (id, y)""",
    """amounts AS SELECT id, x::numeric FROM (VALUES (1, '1.00'), (2, '1'), (3, '1.0'), (4, '0.0'), (5, '0'),
        (6, NULL), (7, '-2.50'), (8, '-2.5')) AS v (id, x)""",
    "days AS SELECT n, TIMESTAMP '2026-03-01' - n * INTERVAL '1 day' AS day FROM generate_series(0, 40) n",
]
START = "TIMESTAMP '2026-03-01' - span"
IDENTITY_QUERIES = [
    f"SELECT id, (SELECT count(*) FROM days WHERE day >= {START}) FROM periods",
    f"SELECT id, n FROM periods, LATERAL (SELECT n FROM days WHERE day >= {START} ORDER BY day LIMIT 1) d",
    f"SELECT id FROM periods WHERE 29 NOT IN (SELECT n FROM days WHERE day >= {START})",
    f"SELECT id FROM periods WHERE EXISTS (SELECT 1 FROM days WHERE day >= {START} HAVING count(*) > 29)",
    "SELECT id, (SELECT max(p.span::text || q.id) FROM periods q WHERE q.span = p.span) FROM periods p",
    "SELECT id, (SELECT count(*) FROM periods q WHERE q.span > p.span) FROM periods p",
    """SELECT id, (SELECT max((SELECT min(span::text || e.n) FROM days e WHERE e.n > d.n)) FROM days d)
        FROM periods""",
    """SELECT id, label FROM periods, LATERAL (SELECT span::text AS label FROM days WHERE n < 2
        UNION SELECT (span * 2)::text) l""",
    "SELECT id, (SELECT max(atan2(y, -1) + n) FROM days) FROM offsets",
    "SELECT id, (SELECT max(r::text || n) FROM days) FROM offsets",
    "SELECT id, (SELECT max(o.y::text || p.id) FROM offsets p WHERE p.y = o.y) FROM offsets o",
    "SELECT id, (SELECT count(*) FROM offsets p WHERE p.y = o.y) FROM offsets o",
    "SELECT id, (SELECT y FROM offsets p WHERE p.id = o.id)::text FROM offsets o",
    "SELECT a.x::text, b.x::text FROM amounts a FULL JOIN amounts b ON a.x = b.x",
    "SELECT a.x::text, b.x::text FROM amounts a JOIN amounts b USING (x) WHERE scale(a.x) = 1 AND b.x = 1",
    "SELECT x::text, n FROM amounts JOIN days ON x = n",
    "SELECT a.id, b.id FROM amounts a JOIN amounts b ON a.x BETWEEN b.x / 3 AND b.x",
    "SELECT id, (SELECT max(a.x::text || n) FROM days) FROM amounts a",
    """SELECT n, (WITH first AS (SELECT x FROM amounts WHERE id > n ORDER BY x LIMIT 1)
        SELECT a.x::text = b.x::text FROM first a, first b) FROM days""",
    "SELECT n FROM days WHERE EXISTS (SELECT 1 FROM many_zeros WHERE atan2(y, n - 20) < -3)",
]


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for endpoint in (connection, postgres):
            for view in VIEWS:
                endpoint.execute(f"CREATE VIEW {view}")
            endpoint.execute("CREATE TABLE many_zeros AS SELECT y FROM offsets, days WHERE id <= 2")
        yield connection


@pytest.mark.parametrize("sql", IDENTITY_QUERIES)
def test_equal_values_stay_distinguishable(connection, postgres, sql):
    for distribution in ("off", "hash"):
        connection.execute(f"SET force_distribution = {distribution}")
        assert_same_rows(connection.execute(sql).fetchall(), postgres.execute(sql).fetchall())


@pytest.mark.parametrize("values", ["SELECT id, x FROM amounts", "SELECT id, span AS x FROM periods"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT x FROM shuffled",
        "SELECT x FROM shuffled GROUP BY ROLLUP (x)",
        "SELECT DISTINCT ON (x) x FROM shuffled, (VALUES (1), (2)) AS copies (n)",
        "SELECT x FROM shuffled INTERSECT ALL SELECT x FROM shuffled WHERE id % 2 = 1",
        "SELECT min(x) AS x FROM shuffled UNION ALL SELECT max(x) FROM shuffled",
        "SELECT min(x) OVER () AS x FROM shuffled",
        "SELECT max(x) OVER (ORDER BY id / 2) AS x FROM shuffled",
        "SELECT sum(DISTINCT x) AS x FROM shuffled",
        "SELECT mode() WITHIN GROUP (ORDER BY x) AS x FROM shuffled",
        "SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY x) AS x FROM shuffled",
    ],
)
def test_choice_among_equal_values_ignores_row_order_and_plan(connection, values, query):
    results = []
    for order in ["id", "id DESC", "id % 3, id"]:
        for distribution in ["off", "hash"]:
            connection.execute(f"SET force_distribution = {distribution}")
            sql = f"WITH shuffled AS ({values} ORDER BY {order} LIMIT 100) SELECT x::text FROM ({query}) AS q"
            results.append(connection.execute(sql).fetchall())
    for result in results[1:]:
        assert_same_rows(result, results[0])


def test_exists_compares_only_distinct_floats(connection):
    connection.execute("RESET force_distribution")
    connection.execute(
        """CREATE TABLE readings AS SELECT n::float8 AS measured, (n % 5)::float8 AS threshold
        FROM generate_series(1, 20000) AS n"""
    )
    sql = """SELECT measured FROM readings a
        WHERE EXISTS (SELECT 1 FROM readings b WHERE abs(b.threshold - a.measured) < 0.5)"""
    assert sorted(connection.execute(sql)) == [(1,), (2,), (3,), (4,)]
    assert "encode_identity" in str(connection.execute(f"EXPLAIN {sql}").fetchall())


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum('-0'::float8)::text, sum('-0'::real)::text, avg('-0'::float8)::text",
        "SELECT sum(z)::text, (sum(z) FILTER (WHERE n % 3 = 0))::text FROM terms",
        "SELECT n, sum(z)::text, sum(z::real)::text, avg(z)::text, var_pop(z * 0) FROM terms GROUP BY n",
        "SELECT n, sum(z)::text, min(m::text) FROM terms GROUP BY n",
        "SELECT n % 3, n, sum(z)::text FROM terms GROUP BY ROLLUP (n % 3, n)",
        "SELECT n, m, (sum(z) OVER (ORDER BY n, m))::text, (sum(z) OVER (PARTITION BY n))::text FROM terms",
        "SELECT n, m, (sum(z) OVER (PARTITION BY n ORDER BY m ROWS 1 PRECEDING))::text FROM terms",
    ],
)
def test_sum_is_negative_zero_only_if_all_terms_are(connection, postgres, sql):
    terms = """WITH terms AS (SELECT a.n, b.n AS m, CASE WHEN a.n % 3 = 1 AND b.n = 5 THEN 0
        WHEN a.n % 3 = 2 AND b.n IN (5, 6) THEN 5.5 - b.n ELSE '-0'::float8 END AS z FROM days a, days b) """
    assert sorted(connection.execute(terms + sql), key=repr) == sorted(
        postgres.execute(terms + sql), key=repr
    )


@pytest.mark.parametrize("column", ["y", "r"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT x FROM zeros",
        "SELECT x FROM zeros GROUP BY ROLLUP (x)",
        "SELECT x FROM zeros GROUP BY x HAVING x::text = '-0'",
        "SELECT x FROM zeros UNION SELECT x FROM zeros",
        "SELECT x FROM zeros INTERSECT SELECT x FROM zeros",
        "SELECT x FROM zeros EXCEPT SELECT 1",
        "SELECT min(x) AS x FROM zeros UNION ALL SELECT max(x) FROM zeros GROUP BY n % 2",
        "SELECT min(x) OVER () AS x FROM zeros UNION ALL SELECT max(x) OVER (ORDER BY n) FROM zeros",
        "SELECT sum(DISTINCT x) AS x, count(DISTINCT n) FROM zeros",
        "SELECT mode() WITHIN GROUP (ORDER BY x) AS x FROM zeros",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x) AS x FROM zeros",
    ],
)
def test_negative_zero_keeps_its_sign(connection, postgres, column, query):
    sql = f"""WITH zeros AS (SELECT n, {column} AS x FROM offsets, days WHERE id = 2)
        SELECT x::text FROM ({query}) AS q"""
    for distribution in ("off", "hash"):
        connection.execute(f"SET force_distribution = {distribution}")
        assert_same_rows(connection.execute(sql).fetchall(), postgres.execute(sql).fetchall())


def test_both_zeros_are_one_group(connection):
    sql = "SELECT y::text, count(*), max(y)::text FROM many_zeros GROUP BY y"
    assert connection.execute(sql).fetchall() == [("-0", 82, "0")]
