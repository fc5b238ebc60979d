"""A view with its owner's rights reveals none of the rows that it excludes."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import run_unordered
from harness.roles import PASSWORD, RoleSessions
from harness.session import fetch_with_id, raises_sqlstate

# Only the row with id 1 is excluded, and each expression of QUERIES fails on it.
SETUP_SQL = """
CREATE TABLE pay AS SELECT id, CASE id WHEN 1 THEN 7001 ELSE id % 5 END AS amount,
    CASE id WHEN 1 THEN 'confidential' ELSE '2' END AS note FROM generate_series(1, 3000) id;
CREATE TABLE excluded AS SELECT 1 AS id;
CREATE TABLE included AS SELECT id FROM generate_series(2, 3000) id;
CREATE TABLE small AS SELECT n FROM generate_series(0, 2) n;
REVOKE ALL ON pay FROM PUBLIC;
"""
VIEWS = [
    "SELECT * FROM pay WHERE id > 1",
    "SELECT * FROM pay WHERE ln(id) > 0",
    "SELECT * FROM pay WHERE id NOT IN (TABLE excluded)",
    "SELECT * FROM pay JOIN included USING (id)",
    "SELECT p.* FROM pay p LEFT JOIN excluded e USING (id) WHERE e.id IS NULL",
    "SELECT * FROM pay GROUP BY 1, 2, 3 HAVING min(id) > 1",
    "SELECT * FROM pay QUALIFY row_number() OVER (PARTITION BY amount ORDER BY id) > 1",
    "SELECT * FROM pay WHERE id > 9 UNION ALL SELECT * FROM pay WHERE id IN (TABLE included)",
    "TABLE pay EXCEPT SELECT * FROM pay WHERE id = 1",
]
QUERIES = [
    "SELECT count(*) FROM v WHERE 1 / (amount - 7001) = 0",
    "SELECT count(*) FROM v WHERE note::int = 2 OR id < 0",
    "SELECT count(*) FROM v WHERE amount * 1000000 > 0",
    "SELECT count(*) FROM v WHERE amount = 7001 AND 1 / (amount - 7001) = 0",
    "SELECT count(*) FROM v JOIN small ON n = note::int",
    "SELECT count(*) FROM v JOIN small ON n = amount * 1000000 WHERE n < 1",
    "SELECT count(*) FROM v JOIN small ON n < 9 / (amount - 7001) + 2",
    "SELECT count(*) FROM small LEFT JOIN v ON n = amount AND note::int = 2",
    "SELECT count(*) FROM small WHERE n IN (SELECT note::int FROM v)",
    "SELECT (SELECT count(*) FROM v WHERE note::int = n) FROM small",
    "SELECT (SELECT max(note::int) FROM v WHERE amount = n) FROM small",
    "SELECT n, sum(note::int) FROM v JOIN small ON n = amount GROUP BY n",
    "SELECT note::int, count(*) FROM v GROUP BY 1 HAVING note::int > 0",
    "SELECT note::int FROM v ORDER BY 1 LIMIT 1",
    "WITH c AS (TABLE v) SELECT count(*) FROM c a JOIN c b ON a.id = b.id AND a.note::int = b.note::int",
    "SELECT count(*) FROM own",
    "WITH RECURSIVE r (n) AS (SELECT 2 UNION SELECT note::int FROM v, r WHERE note::int = n) TABLE r",
]


@pytest.fixture(scope="module")
def sessions(tmp_path_factory):
    config = ClusterConfig(admin_password=PASSWORD)
    with (
        Cluster(config, tmp_path_factory.mktemp("state")) as cluster,
        RoleSessions(cluster.connect) as sessions,
    ):
        sessions.create_users(rita="ROLE writer")
        cluster.execute(f"{SETUP_SQL} CREATE VIEW v AS {VIEWS[0]}; GRANT SELECT ON v TO rita")
        sessions["rita"].execute("CREATE VIEW own AS SELECT * FROM v WHERE note::int = 2")
        yield sessions


@pytest.mark.parametrize("view_sql", VIEWS)
def test_queries_have_the_outcomes_of_a_table_without_the_excluded_rows(sessions, view_sql):
    sessions["admin"].execute(f"""CREATE OR REPLACE VIEW v AS {view_sql};
        CREATE OR REPLACE TABLE copied AS TABLE v; GRANT SELECT ON copied TO rita""")
    settings = ["force_runtime_filters = always", "partition_cache = force"]
    for sql, setting in itertools.product(QUERIES, settings):
        copy_sql = f"WITH v AS (TABLE copied), own AS (TABLE copied) SELECT * FROM ({sql}) q"
        expected = run_unordered(sessions["rita"], copy_sql)
        assert isinstance(expected, tuple), sql
        sessions["rita"].execute(f"SET {setting}")
        assert run_unordered(sessions["rita"], sql) == expected, (sql, setting)
        sessions["rita"].execute("RESET ALL")


def test_role_that_may_read_the_table_has_no_barrier(sessions):
    sessions["admin"].execute(f"CREATE OR REPLACE VIEW v AS {VIEWS[2]}")
    with raises_sqlstate("22012"):
        sessions["admin"].execute(QUERIES[0])


def test_error_of_the_views_own_expression_quotes_no_value(sessions):
    sessions["admin"].execute("""CREATE VIEW parsed AS SELECT id FROM pay WHERE note::int > 0;
        GRANT SELECT ON parsed TO rita""")
    with raises_sqlstate("22P02", "confidential"):
        sessions["admin"].execute("TABLE parsed")
    with raises_sqlstate("22P02", "details are omitted"):
        sessions["rita"].execute("TABLE parsed")
    assert "confidential" not in str(sessions.fetch_rows("rita", "TABLE system.queries"))


def test_plans_and_statistics_are_hidden(sessions):
    sessions.check_denied("rita", "EXPLAIN TABLE v", "EXPLAIN ANALYZE TABLE own")
    hidden_id, visible_id = (
        fetch_with_id(sessions["rita"], f"SELECT count(DISTINCT id) FROM {name}")[0]
        for name in ("v", "included")
    )
    sql = """SELECT peak_memory_bytes + cpu_ms + shuffled_bytes > 0, coalesce(timeline ~ 'planning', false)
        FROM system.queries WHERE query_id = '{}'"""
    assert sessions.fetch_rows("rita", sql.format(hidden_id)) == [(False, False)]
    assert sessions.fetch_rows("rita", sql.format(visible_id)) == [(True, True)]
    assert sessions.fetch_rows("admin", sql.format(hidden_id)) == [(True, True)]


def test_figures_of_a_shared_pass_do_not_describe_excluded_rows(sessions):
    sessions["admin"].execute(f"CREATE OR REPLACE VIEW v AS {VIEWS[3]}")

    def fetch_query_id(sql):
        with sessions.connect(user="rita", password=PASSWORD) as connection:
            connection.execute("SET force_group_size = 2; SET partition_cache = off")
            return fetch_with_id(connection, sql)[0]

    queries = ["SELECT id FROM included GROUP BY id", "SELECT count(*) FROM v WHERE amount >= 7001"]
    with ThreadPoolExecutor() as executor:
        query_id, _ = executor.map(fetch_query_id, queries)
    sql = f"SELECT shared_with_count FROM system.queries WHERE query_id = '{query_id}'"
    assert sessions.fetch_rows("rita", sql) == [(0,)]
