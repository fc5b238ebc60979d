"""Schemas and managed tables under concurrent transactions, and with several users."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.session import raises_sqlstate


@pytest.mark.parametrize(
    ("first_sql", "second_sql"),
    [
        ("CREATE VIEW s.v AS SELECT 1", "DROP SCHEMA s CASCADE; CREATE SCHEMA s"),
        ("DROP SCHEMA s CASCADE", "CREATE VIEW s.v AS SELECT 1"),
        ("ALTER TABLE s.t RENAME TO u", "CREATE VIEW s.v AS TABLE s.t"),
        ("ALTER TABLE s.t RENAME TO u", "CREATE VIEW s.u AS SELECT 1"),
        ("CREATE VIEW s.v AS TABLE s.t", "ALTER TABLE s.t RENAME TO u"),
        ("INSERT INTO s.t VALUES (2)", "CREATE OR REPLACE TABLE s.t (n int)"),
        ("CREATE TABLE s.archive AS TABLE s.t; TRUNCATE s.t", "INSERT INTO s.t VALUES (2)"),
        ("CREATE OR REPLACE TABLE s.t AS TABLE s.t", "INSERT INTO s.t VALUES (2)"),
        ("TRUNCATE s.t", "INSERT INTO s.t VALUES (2)"),
        ("DROP TABLE s.t; CREATE TABLE s.t (n int)", "INSERT INTO s.t VALUES (2)"),
        ("CREATE VIEW s.v AS SELECT n FROM s.t", "ALTER TABLE s.t RENAME n TO m"),
        ("ALTER TABLE s.t ADD a int", "ALTER TABLE s.t ADD b int"),
    ],
)
def test_conflicting_transaction_fails_at_its_commit(cluster, connection, first_sql, second_sql):
    cluster.execute("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS n")
    connection.execute(f"BEGIN; {first_sql}")
    cluster.execute(second_sql)
    with raises_sqlstate("40001"):
        connection.execute("COMMIT")


def test_first_appends_to_a_computed_numeric_do_not_conflict(cluster, connection):
    cluster.execute("CREATE TABLE rates AS SELECT 1.5 AS rate")
    connection.execute("BEGIN; INSERT INTO rates VALUES (2.25)")
    cluster.execute("INSERT INTO rates VALUES (3.125)")
    connection.execute("COMMIT")
    assert cluster.fetch_value("SELECT sum(rate)::text FROM rates") == "6.875"


def test_only_the_owner_changes_an_object(start_cluster):
    with start_cluster(admin_password="admin-password", worker_count=1) as cluster:
        create_user = "CREATE USER ada PASSWORD 'ada-password' ROLE writer"
        cluster.execute(create_user)
        with cluster.connect("ada", password="ada-password", options="-c search_path=$user,public") as ada:
            ada.execute("CREATE SCHEMA ada; CREATE SCHEMA empty; CREATE TABLE t AS SELECT id FROM shipments")
        cluster.execute(f"DROP USER ada; {create_user}")
        assert cluster.fetch_value("SELECT owner FROM system.schemas WHERE name = 'ada'") == "admin"
        with cluster.connect("ada", password="ada-password") as ada:
            for sql in [
                "DROP SCHEMA empty",
                "INSERT INTO ada.t VALUES (1)",
                "TRUNCATE ada.t",
                "ALTER TABLE ada.t ADD n int",
                "INSERT INTO numbers VALUES (1)",
                "ALTER TABLE ada.t RENAME TO u",
                "ALTER TABLE shipments RENAME TO u",
            ]:
                with raises_sqlstate("42501"):
                    ada.execute(sql)


def test_concurrent_appends_never_conflict_and_truncation_frees_their_files(start_cluster, store):
    def append_rows(writer_index):
        with cluster.coordinators[writer_index % 2].connect() as connection:
            for value in range(10 * writer_index, 10 * writer_index + 10, 2):
                connection.execute(f"""BEGIN; INSERT INTO events VALUES ({value});
                    INSERT INTO events SELECT n + 1 FROM events WHERE n = {value}; COMMIT""")

    with start_cluster(coordinator_count=2, worker_count=1) as cluster, ThreadPoolExecutor(4) as executor:
        cluster.execute("CREATE TABLE events (n int)")
        appends = executor.map(append_rows, range(4))
        cluster.execute("ALTER TABLE events ADD note text")
        list(appends)
    with start_cluster(worker_count=1) as cluster:
        store.wait_for_collection(cluster)
        assert cluster.fetch_rows("SELECT * FROM events ORDER BY n") == [(n, None) for n in range(40)]
        cluster.execute("TRUNCATE events")
        store.wait_for_table_directories(set())
