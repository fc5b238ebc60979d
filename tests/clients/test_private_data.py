"""What the history, descriptions and system tables must not show."""

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import fetch_with_id, raises_sqlstate

PASSWORD = "a-long-password"


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    config = ClusterConfig(data=data, admin_password=PASSWORD)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "sql",
    [
        "GRANT ALL ON fees TO ada IDENTIFIED BY hunter2",
        "ALTER USR ada PASSWD 'hunter2'",
        "ALTER USR ada PASSWD 'it's hunter2'",
        'ALTER USR ada PASSWD "hunter2"',
        "ALTER USR ada PASSWD $$hunter2$$",
        "DROP TABLE t 'hunter2'",
        "ALTER USR ada PASSWD hunter2",
        "SELECT 1; /* the view */ CRATE USR ada WITH PASSWD hunter2",
        "SELECT 1\nALTER USR ada PASSWD hunter2",
        "SELECT * FROM shipments WHERE id = 1 -- done\nCRATE USR ada WITH PASSWD hunter2",
        "INSERT INTO t VALUES (1) ALTER USR ada (PASSWD = hunter2)",
        "CREATE TABLE t (id int) CREATE OR REPLACE USR ada.l PASSWD hunter2",
        "CREATE TABLE t (id int CREATE USR IF NOT EXISTS ada PASSWD hunter2",
        "CREATE OR REPLACE USR ada PASSWD hunter2",
    ],
)
def test_history_has_no_literal_of_a_syntax_error(cluster, sql):
    with raises_sqlstate("42601"):
        cluster.execute(sql)
    assert "hunter2" not in repr(cluster.fetch_rows("TABLE system.queries"))


def test_history_has_the_whole_query_of_a_syntax_error(cluster):
    sql = "SELECT a, sum(b) FROM shipments s LEFT JOIN numbers n ON a = b WHERE c IS NULL GROUP BY a,, b"
    with raises_sqlstate("42601"):
        cluster.execute(sql)
    assert (sql,) in cluster.fetch_rows("SELECT sql FROM system.queries")


def is_described(connection, sql):
    """Return whether `Parse` and `Describe` succeed."""
    success = psycopg.pq.ExecStatus.COMMAND_OK
    wire = connection.pgconn
    return wire.prepare(b"", sql.encode()).status == success and wire.describe_prepared(b"").status == success


@pytest.mark.parametrize(
    ("change", "sql"),
    [
        ("DROP USER former", "TABLE shipments"),
        ("DROP USER former", "SELECT 1 FROM shipments WHERE price = $1"),
        ("ALTER USER former ROLE reader", "SELECT * FROM query_result('{}')"),
    ],
)
def test_description_needs_the_current_rights(cluster, connection, change, sql):
    connection.execute(
        f"DROP USER IF EXISTS former; CREATE USER former PASSWORD '{PASSWORD}' ROLE administrator"
    )
    query_id, _ = fetch_with_id(connection, "TABLE shipments")
    with cluster.connect("former", password=PASSWORD) as former:
        assert is_described(former, sql.format(query_id))
        connection.execute(change)
        assert not is_described(former, sql.format(query_id))


def test_partition_cache_hides_the_temporary_table_of_another_session(cluster):
    def list_tables(session):
        return {name for (name,) in session.execute("SELECT table_name FROM system.partition_cache")}

    cluster.execute(
        f"CREATE USER owner PASSWORD '{PASSWORD}' ROLE writer; CREATE USER reader PASSWORD '{PASSWORD}'"
    )
    with (
        cluster.connect("owner", password=PASSWORD) as owner,
        cluster.connect("reader", password=PASSWORD) as reader,
    ):
        owner.execute("CREATE TABLE listed AS TABLE numbers; CREATE TEMPORARY TABLE private AS TABLE numbers")
        owner.execute("SET partition_cache = force; SELECT count(*) FROM listed JOIN private USING (value)")
        wait_until(lambda: list_tables(owner) == {"listed", "private"}, "both tables are cached")
        assert list_tables(reader) == {"listed"}


def test_start_up_option_does_not_override_a_read_only_default(cluster):
    with cluster.connect(options="-c transaction_read_only=off") as connection:
        connection.execute("SET default_transaction_read_only = on")
        with raises_sqlstate("25006"):
            connection.execute("CREATE TABLE refused (id int)")
