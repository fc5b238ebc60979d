"""Schemas and managed tables under concurrent transactions, and with several users."""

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
    ],
)
def test_conflicting_transaction_fails_at_its_commit(cluster, connection, first_sql, second_sql):
    cluster.execute("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS n")
    connection.execute(f"BEGIN; {first_sql}")
    cluster.execute(second_sql)
    with raises_sqlstate("40001"):
        connection.execute("COMMIT")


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
                "ALTER TABLE ada.t RENAME TO u",
                "ALTER TABLE shipments RENAME TO u",
            ]:
                with raises_sqlstate("42501"):
                    ada.execute(sql)
