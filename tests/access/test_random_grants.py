"""Seeded sequences of grants and statements have PostgreSQL's tags, SQLSTATEs and resulting privileges."""

import random
from functools import partial

import psycopg
import pytest

from harness.postgres import PG_CTL_PATH, run_postgres, run_statement
from harness.programs import require_program
from harness.roles import PASSWORD, RoleSessions

USERS = ["ada", "ben", "cat"]
ROLES = [*USERS, "finance", "staff"]
SCHEMAS = ["north", "south"]
TABLES = [f"{schema}.{name}" for schema in SCHEMAS for name in ("t1", "t2")]
VIEWS = [f"{schema}.v1" for schema in SCHEMAS]
TABLE_PRIVILEGES = ["SELECT", "SELECT", "INSERT", "TRUNCATE", "SELECT, INSERT", "UPDATE, DELETE", "ALL"]
STATEMENT_COUNT = 400
ROLE_LIST = ", ".join(f"'{name}'" for name in ROLES)
INSPECTIONS = [
    """SELECT grantor, grantee, table_schema, table_name, privilege_type, is_grantable
        FROM information_schema.table_privileges WHERE table_schema ~ 'th$' AND grantee !~ '^pg_'""",
    """SELECT grantee, table_schema, table_name, privilege_type
        FROM information_schema.role_table_grants WHERE table_schema ~ 'th$' AND grantee !~ '^pg_'""",
    "SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema ~ 'th$'",
    "SELECT schema_name, schema_owner FROM information_schema.schemata WHERE schema_name ~ 'th$'",
    f"""SELECT rolname, relnamespace::regnamespace::text, relname, pg_get_userbyid(relowner),
            has_table_privilege(rolname, c.oid, 'select'), has_table_privilege(c.oid, 'TRUNCATE, DELETE'),
            has_table_privilege(r.oid, c.oid, 'INSERT WITH GRANT OPTION')
        FROM pg_roles r, pg_class c WHERE rolname IN ({ROLE_LIST}) AND relname ~ '^[tv][12]$'""",
    f"""SELECT rolname, nspname, has_schema_privilege(rolname, nspname, 'USAGE'),
            has_schema_privilege(n.oid, 'CREATE')
        FROM pg_roles, pg_namespace n WHERE rolname IN ({ROLE_LIST}) AND nspname ~ 'th$'""",
    f"""SELECT a.rolname, b.rolname, pg_has_role(a.rolname, b.oid, 'MEMBER'), pg_has_role(b.rolname, 'USAGE')
        FROM pg_roles a, pg_roles b WHERE a.rolname IN ({ROLE_LIST}) AND b.rolname IN ({ROLE_LIST})""",
]


