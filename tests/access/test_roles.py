"""Groups, their limits, and the statements that tools send."""

import subprocess

import psycopg
import pytest

from harness.cluster import Cluster
from harness.process import wait_until
from harness.programs import require_program
from harness.roles import PASSWORD, RoleSessions
from harness.session import raises_sqlstate, run_in_background

ENDLESS_QUERY = "SELECT sum(random()) FROM " + ", ".join(f"salaries AS s{index}" for index in range(28))


def test_read_only_group_as_teams_set_it_up(config, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        cluster.execute(f"""
            CREATE ROLE analysts NOLOGIN NOSUPERUSER NOCREATEDB NOCREATEROLE INHERIT;
            CREATE ROLE loader WITH LOGIN ENCRYPTED PASSWORD '{PASSWORD}';
            CREATE USER ada WITH PASSWORD '{PASSWORD}' IN ROLE analysts;
            CREATE SCHEMA marts AUTHORIZATION loader;
            ALTER ROLE ada SET search_path = marts, public;
            GRANT CONNECT ON DATABASE warehouse TO analysts;
            GRANT USAGE ON SCHEMA marts TO GROUP analysts;
            GRANT SELECT ON ALL TABLES IN SCHEMA public TO analysts;
            GRANT USAGE, SELECT ON ALL SEQUENCES IN SCHEMA marts TO analysts;
            REVOKE ALL PRIVILEGES ON TABLE salaries FROM analysts;
            ALTER DEFAULT PRIVILEGES FOR ROLE loader IN SCHEMA marts GRANT SELECT ON TABLES TO analysts;
            ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO analysts""")
    with Cluster(config, tmp_path) as cluster, RoleSessions(cluster.connect) as sessions:
        sessions["loader"].execute("CREATE TABLE marts.totals AS SELECT 5 AS n")
        assert sessions.fetch_rows("ada", "SELECT n, count(*) FROM totals, offices GROUP BY 1") == [(5, 2)]
        denied = ["TABLE salaries", "TRUNCATE totals", "CREATE TEMP TABLE t (n int)", "CREATE SCHEMA own"]
        sessions.check_denied("ada", *denied, "COPY totals FROM STDIN", "COPY totals TO 'totals.csv'")
        sessions.check_denied("loader", "TABLE offices", "CREATE TABLE public.t (n int)", "CREATE ROLE other")
        with raises_sqlstate("2BP01"):
            cluster.execute("DROP ROLE loader")
        cluster.execute(
            "REASSIGN OWNED BY loader TO ada; DROP OWNED BY loader, analysts; DROP ROLE loader, analysts"
        )
        sessions["ada"].execute("TRUNCATE totals")
        cluster.execute("CREATE ROLE analysts; GRANT SELECT ON offices TO analysts")
        sessions.check_denied("ada", "TABLE offices")
        cluster.execute("GRANT pg_reader TO ada")
        sessions["ada"].execute("TABLE offices")


def test_revoked_privilege_fails_the_commit(sessions):
    sessions.create_users(ada="")
    sessions["admin"].execute("CREATE TABLE notes (n int); GRANT INSERT ON notes TO ada")
    sessions["ada"].execute("BEGIN; INSERT INTO notes SELECT 1 FROM offices")
    sessions["admin"].execute("REVOKE INSERT ON notes FROM ada")
    with raises_sqlstate("40001", "lacks INSERT"):
        sessions["ada"].execute("COMMIT")
    assert sessions.fetch_rows("ada", "TABLE notes") == []


def test_dbt_lists_and_revokes_grants(sessions):
    sessions.create_users(dbt="ROLE writer", finance="NOLOGIN")
    sessions["dbt"].execute(
        'CREATE TABLE revenue (n int); grant select on "plimsoll"."public"."revenue" to finance'
    )
    sql = """select grantee, privilege_type from "plimsoll".INFORMATION_SCHEMA.role_table_grants
        where grantor = current_role and grantee != current_role
        and table_schema = 'public' and table_name = 'revenue'"""
    assert sorted(sessions.fetch_rows("dbt", sql)) == [("finance", "SELECT"), ("pg_reader", "SELECT")]
    sessions["dbt"].execute('revoke SELECT on "plimsoll"."public"."revenue" from pg_reader')
    assert sessions.fetch_rows("dbt", sql) == [("finance", "SELECT")]


def test_psql_lists_roles_and_privileges(cluster):
    def run_psql(command):
        arguments = ["psql", "-XAtc", command, cluster.get_conninfo()]
        return subprocess.check_output(arguments, text=True).splitlines()

    require_program("psql")
    cluster.execute("""CREATE ROLE finance; CREATE USER "Ada" IN ROLE finance CONNECTION LIMIT 2;
        CREATE SCHEMA marts; CREATE TABLE t (n int); REVOKE ALL ON t FROM PUBLIC;
        GRANT SELECT, INSERT ON t TO finance WITH GRANT OPTION;
        ALTER ROLE finance SET statement_timeout = 60000;
        ALTER DEFAULT PRIVILEGES IN SCHEMA marts GRANT SELECT ON TABLES TO PUBLIC""")
    assert run_psql(r"\dp t") == ["public|t|table|admin=arwdDxt/admin", "finance=a*r*/admin||"]
    assert run_psql(r"\du")[:3] == [
        "Ada|2 connections|{finance}",
        "admin|Superuser|{}",
        "finance|Cannot login|{}",
    ]
    assert run_psql(r"\ddp") == ["admin|marts|table|=r/admin"]
    assert run_psql(r"\dn+ marts") == [
        "marts|admin|admin=UC/admin",
        "pg_reader=U/admin",
        "pg_writer=C/admin|",
    ]
    assert run_psql(r"\drds") == ["finance||statement_timeout=1min"]


def test_logins_are_limited(sessions, cluster):
    def check_refused(name, message):
        with pytest.raises(psycopg.OperationalError, match=message):
            cluster.connect(name, password=PASSWORD)

    cluster.execute("CREATE ROLE team CONNECTION LIMIT 2")
    sessions.create_users(ada="IN ROLE team CONNECTION LIMIT 1", ben="IN ROLE team", cat="NOLOGIN", dan="")
    sessions["ada"].execute("SELECT 1")
    check_refused("ada", 'too many connections for role "ada"')
    sessions["ben"].execute("SELECT 1")
    check_refused("ben", 'too many connections for role "team"')
    check_refused("cat", "not permitted to log in")
    cluster.execute("REVOKE CONNECT ON DATABASE plimsoll FROM PUBLIC")
    check_refused("dan", "lacks CONNECT")


def test_timeout_of_a_group_bounds_its_members(sessions):
    sessions["admin"].execute("CREATE ROLE team; ALTER ROLE team SET statement_timeout = '1h'")
    sessions.create_users(ada="IN ROLE team, pg_reader")
    for value, expected in [("0", "1h"), ("2h", "1h"), ("5min", "5min")]:
        sessions["ada"].execute(f"SET statement_timeout = '{value}'")
        assert sessions.fetch_rows("ada", "SHOW statement_timeout") == [(expected,)]
    sessions.check_denied("ada", "ALTER ROLE ada SET statement_timeout = 0", "ALTER ROLE team RESET ALL")
    sessions["admin"].execute("ALTER ROLE team SET statement_timeout = 200")
    with raises_sqlstate("57014", "timeout"):
        sessions["ada"].execute(ENDLESS_QUERY)


def test_members_share_the_running_queries_of_their_group(sessions, cluster):
    def get_state(query_id):
        sql = f"SELECT state, wait_reason FROM system.queries WHERE query_id = '{query_id}'"
        return cluster.fetch_rows(sql)[0]

    waiting = ("queued", "a role has reached its max_running_queries")
    cluster.execute("CREATE ROLE team IN ROLE pg_reader; ALTER ROLE team SET max_running_queries = 1")
    sessions.create_users(ada="IN ROLE team", ben="IN ROLE team", cat="")
    with run_in_background(sessions["ada"], ENDLESS_QUERY) as (first_id, _):
        attempt_sql = f"SELECT attempt_count FROM system.queries WHERE query_id = '{first_id}'"
        wait_until(lambda: cluster.fetch_value(attempt_sql), "the first query runs")
        with run_in_background(sessions["ben"], "TABLE offices") as (second_id, future):
            wait_until(lambda: get_state(second_id) == waiting, "the second query is planned")
            sessions["cat"].execute("TABLE offices")
            assert get_state(second_id) == waiting
            cluster.execute(f"CANCEL QUERY '{first_id}'")
            assert future.exception(60) is None
