"""Rare forms of expressions, each compared with PostgreSQL."""

import duckdb
import pytest

from harness.session import raises_sqlstate

TIMES = "(VALUES (date '2024-03-01', timestamp '2020-01-01')) t (day, at)"
ITEMS = "(VALUES (1, 2, 'ab', true), (2, 2, 'cd', NULL), (0, NULL, 'bb', false)) t (a, b, s, p)"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 'a%' LIKE 'a#%' ESCAPE '#'::text, 'ab' NOT ILIKE 'A#%' ESCAPE '' || '#' AND true",
        "SELECT 'a%' SIMILAR TO 'a#%' ESCAPE '#'::text, 'ab' NOT SIMILAR TO 'a_', NULL NOT SIMILAR TO 'a'",
        f"SELECT day IN ('2024-03-01 10:00', timestamp '2021-01-01', at) FROM {TIMES}",
        f"SELECT day IN ('2024-03-01 10:00', (SELECT timestamp '2021-01-01')) FROM {TIMES}",
        """SELECT string_agg(s, ',' ORDER BY s::int) FILTER (WHERE s <> 'x' AND random() < 2),
            (array_agg(s ORDER BY s::int) FILTER (WHERE s IN (SELECT '9' ORDER BY random())))[1]
            FROM (VALUES ('x'), ('10'), ('9')) t (s)""",
        """SELECT count(DISTINCT x) FROM generate_series(1, 9) id,
            LATERAL (SELECT random() UNION ALL VALUES (random()), (random()) UNION ALL SELECT id) v (x)""",
        """SELECT p IS NOT TRUE, p IS NOT FALSE, count(*) FROM (VALUES (true), (false), (false), (NULL)) t (p)
            GROUP BY ROLLUP (p IS TRUE, p IS FALSE, p) ORDER BY 1, 2, 3""",
        "SELECT count(DISTINCT x) FROM generate_series(1, 100) id, unnest(ARRAY[random(), id * 0]) x",
        "SELECT count(DISTINCT x) FROM generate_series(1, 9) id, LATERAL (VALUES (random()), (id)) v (x)",
        f"""SELECT a::text COLLATE "C", 'b' || a::text COLLATE pg_catalog."default" < 'b1' FROM {ITEMS}
            ORDER BY a::text COLLATE "C" DESC""",
        """SELECT (SELECT count(*) FROM generate_series(1, 3) AS m
            WHERE m < n AND m BETWEEN SYMMETRIC 0 AND
                (SELECT max(9 / k) + random() FROM generate_series(1, 3) AS k WHERE k <= m)
            ) FROM generate_series(2, 2) AS n""",
    ],
)
def test_result_equals_postgres(empty_cluster, postgres, sql):
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()


@pytest.mark.parametrize(
    ("output", "keys"),
    [
        ("position('b' IN s)", "s, strpos(s, 'b')"),
        ("strpos(s, 'b')", "s, position('b' IN s)"),
        ("position('b' IN s)", "position('b' IN s)"),
        ("a <> ALL (ARRAY[1, 3])", "a, a = ANY (ARRAY[1, 3])"),
        ("1 <> ALL (ARRAY[a, b])", "a, b, 1 = ANY (ARRAY[a, b])"),
        ("a > ALL (ARRAY[b, 1]::int[])", "a, b"),
        ("a < ANY ('{1,2}')", "a, a < 2"),
        ("p IS UNKNOWN", "p, p IS NULL"),
        ("p IS NOT UNKNOWN", "p, p IS NOT NULL"),
        ("(a, b) < (2, 2)", "a, b, a < 2"),
        ("a NOT BETWEEN SYMMETRIC 2 AND 1", "a, a BETWEEN SYMMETRIC 2 AND 1"),
        ("a IS NOT DISTINCT FROM b", "a, b, a IS DISTINCT FROM b"),
        ("s", 's, s COLLATE "C"'),
    ],
)
def test_output_matches_the_same_key_as_in_postgres(empty_cluster, postgres, output, keys):
    sql = f"SELECT {output}, grouping({keys}) FROM {ITEMS} GROUP BY CUBE ({keys}) ORDER BY 2, {output}"
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()


@pytest.mark.parametrize(
    "query",
    [
        "(SELECT random() LIMIT 1) UNION ALL SELECT id",
        "SELECT random() UNION SELECT random() UNION ALL SELECT id",
        f"(SELECT random() FROM {ITEMS} ORDER BY 1 LIMIT 2) UNION ALL SELECT id",
        f"SELECT max(random()) FROM {ITEMS} UNION ALL SELECT id",
        f"SELECT sum(random()) OVER () FROM {ITEMS} UNION ALL SELECT id",
        "SELECT random() EXCEPT SELECT id",
        "SELECT (SELECT random()) + 0 * random() UNION ALL SELECT id",
        "TABLE shared UNION ALL SELECT id",
    ],
)
def test_lateral_set_operation_draws_as_many_values_as_postgres(empty_cluster, postgres, query):
    sql = f"""WITH shared AS (SELECT random())
        SELECT count(DISTINCT x), count(*) FROM generate_series(1, 9) id, LATERAL ({query}) v (x)"""
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()


@pytest.mark.parametrize(
    "expression",
    [
        "CASE WHEN random() < 2 AND a > 0 THEN (SELECT 10 / a) END",
        "CASE WHEN a * (1 + random()) > 0 THEN (SELECT 10 / a) END",
        "CASE WHEN a = 0 THEN 0 WHEN random() < 10 / a THEN (SELECT 10 / a) END",
        "coalesce(CASE WHEN a = 0 AND random() < 2 THEN 1 END, (SELECT 10 / a))",
        """(SELECT sum(CASE WHEN random() > 2 OR n = 0 THEN 0 ELSE (SELECT 10 / n) END)
            FROM generate_series(0, 2) n WHERE n <= a)""",
    ],
)
def test_volatile_condition_guards_a_subquery(empty_cluster, postgres, expression):
    sql = f"SELECT {expression} FROM {ITEMS} ORDER BY a"
    assert empty_cluster.fetch_rows(sql) == postgres.execute(sql).fetchall()


def test_interval_keeps_a_fraction_of_its_milliseconds(empty_cluster):
    sql = "SELECT (INTERVAL '1.5' MILLISECOND)::text"
    assert empty_cluster.fetch_rows(sql) == duckdb.connect().execute(sql).fetchall()


def test_row_is_not_compared_with_an_array_of_rows(empty_cluster):
    with raises_sqlstate("0A000"):
        empty_cluster.execute("SELECT (a, b) = ALL (ARRAY[(a, b)]) FROM (VALUES (1, NULL::int)) t (a, b)")