def generate_statement(generator):
    choose = generator.choice
    role, other_role, schema, table, view = map(choose, [ROLES, ROLES, SCHEMAS, TABLES, VIEWS])
    relation = choose([table, table, view])

    def generate_grant(privileges, target):
        grantee = choose([*ROLES, "PUBLIC", f"{role}, {other_role}"])
        if generator.random() < 0.7:
            return f"GRANT {choose(privileges)} ON {target} TO {grantee} {choose(['', 'WITH GRANT OPTION'])}"
        option, behavior = choose(["", "", "GRANT OPTION FOR"]), choose(["", "CASCADE"])
        return f"REVOKE {option} {choose(privileges)} ON {target} FROM {grantee} {behavior}"

    defaults = (
        f"ALTER DEFAULT PRIVILEGES {choose(['', f'FOR ROLE {role}'])} {choose(['', f'IN SCHEMA {schema}'])}"
    )
    weights = {
        generate_grant(TABLE_PRIVILEGES, relation): 12,
        generate_grant(TABLE_PRIVILEGES, f"ALL TABLES IN SCHEMA {schema}"): 2,
        generate_grant(["USAGE", "CREATE", "ALL"], f"SCHEMA {schema}"): 4,
        f"{defaults} {generate_grant(TABLE_PRIVILEGES, 'TABLES')}": 2,
        f"GRANT {role} TO {other_role} {choose(['', 'WITH ADMIN OPTION'])}": 2,
        f"REVOKE {choose(['', '', 'ADMIN OPTION FOR'])} {role} FROM {other_role}": 3,
        f"CREATE TABLE {table} (n int)": 5,
        # Unlike PostgreSQL, Plimsoll creates no view that its owner cannot read.
        f"SELECT count(*) FROM {table}; CREATE OR REPLACE VIEW {view} AS SELECT n FROM {table}": 3,
        f"DROP TABLE {table}": 0.5,
        f"DROP VIEW {view}": 0.5,
        f"ALTER TABLE {relation} OWNER TO {role}": 2,
        f"ALTER SCHEMA {schema} OWNER TO {role}": 0.5,
        f"COMMENT ON TABLE {table} IS 'text'": 1,
        f"SELECT count(*) FROM {relation}": 10,
        f"INSERT INTO {table} VALUES (1) {choose(['', 'RETURNING n'])}": 4,
        f"UPDATE {table} SET n = {choose(['2', 'n + 1', '2 WHERE n > 1', '2 RETURNING *'])}": 3,
        f"DELETE FROM {table} {choose(['', 'WHERE n > 1', 'RETURNING 1'])}": 2,
        f"MERGE INTO {table} t USING (SELECT 1) s ON {choose(['n', '1'])} < 0 WHEN MATCHED THEN DELETE": 2,
        f"TRUNCATE {table}": 1,
        f"SET ROLE {role}": 1,
        "RESET ROLE": 4,
        "SELECT current_user, session_user": 0.5,
    }
    sql = generator.choices(list(weights), list(weights.values()))[0]
    if "ALL TABLES" not in sql:
        return sql
    # If the tables have different errors, the order of PostgreSQL's heap decides. This leaves only 42501.
    sql = sql.replace("PUBLIC WITH GRANT OPTION", "PUBLIC")
    return sql.removesuffix("CASCADE") + "CASCADE" if sql.startswith("REVOKE") else sql


@pytest.fixture
def reference_sessions():
    require_program(PG_CTL_PATH)
    with run_postgres() as conninfo:
        with psycopg.connect(conninfo) as connection:
            connection.execute(f"CREATE USER admin SUPERUSER PASSWORD '{PASSWORD}'")
        with RoleSessions(partial(psycopg.connect, conninfo, dbname="postgres", autocommit=True)) as sessions:
            yield sessions


@pytest.mark.parametrize("seed", range(3))
def test_random_grants_match_postgres(sessions, reference_sessions, seed):
    def compare_statement(user, sql):
        print(f"{user}: {sql}")
        actual, expected = (run_statement(server[user], sql) for server in (sessions, reference_sessions))
        for outcome in (actual, expected):
            if isinstance(outcome, tuple):
                outcome[1].sort()
        assert actual == expected, f"{user}: {sql}"
        return expected

    for role in ROLES:
        options = f"LOGIN PASSWORD '{PASSWORD}'" if role in USERS else ""
        compare_statement("admin", f"CREATE ROLE {role} {options} {'NOINHERIT' if role == 'cat' else ''}")
    for schema in SCHEMAS:
        compare_statement("admin", f"CREATE SCHEMA {schema}; GRANT ALL ON SCHEMA {schema} TO ada, ben, cat")
    generator, outcomes = random.Random(seed), []
    for index in range(1, STATEMENT_COUNT + 1):
        outcomes.append(compare_statement(generator.choice(["admin", *USERS]), generate_statement(generator)))
        if index % 100 == 0:
            for sql in INSPECTIONS:
                assert isinstance(compare_statement(generator.choice(["admin", "admin", *USERS]), sql), tuple)
    assert STATEMENT_COUNT / 20 < outcomes.count("42501") < STATEMENT_COUNT / 2
