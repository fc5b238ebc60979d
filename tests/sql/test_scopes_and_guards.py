"""Name resolution, and the rows on which an expression may fail. The expected results are PostgreSQL 15's."""

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from sql_fuzz.scopes import create_tables

# Each query with its rows in any order, or its SQLSTATE.
NAME_QUERIES = {
    "ambiguous sort key": ("SELECT a AS x, b AS x FROM (VALUES (1, 2), (2, 1)) t(a, b) ORDER BY x", "42702"),
    "ambiguous grouping key": ("SELECT a AS x, b AS x FROM v GROUP BY x, a, b", "42702"),
    "ambiguous sort key of a union": ("SELECT 1 AS x, 2 AS x UNION SELECT 2, 1 ORDER BY x", "42702"),
    "ambiguous name hides an outer one": ("SELECT (SELECT max(k) FROM t, u) FROM v", "42702"),
    "merged column in a subquery": (
        "SELECT (SELECT (SELECT k) FROM (VALUES (1)) a(k) JOIN (VALUES (1)) b(k) USING (k)) FROM (VALUES"
        " (100)) o(k)",
        [(1,)],
    ),
    "merged column in LATERAL": (
        "SELECT n FROM (VALUES (1)) a(k) NATURAL FULL JOIN (VALUES (2)) b(k), LATERAL (SELECT k * 10 AS "
        "n) l ORDER BY n",
        [(10,), (20,)],
    ),
    "merged column of two types": (
        "SELECT k * 100000 FROM (VALUES (100000)) a(k) JOIN (VALUES (100000::bigint)) b(k) USING (k)",
        [(10000000000,)],
    ),
    "LATERAL inside a subquery": (
        "SELECT (SELECT (SELECT r FROM (SELECT 5 AS b) x, LATERAL (SELECT b AS r) y) FROM (VALUES (1)) "
        "t(b)) FROM (VALUES (100)) o(b)",
        [(5,)],
    ),
    "inner table hides an outer one": ("SELECT (SELECT max(q.s) FROM v q) FROM t q", "42703"),
    "ON reads only its join": (
        "SELECT (SELECT count(*) FROM t, u JOIN u p ON a = 100) FROM (VALUES (100)) o(a)",
        [(96,)],
    ),
    "alias of a join": (
        "SELECT j.x, j.r FROM (t JOIN u USING (k)) j(x) ORDER BY 1",
        [(0, "all"), (1, "1"), (3, None)],
    ),
    "repeated table name": ("SELECT 1 FROM (SELECT 1 AS a) q, (SELECT 2 AS b) q", "42712"),
    "outer aggregate by its filter": (
        "SELECT (SELECT count(*) FILTER (WHERE x > 0)) FROM (VALUES (1), (2)) t(x)",
        [(2,)],
    ),
    "outer aggregate by its subquery": (
        "SELECT (SELECT max((SELECT x))) FROM (VALUES (1), (2)) t(x)",
        [(2,)],
    ),
    "outer aggregate by its order": (
        "SELECT (SELECT string_agg('a', '' ORDER BY x)) FROM (VALUES (1), (2)) t(x)",
        [("aa",)],
    ),
    "outer aggregate in an inner WHERE": (
        "SELECT k FROM v GROUP BY k HAVING EXISTS (SELECT 1 FROM u WHERE u.k = max(v.a)) ORDER BY k",
        [(1,), (4,)],
    ),
    "outer aggregate in the outer WHERE": (
        "SELECT k FROM v WHERE (SELECT count(*) FILTER (WHERE a > 1)) > 0",
        "42803",
    ),
    "CTE keeps the scope of its definition": (
        "SELECT (WITH c AS (SELECT o.x) SELECT (SELECT x FROM c) FROM (VALUES (1)) o(x)) FROM (VALUES "
        "(100)) o(x)",
        [(100,)],
    ),
    "two keys with one value": (
        "SELECT * FROM (SELECT x AS a, x AS b FROM (VALUES (1)) t(x) GROUP BY GROUPING SETS (a, b)) q "
        "ORDER BY a",
        [(1, None), (None, 1)],
    ),
    "literal that equals a key": (
        "SELECT 'all' AS c, coalesce(r, 'all') FROM (VALUES ('n')) t(r) GROUP BY ROLLUP (c, r) HAVING "
        "grouping(r) = 1",
        [("all", "all"), (None, "all")],
    ),
    "literal that equals a key in HAVING": (
        "SELECT 'all' AS c, count(*) FROM (VALUES ('n')) t(r) GROUP BY ROLLUP (c) HAVING max(r) <> 'all'",
        [("all", 1), (None, 1)],
    ),
    "nested grouping sets": (
        "SELECT count(*) FROM (SELECT 1 FROM v GROUP BY GROUPING SETS (ROLLUP (k), a), CUBE ((a, b))) q",
        [(19,)],
    ),
    "key in a row-valued IN": (
        "SELECT count(*) FROM v GROUP BY k + 1 HAVING (k + 1, min(a)) IN (SELECT k, a FROM t)",
        [(2,)],
    ),
    "position after a wildcard": (
        "SELECT *, count(*) FROM (VALUES (7), (7)) q(x) GROUP BY ROLLUP (1)",
        [(7, 2), (None, 2)],
    ),
    "input name as sort key of a union": (
        "SELECT a AS x FROM (VALUES (1)) t(a) UNION ALL SELECT 2 ORDER BY a",
        "42703",
    ),
    "string as sort key": ("SELECT a FROM v ORDER BY 'a'", "42601"),
    "order outside parentheses": ("(SELECT a FROM v LIMIT 1) ORDER BY a DESC", [(3,)]),
    "set operation as a value": (
        "SELECT ((SELECT 1) UNION (SELECT 1)), 2 = ANY ((SELECT 1) UNION (SELECT 2))",
        [(1, True)],
    ),
    "aggregate of an ordered subquery": (
        "SELECT string_agg(s, ','), (array_agg(s))[1] FROM (SELECT s FROM u ORDER BY k) q",
        [("x,2,3,all", "x")],
    ),
    "window over an ordered subquery": (
        "SELECT s, row_number() OVER (), last_value(s) OVER (), rank() OVER () FROM (SELECT s FROM u "
        "ORDER BY k DESC) q",
        [("2", 3, "x", 1), ("3", 2, "x", 1), ("all", 1, "x", 1), ("x", 4, "x", 1)],
    ),
    "DISTINCT ON of an ordered subquery": (
        "SELECT DISTINCT ON (k) k, a FROM (SELECT * FROM v ORDER BY k, a DESC) q",
        [(1, 3), (2, 2), (4, 1)],
    ),
}
GUARD_QUERIES = {
    "CASE": ("SELECT CASE WHEN x <> 0 THEN (SELECT 1 / x) END FROM (VALUES (0), (1)) t(x)", [(1,), (None,)]),
    "CASE around an aggregate": (
        "SELECT DISTINCT CASE WHEN t.a = 0 THEN -1 ELSE (SELECT max(6 / t.a) FROM v) END FROM t",
        "42803",
    ),
    "CASE around an overflow": (
        "SELECT CASE WHEN x < 10 THEN x * 100000 IN (SELECT k FROM v) END FROM (VALUES (1), (100000)) q(x)",
        [(False,), (None,)],
    ),
    "CASE that no row satisfies": (
        "SELECT DISTINCT CASE WHEN k > 9 THEN (SELECT max(6 / a) FROM t) END FROM v",
        [(None,)],
    ),
    "CASE around a CTE": (
        "WITH q AS (SELECT max(s::int) AS n FROM t) SELECT DISTINCT CASE WHEN k > 9 THEN (SELECT n FROM "
        "q) END FROM v",
        [(None,)],
    ),
    "CASE around LATERAL": (
        "SELECT DISTINCT CASE WHEN k > 0 THEN (SELECT count(*) FROM (SELECT 4 / k AS n FROM v) q, "
        "LATERAL (SELECT k FROM u WHERE u.k < n LIMIT 1) l) END FROM v",
        [(4,)],
    ),
    "CASE on a count": (
        "SELECT CASE WHEN EXISTS (SELECT 1 FROM v WHERE k > 9) THEN (SELECT 6 / count(*) FROM v WHERE k "
        "> 9) END",
        [(None,)],
    ),
    "COALESCE": (
        "SELECT coalesce(nullif(x, 1), (SELECT min(k / x) FROM v)) FROM (VALUES (0), (1)) q(x)",
        [(0,), (1,)],
    ),
    "OR": ("SELECT count(*) FROM t WHERE a = 0 OR EXISTS (SELECT 1 FROM v WHERE v.k = 2 / t.a)", [(4,)]),
    "FILTER": ("SELECT sum((SELECT 6 / a)) FILTER (WHERE a <> 0) FROM t", [(11,)]),
    "FILTER before a sort key": (
        "SELECT string_agg(s, ',' ORDER BY 6 / a) FILTER (WHERE a <> 0) FROM t",
        [("1,3",)],
    ),
    "join before IN": (
        "SELECT s::int IN (SELECT 1) FROM (VALUES (1, '1'), (2, 'x')) c(id, s) JOIN (VALUES (1), (1), "
        "(1)) f(id) ON c.id = f.id",
        [(True,), (True,), (True,)],
    ),
    "join of a subquery in FROM": (
        "SELECT n FROM (SELECT k, s::int AS n FROM u) q JOIN v USING (k)",
        [(2,), (2,)],
    ),
    "correlation before an aggregate": (
        "SELECT (SELECT max(s::int) FROM t WHERE t.k = v.k) FROM v",
        [(1,), (1,), (3,), (None,)],
    ),
    "correlation before a predicate": (
        "SELECT (SELECT count(*) FROM t WHERE t.k = v.k AND s::int > 1) FROM v",
        [(0,), (0,), (0,), (1,)],
    ),
    "correlation before the element of IN": (
        "SELECT 1 IN (SELECT s::int FROM u WHERE u.k = v.k) FROM v",
        [(False,), (False,), (False,), (False,)],
    ),
    "filter of an enclosing subquery": (
        "SELECT DISTINCT (SELECT (SELECT max(b / t.a) FROM v) WHERE t.a <> 0) FROM t",
        [(0,), (1,), (2,), (None,)],
    ),
    "filter after LATERAL": (
        "SELECT n FROM u, LATERAL (SELECT v.k * s::int AS n FROM v ORDER BY 1 LIMIT 1) l WHERE u.k > 0",
        [(2,), (3,)],
    ),
    "filter after a subquery in FROM": (
        "SELECT n FROM (SELECT k, (SELECT max(v.k * s::int) FROM v) AS n FROM u) q WHERE k > 0",
        [(12,), (8,)],
    ),
    "NULL in an earlier predicate": (
        "SELECT s FROM (SELECT * FROM u LIMIT 9) q WHERE k > 0 AND s::int > 2",
        [("3",)],
    ),
    "MATERIALIZED": (
        "WITH q AS MATERIALIZED (SELECT s FROM u JOIN v USING (k)) SELECT s FROM q WHERE s::int > 1",
        [("2",), ("2",)],
    ),
    "OFFSET 0": (
        "SELECT s FROM (SELECT s FROM u JOIN v USING (k) OFFSET 0) q WHERE s::int > 1",
        [("2",), ("2",)],
    ),
    "EXCEPT": ("SELECT a FROM (SELECT a FROM t EXCEPT SELECT 0) q WHERE 6 / a > 2", [(1,), (2,)]),
    "operand of BETWEEN SYMMETRIC": (
        "WITH p (id, weight) AS (VALUES (1, 3), (2, 4), (3, 9)) SELECT id FROM p WHERE weight "
        "BETWEEN SYMMETRIC 5 AND (SELECT avg(weight) - 3 FROM p other WHERE other.id * p.id > 0)",
        [(1,), (2,)],
    ),
    "operand of date_part with a variable unit": (
        "WITH e (id, unit, at) AS (VALUES (2, 'minute', timestamptz '2024-03-01 11:30+00')) "
        "SELECT date_part(unit, (SELECT max(at) FROM e other WHERE other.id >= e.id)) FROM e",
        [(30.0,)],
    ),
    "unreached volatile cast": (
        "SELECT coalesce(x, (SELECT (random() * 100)::int)) FROM (VALUES (7), (8)) p (x)",
        [(7,), (8,)],
    ),
    "unreached volatile cast of an aggregate": (
        "SELECT x FROM (VALUES (7), (8)) p (x) WHERE x > 0 OR x = (SELECT (random() * max(k))::int FROM v)",
        [(7,), (8,)],
    ),
    "reached division": ("SELECT CASE WHEN a < 2 THEN (SELECT max(6 / t.a) FROM v) END FROM t", "42803"),
    "reached uncorrelated cast": (
        "SELECT CASE WHEN k > 3 THEN (SELECT max(s::int) FROM t) END FROM v",
        "22P02",
    ),
    "matched row": ("SELECT (SELECT max(t.s::int) FROM t WHERE t.k = u.k) FROM u", "22P02"),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(ClusterConfig(), tmp_path_factory.mktemp("state")) as cluster:
        create_tables(cluster.get_conninfo())
        yield cluster


def fetch_outcome(connection, sql):
    try:
        return sorted(connection.execute(sql).fetchall(), key=repr)
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("name", NAME_QUERIES | GUARD_QUERIES)
def test_result_equals_postgres(connection, name):
    sql, expected = (NAME_QUERIES | GUARD_QUERIES)[name]
    for distribution in ("off", "hash"):
        connection.execute(f"SET force_distribution = {distribution}")
        assert fetch_outcome(connection, sql) == expected


def test_common_term_of_or_stays_behind_its_guards(connection):
    sql = "SELECT a FROM t WHERE s ~ '1' AND 6 / a > 1 OR s ~ '3' AND 6 / a > 1"
    assert fetch_outcome(connection, sql) == [(1,), (2,)]


def test_range_join_with_a_cast_after_another_condition_has_a_key(connection):
    sql = """EXPLAIN SELECT count(*) FROM generate_series(1, 200) a, generate_series(1, 200) b
        WHERE a <> b AND (b || '')::bigint BETWEEN a AND a + 3"""
    assert "get_cell" in str(connection.execute(sql).fetchall())


def test_recursive_cte_does_not_read_an_outer_cte_of_its_name(connection):
    sql = """WITH q AS (SELECT 1 AS n) SELECT * FROM (
        WITH RECURSIVE q AS (SELECT 2 AS n UNION ALL SELECT n + 1 FROM q WHERE n < 4) SELECT * FROM q) s"""
    assert fetch_outcome(connection, sql) == "0A000"


@pytest.mark.parametrize(
    ("sql", "value_count"),
    [
        (
            "SELECT x FROM (SELECT max(random()) a, max(random()) b) q, LATERAL (VALUES (a), (b)) l(x)",
            2,
        ),
        ("SELECT * FROM (SELECT random()) q UNION ALL SELECT * FROM (SELECT random()) q", 2),
        ("SELECT * FROM random_view UNION ALL SELECT * FROM random_view", 2),
        ("SELECT (SELECT max(random()) FROM t WHERE t.k = v.k) FROM v WHERE k = 1", 2),
        ("SELECT l.* FROM v, LATERAL (SELECT random() FROM t WHERE t.k = v.k) l WHERE k = 1", 2),
        ("WITH q AS (SELECT random()) SELECT * FROM q UNION ALL SELECT * FROM q", 1),
    ],
)
def test_only_a_cte_shares_volatile_values(connection, sql, value_count):
    connection.execute("CREATE OR REPLACE VIEW random_view AS SELECT random()")
    rows = connection.execute(sql).fetchall()
    assert (len(rows), len(set(rows))) == (2, value_count)


def test_correlated_cte_in_a_view_reads_the_columns_of_that_view(connection):
    spread_sql = """WITH own AS (
            SELECT minutes FROM (VALUES (10, 1), (10, 6), (20, 1), (20, 101)) stops (route, minutes)
            WHERE stops.route = p.route
        ) SELECT (SELECT max(minutes) FROM own) - (SELECT min(minutes) FROM own)"""
    parcels, claims = (f"(VALUES (1, {first}), (2, {30 - first})) p (id, route)" for first in (10, 20))
    connection.execute(f"CREATE VIEW spreads AS SELECT id, ({spread_sql}) AS spread FROM {parcels}")
    sql = f"SELECT id, spread FROM {claims} JOIN spreads USING (id)"
    assert fetch_outcome(connection, sql) == [(1, 5), (2, 100)]
    # The reader has an equal CTE of its own.
    sql = f"SELECT id, ({spread_sql} + 1000 * spread FROM spreads WHERE spreads.id = p.id) FROM {claims}"
    assert fetch_outcome(connection, sql) == [(1, 5100), (2, 100_005)]


def test_exponential_decorrelation_is_refused(connection):
    sql = "SELECT 1"
    for _ in range(20):
        sql = f"SELECT k FROM v WHERE a > t.a AND b NOT IN ({sql})"
    assert fetch_outcome(connection, f"SELECT k NOT IN ({sql}) FROM t") == "54001"
