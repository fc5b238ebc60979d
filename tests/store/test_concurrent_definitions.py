"""A transaction reads and commits only on the relations and definitions that it was planned on."""

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = ClusterConfig(worker_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state"), coordinator_count=2) as cluster:
        yield cluster


@pytest.fixture
def other(cluster):
    """The second coordinator. The catalog has only `s.t`, whose one row is (1, 10)."""
    cluster.execute(
        "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS id, 10 AS price"
    )
    return cluster.coordinators[1]


REPLACEMENTS = [
    "CREATE OR REPLACE TABLE s.t AS SELECT 2 AS id, 20 AS price",
    "DROP TABLE s.t; CREATE TABLE s.t AS SELECT 2 AS id, 20 AS price",
    "ALTER TABLE s.t RENAME TO old; CREATE TABLE s.t AS SELECT 2 AS id, 20 AS price",
]


@pytest.mark.parametrize("replacement", REPLACEMENTS)
@pytest.mark.parametrize(
    "read_sql",
    [
        "CREATE TABLE s.archive AS TABLE s.t",
        "SAVEPOINT a; COMMENT ON TABLE s.t IS 'undone'; TABLE s.t; ROLLBACK TO a",
    ],
)
def test_truncate_keeps_the_unread_rows_of_a_replacement(other, connection, read_sql, replacement):
    connection.execute(f"BEGIN; {read_sql}")
    other.execute(replacement)
    with raises_sqlstate("40001"):
        connection.execute("TRUNCATE s.t; COMMIT")
    assert other.fetch_rows("TABLE s.t") == [(2, 20)]


@pytest.mark.parametrize(
    ("own_sql", "other_sql", "name"),
    [
        *(("COMMENT ON TABLE s.t IS 'rates'", sql, "t") for sql in REPLACEMENTS),
        ("ALTER TABLE s.t ADD note text", "DROP TABLE s.t", "t"),
        ("ALTER TABLE s.t ADD note text; ALTER TABLE s.t RENAME TO u", REPLACEMENTS[0], "u"),
        ("INSERT INTO s.t SELECT 3, 30", REPLACEMENTS[0], "t"),
        ("INSERT INTO s.t SELECT 3, 30", "ALTER TABLE s.t ADD code int NOT NULL DEFAULT 7", "t"),
    ],
)
def test_query_fails_on_a_table_whose_own_changes_conflict(other, connection, own_sql, other_sql, name):
    connection.execute(f"BEGIN; {own_sql}")
    other.execute(other_sql)
    with raises_sqlstate("40001"):
        connection.execute(f"TABLE s.{name}")


def test_query_sees_other_insertions_beside_its_own_changes(other, connection):
    connection.execute("BEGIN; ALTER TABLE s.t ADD note text; INSERT INTO s.t VALUES (2, 20, 'own')")
    other.execute("INSERT INTO s.t VALUES (3, 30)")
    assert connection.execute("SELECT sum(price), count(note) FROM s.t").fetchall() == [(60, 1)]
    connection.execute("COMMIT")


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE OR REPLACE TABLE s.totals AS SELECT sum(amount) AS amount FROM s.totals",
        "TABLE s.totals; ALTER TABLE s.totals RENAME TO renamed",
        "TABLE s.totals; TRUNCATE s.totals",
    ],
)
def test_transaction_does_not_conflict_with_its_own_insert(other, connection, sql):
    other.execute("CREATE TABLE s.totals AS SELECT 1.50 * 2 AS amount")
    connection.execute(f"BEGIN; INSERT INTO s.totals VALUES (2.255); {sql}")
    assert connection.execute("COMMIT").statusmessage == "COMMIT"


@pytest.mark.parametrize(
    ("columns", "alteration"),
    [
        ("(id, price)", "ALTER TABLE s.t DROP price; ALTER TABLE s.t ADD price int"),
        ("(id, price)", "ALTER TABLE s.t RENAME price TO old_price; ALTER TABLE s.t ADD price int"),
        ("(id, price)", "ALTER TABLE s.t RENAME price TO old_price"),
        ("", "ALTER TABLE s.t DROP id, ADD id int"),
        ("", "ALTER TABLE s.t ALTER note SET DEFAULT 'new'"),
    ],
)
def test_buffered_insert_does_not_commit_on_a_stale_definition(other, connection, columns, alteration):
    other.execute("ALTER TABLE s.t ADD note text")
    connection.execute(f"BEGIN; INSERT INTO s.t {columns} VALUES (2, 20)")
    other.execute(alteration)
    with raises_sqlstate("40001"):
        connection.execute(f"INSERT INTO s.t {columns} VALUES (3, 30); COMMIT")
    assert other.fetch_value("SELECT count(*) FROM s.t") == 1


def test_buffered_insert_uses_an_added_column(other, connection):
    connection.execute("BEGIN; INSERT INTO s.t VALUES (2, 20); INSERT INTO s.t VALUES (3, 30)")
    other.execute("ALTER TABLE s.t ADD note text")
    connection.execute("INSERT INTO s.t VALUES (4, 40, 'new'); COMMIT")
    assert other.fetch_rows("SELECT sum(price), max(note) FROM s.t") == [(100, "new")]


def test_cast_finds_a_schema_of_another_coordinator(other, connection):
    for name in (f"team_{index}" for index in range(5)):
        other.execute(f"CREATE SCHEMA {name}")
        assert connection.execute(f"SELECT '{name}'::regnamespace::text").fetchall() == [(name,)]
