"""Statements whose rows or SQLSTATE differ from PostgreSQL's, or from what the documentation implies."""

import pytest
from known_issues import check_equal, deterministic_issue

from harness.postgres import run_statement

pytestmark = deterministic_issue

TABLES = """CREATE TABLE items (id int, label varchar(5), tags text[]);
    INSERT INTO items VALUES (1, 'a', '{a}'), (2, 'b', '{b}')"""

# The last statement of a case is compared. The others must succeed.
POSTGRES_CASES = {
    "cast_of_nested_array_with_a_length": "SELECT ARRAY[tags]::varchar(1)[] FROM items WHERE id = 1",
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
