"""Name resolution, and the rows on which an expression may fail. The expected results are PostgreSQL 15's."""

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from sql_fuzz.scopes import create_tables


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


def test_common_term_of_or_stays_behind_its_guards(connection):
    sql = "SELECT a FROM t WHERE s ~ '1' AND 6 / a > 1 OR s ~ '3' AND 6 / a > 1"
    assert fetch_outcome(connection, sql) == [(1,), (2,)]


def test_recursive_cte_does_not_read_an_outer_cte_of_its_name(connection):
    sql = """WITH q AS (SELECT 1 AS n) SELECT * FROM (
        WITH RECURSIVE q AS (SELECT 2 AS n UNION ALL SELECT n + 1 FROM q WHERE n < 4) SELECT * FROM q) s"""
    assert fetch_outcome(connection, sql) == [(2,), (3,), (4,)]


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
