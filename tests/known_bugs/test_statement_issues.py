"""Statements whose rows or SQLSTATE differ from PostgreSQL's, or from what the documentation implies."""

import pytest
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate

from harness.postgres import run_statement

pytestmark = deterministic_issue

TABLES = """CREATE TABLE items (id int, label varchar(5), tags text[]);
    INSERT INTO items VALUES (1, 'a', '{a}'), (2, 'b', '{b}')"""

# The last statement of a case is compared. The others must succeed.
POSTGRES_CASES = {
    "matrix_literal_for_array_column": "INSERT INTO items (tags) VALUES ('{{a},{b}}')",
    "long_series_is_inserted": "INSERT INTO items (id) SELECT * FROM generate_series(1, 300000)",
    "named_argument": "SELECT make_interval(days := 2)",
    "fraction_field_with_more_digits": "SELECT to_timestamp('01.123456', 'SS.FF3')",
    "create_table_with_data": "CREATE TABLE t AS SELECT 1 WITH DATA",
    "commit_and_chain": "COMMIT AND CHAIN",
    "current_schemas_of_empty_path": "SET search_path = missing; SELECT current_schemas(false)",
    "surrogate_pair_escape": r"SELECT E'\ud83d\ude00'",
    "move_zero": "DECLARE c CURSOR FOR SELECT id FROM items; FETCH 1 FROM c; MOVE 0 IN c",
    "time_compared_with_interval": "SELECT time '01:00' < interval '2 hours'",
    "read_only_insert_into_temporary_table": """CREATE TEMP TABLE t (a int); SET TRANSACTION READ ONLY;
        INSERT INTO t VALUES (1)""",
    "table_of_an_empty_row": "CREATE TABLE t AS SELECT row()",
    "distinct_negative_zero": "SELECT sum(DISTINCT x) FROM (VALUES ('-0'::float8)) v (x)",
    "array_type_name_as_regtype": "SELECT '_int4'::regtype",
    "cast_of_nested_array_with_a_length": "SELECT ARRAY[tags]::varchar(1)[] FROM items WHERE id = 1",
    "lag_of_char_with_text_default": "SELECT lag('a'::char(1), 1, label::text) OVER (ORDER BY id) FROM items",
    "values_as_scalar_subquery": "SELECT (VALUES (id)) FROM items ORDER BY 1",
    "row_equals_any_subquery": "SELECT (1, 2) = ANY (SELECT id, id + 1 FROM items)",
    "toast_namespace": "SELECT 'pg_toast'::regnamespace",
}

# PostgreSQL lacks these forms, so each has its expected rows or SQLSTATE.
EXTENSION_CASES = {
    "try_cast_of_a_missing_relation": ("SELECT try_cast('missing' AS regclass)", [(None,)]),
    "listagg_has_a_comma": ("SELECT listagg('a') FROM items", [("a,a",)]),
    "hour_of_date": ("SELECT hour(date '2024-01-01')::int", [(0,)]),
    "date_add_of_quoted_number": ("SELECT date_add(date '2024-01-01', '3')::date::text", [("2024-01-04",)]),
}


@pytest.fixture(scope="module")
def client(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for server in (connection, postgres):
            server.execute(TABLES)
        yield connection


def run_case(connection, sql):
    set_up_sql, _, last_sql = sql.rpartition(";")
    with connection.transaction(force_rollback=True):
        connection.execute(set_up_sql)
        return run_statement(connection, last_sql)


@pytest.mark.parametrize("name", POSTGRES_CASES)
def test_as_in_postgres(client, postgres, name):
    check_equal(run_case(client, POSTGRES_CASES[name]), run_case(postgres, POSTGRES_CASES[name]))


@pytest.mark.parametrize("name", EXTENSION_CASES)
def test_extension(client, name):
    sql, expected = EXTENSION_CASES[name]
    check_equal(fetch_rows_or_sqlstate(client, sql), expected)


def test_system_table_can_be_described(client):
    outcome = fetch_rows_or_sqlstate(client, "DESCRIBE system.users")
    check_equal(outcome if isinstance(outcome, str) else outcome[0][0], "user_name")


def test_view_survives_a_column_that_moves_within_exists(client):
    client.execute("CREATE TABLE l AS SELECT 1 AS a, 2 AS b; CREATE TABLE r AS SELECT 3 AS c")
    client.execute("CREATE VIEW has_rows AS SELECT EXISTS (SELECT * FROM l, r)")
    client.execute(
        "CREATE OR REPLACE TABLE l AS SELECT 1 AS a; CREATE OR REPLACE TABLE r AS SELECT 2 AS b, 3 AS c"
    )
    check_equal(fetch_rows_or_sqlstate(client, "TABLE has_rows"), [(True,)])
