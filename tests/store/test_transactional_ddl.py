"""Changes to the catalog in transaction blocks, through two coordinators."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.pq import TransactionStatus

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import raises_sqlstate, run_in_background


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    config = ClusterConfig(data, worker_count=1, admin_password="admin-password")
    with Cluster(config, tmp_path_factory.mktemp("state"), coordinator_count=2) as cluster:
        yield cluster


@pytest.fixture
def other(cluster):
    """The second coordinator. The catalog has only the table `t`, whose one row is 1, and the user `ada`."""
    cluster.execute(
        """DROP VIEW IF EXISTS v, w CASCADE; DROP TABLE IF EXISTS t, u, e; DROP USER IF EXISTS ada;
        CREATE TABLE t AS SELECT 1 AS n; CREATE USER ada PASSWORD 'old-password'"""
    )
    return cluster.coordinators[1]


def describe_catalog(endpoint):
    relations = endpoint.fetch_rows("SELECT name FROM system.relations WHERE owner <> 'plimsoll'")
    rows = {name: endpoint.fetch_rows(f"TABLE {name}") for (name,) in relations}
    return rows, dict(endpoint.fetch_rows("SELECT user_name, role FROM system.users"))


INITIAL_CATALOG = ({"t": [(1,)]}, {"ada": "reader"})


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK", "error", "disconnection"])
def test_block_sees_its_changes_and_commits_all_or_none(cluster, other, connection, ending):
    connection.execute(
        """BEGIN; CREATE TABLE u AS SELECT n + 1 AS n FROM t; DROP TABLE t;
        CREATE EXTERNAL TABLE e (id int) LOCATION 'shipments.parquet';
        CREATE VIEW v AS SELECT n * max(id) AS n FROM u, e GROUP BY n; ALTER USER ada ROLE writer"""
    )
    assert connection.execute("SELECT n FROM v WHERE n > %s", [0]).fetchall() == [(4,)]
    names = [name for name, _ in connection.execute("SHOW TABLES")]
    assert names == ["e", "numbers", "shipments", "u", "v"]
    assert connection.execute("SELECT user_name, role FROM system.users").fetchall() == [("ada", "writer")]
    assert describe_catalog(cluster) == describe_catalog(other) == INITIAL_CATALOG
    versions = cluster.state_directory / "store/catalog"
    previous_versions = set(versions.iterdir())
    if ending == "disconnection":
        connection.close()
    elif ending == "error":
        with raises_sqlstate("22012"):
            connection.execute("SELECT 1 / 0")
        assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    else:
        connection.execute(ending)
    committed = ({"e": [(1,), (2,)], "u": [(2,)], "v": [(4,)]}, {"ada": "writer"})
    assert describe_catalog(other) == (committed if ending == "COMMIT" else INITIAL_CATALOG)
    new_versions = [path for path in set(versions.iterdir()) - previous_versions if path.name.isdigit()]
    assert sum(b"set_relation" in path.read_bytes() for path in new_versions) == (ending == "COMMIT")


def test_savepoints_undo_only_later_changes(other, connection):
    connection.execute(
        """BEGIN; CREATE OR REPLACE TABLE t AS SELECT 2 AS n; SAVEPOINT a; DROP TABLE t; DROP USER ada;
        SAVEPOINT a; CREATE VIEW t AS SELECT 3 AS n; RELEASE a"""
    )
    assert connection.execute("TABLE t").fetchall() == [(3,)]
    with raises_sqlstate("42P07"):
        connection.execute("CREATE TABLE t AS SELECT 4")
    connection.execute("ROLLBACK TO a; SAVEPOINT b; CREATE VIEW v AS TABLE t; RELEASE b; COMMIT")
    assert describe_catalog(other) == ({"t": [(2,)], "v": [(2,)]}, {"ada": "reader"})


def run_message(connection, statements):
    connection.execute("; ".join(statements))


def run_pipeline(connection, statements):
    with connection.pipeline():
        for statement in statements:
            connection.execute(statement)


@pytest.mark.parametrize("run_statements", [run_message, run_pipeline])
def test_implicit_transaction_is_atomic(other, connection, run_statements):
    with raises_sqlstate("22012"):
        run_statements(connection, ["DROP TABLE t", "DROP USER ada", "CREATE TABLE t AS SELECT 1 / 0"])
    run_statements(connection, ["DROP TABLE t", "BEGIN", "DROP USER ada"])
    run_statements(connection, ["ROLLBACK", "DROP TABLE t", "ROLLBACK"])
    assert describe_catalog(other) == INITIAL_CATALOG
    with raises_sqlstate("42P01"):
        run_statements(connection, ["DROP USER ada", "COMMIT", "DROP TABLE t", "TABLE t"])
    run_statements(connection, ["CREATE VIEW v AS TABLE t", "CREATE TABLE u AS TABLE v", "DROP VIEW v"])
    assert describe_catalog(other) == ({"t": [(1,)], "u": [(1,)]}, {})


def execute_without_sync(connection, *statements):
    wire = connection.pgconn
    wire.enter_pipeline_mode()
    for statement in statements:
        wire.send_query_params(statement.encode(), None)
        wire.send_flush_request()
        assert wire.get_result().status == psycopg.pq.ExecStatus.COMMAND_OK
        assert wire.get_result() is None


def test_pipeline_without_its_sync_commits_nothing(other, connection):
    execute_without_sync(connection, "DROP TABLE t")
    connection.close()
    assert describe_catalog(other) == INITIAL_CATALOG


@pytest.mark.parametrize(
    ("statements", "sqlstate"),
    [
        (["DROP TABLE t", "CREATE VIEW v AS SELECT 2"], b"40001"),
        (["CREATE VIEW v AS SELECT 2"], b"42P07"),
        (["CREATE VIEW IF NOT EXISTS v AS SELECT 2"], None),
    ],
)
def test_sync_reports_a_conflict(other, connection, statements, sqlstate):
    execute_without_sync(connection, *statements)
    other.execute("CREATE VIEW v AS SELECT 3")
    connection.pgconn.pipeline_sync()
    assert connection.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) == sqlstate
    connection.close()
    assert describe_catalog(other)[0] == {"t": [(1,)], "v": [(3,)]}


@pytest.mark.parametrize(
    ("before", "concurrent", "after"),
    [
        ("DROP TABLE t", "CREATE OR REPLACE TABLE t AS SELECT 3", ""),
        ("CREATE OR REPLACE TABLE t AS SELECT 2", "CREATE OR REPLACE TABLE t AS SELECT 3", ""),
        ("CREATE OR REPLACE TABLE t AS SELECT 2", "DROP TABLE t", ""),
        ("CREATE TABLE u AS SELECT 2", "CREATE TABLE u AS SELECT 3", ""),
        ("CREATE TABLE u AS TABLE t", "CREATE OR REPLACE TABLE t AS SELECT 3", "DROP TABLE t"),
        ("TABLE t", "CREATE OR REPLACE TABLE t AS SELECT 3", "CREATE OR REPLACE TABLE t AS SELECT 2"),
        ("DROP TABLE t", "CREATE VIEW v AS TABLE t", ""),
        ("DROP TABLE t CASCADE", "CREATE VIEW v AS TABLE t", "CREATE TABLE t AS SELECT 2"),
        ("CREATE VIEW v AS TABLE t", "DROP TABLE t", ""),
        ("ALTER USER ada PASSWORD 'new-password'", "ALTER USER ada ROLE writer", ""),
        ("ALTER USER ada ROLE writer", "DROP USER ada", ""),
    ],
)
def test_conflicting_commit_fails_and_changes_nothing(other, connection, before, concurrent, after):
    connection.execute(f"BEGIN; SET application_name = 'undone'; CREATE VIEW w AS SELECT 1; {before}")
    other.execute(concurrent)
    expected = describe_catalog(other)
    connection.execute(after)
    with raises_sqlstate("40001"):
        connection.execute("COMMIT")
    assert connection.info.transaction_status == TransactionStatus.IDLE
    assert connection.info.parameter_status("application_name") == ""
    assert describe_catalog(other) == expected


def test_concurrent_views_cannot_form_a_cycle(other, connection):
    other.execute("CREATE VIEW v AS SELECT 1 AS n; CREATE VIEW w AS SELECT 2 AS n")
    connection.execute("BEGIN; CREATE OR REPLACE VIEW v AS TABLE w")
    other.execute("CREATE OR REPLACE VIEW w AS TABLE v")
    with raises_sqlstate("40001"):
        connection.execute("COMMIT")
    assert other.fetch_value("TABLE w") == 1


def test_unrelated_commits_are_visible_and_do_not_conflict(other, connection):
    connection.execute("BEGIN; CREATE TABLE u AS TABLE t; DROP VIEW IF EXISTS v")
    other.execute("CREATE OR REPLACE TABLE t AS SELECT 3 AS n; CREATE VIEW v AS TABLE t")
    assert connection.execute("SELECT * FROM u, v").fetchall() == [(1, 3)]
    connection.execute("COMMIT")
    assert describe_catalog(other)[0] == {"t": [(3,)], "u": [(1,)], "v": [(3,)]}


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n FROM t",
        "CREATE TABLE u AS SELECT n + 1 AS n FROM t; DROP TABLE t; CREATE TABLE t AS TABLE u; DROP TABLE u",
    ],
)
def test_no_acknowledged_increment_is_lost(cluster, other, sql):
    def try_increment(index):
        try:
            cluster.coordinators[index % 2].execute(sql)
        except psycopg.errors.SerializationFailure:
            return False
        return True

    with ThreadPoolExecutor(4) as executor:
        commit_count = sum(executor.map(try_increment, range(24)))
    assert other.fetch_value("TABLE t") == 1 + commit_count > 1


def test_own_password_changes_at_the_commit(other):
    with other.connect("ada", password="old-password") as session:
        session.execute("BEGIN; ALTER USER ada PASSWORD 'undone-password'; SELECT 1; ROLLBACK")
        session.execute("BEGIN; ALTER USER ada PASSWORD 'new-password'")
        other.connect("ada", password="old-password").close()
        session.execute("COMMIT; SELECT 1")
    other.connect("ada", password="new-password").close()
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        other.connect("ada", password="old-password")


def test_rollback_warns_that_an_exported_file_stays(cluster, connection):
    severities = []
    connection.add_notice_handler(lambda notice: severities.append(notice.severity))
    connection.execute("BEGIN; CREATE VIEW undone AS SELECT 1; ROLLBACK")
    assert "WARNING" not in severities
    connection.execute("BEGIN; COPY (SELECT 1) TO 'kept.csv'; ROLLBACK")
    assert "WARNING" in severities
    assert (cluster.state_directory / "store/exports/kept.csv").read_text() == "1\n"


def test_uncommitted_files_last_as_long_as_their_block(start_cluster, store):
    with start_cluster("--result-retention=2s", coordinator_count=3, worker_count=1) as cluster:
        first, killed, paused = cluster.coordinators
        committed, rolled_back, truncated, closed = (first.connect() for _ in range(4))
        crashed, late = killed.connect(), paused.connect()
        committed.execute("BEGIN; CREATE TABLE t AS TABLE numbers")
        kept = store.list_table_directories()
        for session in [rolled_back, truncated, closed, crashed, late]:
            session.execute("BEGIN; SAVEPOINT empty; CREATE TABLE u AS SELECT 1")
        uncommitted = store.list_table_directories()
        store.wait_for_collection(first)
        assert store.list_table_directories() == uncommitted
        assert len(uncommitted) == 6
        rolled_back.execute("ROLLBACK")
        truncated.execute("ROLLBACK TO empty")
        closed.close()
        killed.kill()
        paused.pause()
        store.wait_for_table_directories(kept)
        paused.resume()
        with raises_sqlstate("40001", "collected"):
            late.execute("COMMIT")
        committed.execute("COMMIT")
        assert first.fetch_value("SELECT count(DISTINCT value) FROM t") == 300_000
        assert first.fetch_rows("SELECT sql FROM system.queries WHERE state <> 'finished'") == []
        for session in [committed, rolled_back, truncated, crashed, late]:
            session.close()


def test_discarded_rows_are_not_counted_in_the_tag(cluster, other, connection):
    [worker], sql = cluster.workers, "CREATE TABLE IF NOT EXISTS e AS TABLE numbers"
    worker.pause()
    with run_in_background(connection, sql) as (query_id, future):
        try:
            state_sql = (
                f"SELECT 1 FROM system.queries WHERE query_id = '{query_id}' AND timeline LIKE '%queueing%'"
            )
            wait_until(lambda: cluster.fetch_rows(state_sql), "the query is submitted")
            other.execute("CREATE EXTERNAL TABLE e LOCATION 'shipments.parquet'")
        finally:
            worker.resume()
        assert future.result(60).statusmessage == "CREATE TABLE AS"
    assert other.fetch_value("SELECT count(*) FROM e") == 2
