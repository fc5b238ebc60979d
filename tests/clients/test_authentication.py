"""Passwords, TLS and roles, over the PostgreSQL protocol and Flight SQL."""

import re

import adbc_driver_flightsql.dbapi as flight_sql
import psycopg
import pytest
import trustme

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, fetch_with_id, raises_sqlstate, run_in_background
from harness.wire import fetch_first_sasl_reply

PASSWORD = "correct horse ü"


@pytest.fixture(scope="module")
def secrets(tmp_path_factory):
    directory, authority = tmp_path_factory.mktemp("secrets"), trustme.CA()
    certificate = authority.issue_cert("127.0.0.1")
    authority.cert_pem.write_to_path(directory / "authority.pem")
    certificate.cert_chain_pems[0].write_to_path(directory / "certificate.pem")
    certificate.private_key_pem.write_to_path(directory / "key.pem")
    (directory / "password").write_text(f"{PASSWORD}\n")
    return directory


@pytest.fixture(scope="module")
def cluster(data, secrets, tmp_path_factory):
    arguments = [
        f"--admin-password-file={secrets}/password",
        f"--tls-certificate={secrets}/certificate.pem",
        f"--tls-key={secrets}/key.pem",
    ]
    config = ClusterConfig(data=data, worker_count=0, coordinator_arguments=arguments)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PGPASSWORD", PASSWORD)
        patch.setenv("PGSSLMODE", "verify-full")
        patch.setenv("PGSSLROOTCERT", f"{secrets}/authority.pem")
        patch.setattr(Cluster, "wait_for_workers", lambda *_: None)
        with Cluster(config, tmp_path_factory.mktemp("state"), coordinator_count=2) as cluster:
            cluster.add_worker()
            with cluster.connect("admin") as admin:
                for name, role in [("rita", "reader"), ("walter", "writer"), ("wanda", "writer")]:
                    admin.execute(f"CREATE USER {name} PASSWORD '{PASSWORD}' ROLE {role}")
                wait_until(
                    lambda: admin.execute("TABLE system.workers").rowcount, "the worker has registered"
                )
            yield cluster


@pytest.mark.parametrize(
    ("user", "options", "message"),
    [
        ("rita", {"password": "wrong password"}, "password authentication failed"),
        ("nobody", {}, "password authentication failed"),
        ("rita", {"sslmode": "disable"}, "requires TLS"),
    ],
)
def test_refused_login(cluster, user, options, message):
    with pytest.raises(psycopg.OperationalError, match=message):
        cluster.connect(user, **options)


def test_roles_and_ownership(cluster):
    with (
        cluster.connect("rita") as reader,
        cluster.connect("walter") as owner,
        cluster.connect("wanda") as other,
    ):
        owner.execute("CREATE TABLE owned AS SELECT 1 AS one")
        assert reader.execute("SELECT one, current_user FROM owned").fetchall() == [(1, "rita")]
        for connection, sql in [
            (reader, "CREATE VIEW refused AS SELECT 1"),
            (reader, "COPY owned TO 'refused.csv'"),
            (other, "DROP TABLE owned"),
            (other, "CREATE OR REPLACE TABLE owned AS SELECT 2"),
            (other, "ALTER USER wanda ROLE administrator"),
            (other, "ALTER USER rita PASSWORD 'taken over'"),
        ]:
            with raises_sqlstate("42501"):
                connection.execute(sql)
    with cluster.connect("admin") as admin:
        admin.execute("DROP TABLE owned")


def test_only_administrators_see_and_cancel_the_queries_of_others(cluster):
    with (
        cluster.connect("rita") as owner,
        cluster.connect("wanda") as other,
        cluster.connect("admin") as admin,
    ):
        saved_id, rows = fetch_with_id(owner, "SELECT count(*) FROM numbers")
        assert admin.execute(f"SELECT * FROM query_result('{saved_id}')").fetchall() == rows
        with run_in_background(owner, ENDLESS_QUERY) as (query_id, future):
            for sql in [f"CANCEL QUERY '{query_id}'", f"SELECT count(*) FROM query_result('{saved_id}')"]:
                with raises_sqlstate("42704"):
                    other.execute(sql)
            assert other.execute(f"SELECT pg_cancel_backend({owner.info.backend_pid})").fetchall() == [
                (False,)
            ]
            assert other.execute("SELECT DISTINCT user_name FROM system.queries").fetchall() == [("wanda",)]
            admin.execute(f"CANCEL QUERY '{query_id}'")
            assert future.exception(30).sqlstate == "57014"
        assert not any(PASSWORD in sql for (sql,) in admin.execute("SELECT sql FROM system.queries"))


def test_user_is_added_and_revoked_on_every_coordinator(cluster):
    with cluster.connect("admin") as admin:
        admin.execute("CREATE USER visitor PASSWORD 'first password'")
        with cluster.coordinators[1].connect("visitor", password="first password") as visitor:
            visitor.execute("ALTER USER visitor PASSWORD 'second password'")
            cluster.connect("visitor", password="second password").close()
            visitor.execute("SELECT 1")
            admin.execute("DROP USER visitor")
            with raises_sqlstate("28000"):
                wait_until(lambda: not visitor.execute("SELECT 1").rowcount, "the session is refused", 30)


def test_recreated_user_inherits_nothing(cluster):
    create_sql = f"CREATE USER alex PASSWORD '{PASSWORD}' ROLE writer"
    with cluster.connect("admin") as admin:
        admin.execute(create_sql)
        with cluster.connect("alex") as first:
            first.execute("CREATE TABLE report AS SELECT 1 AS id")
            query_id, rows = fetch_with_id(first, "TABLE report")
            result_sql = f"SELECT * FROM query_result('{query_id}')"
            first.execute(f"ALTER USER alex PASSWORD '{PASSWORD}'")
            assert first.execute(result_sql).fetchall() == rows
            admin.execute(f"DROP USER alex; {create_sql}")
            with cluster.connect("alex") as second:
                assert not second.execute("TABLE system.queries").fetchall()
                cancel_sql = f"SELECT pg_cancel_backend({first.info.backend_pid})"
                assert second.execute(cancel_sql).fetchall() == [(False,)]
                for sql, sqlstate in [(result_sql, "42704"), ("DROP TABLE report", "42501")]:
                    with raises_sqlstate(sqlstate):
                        second.execute(sql)
        assert admin.execute("SELECT owner FROM system.relations WHERE name = 'report'").fetchall() == [
            ("admin",)
        ]
        admin.execute("DROP TABLE report; DROP USER alex")


@pytest.mark.parametrize(
    "sql", ["ALTER USER rita ROLE administrator", "CREATE VIEW late AS SELECT 1", "DROP VIEW foreign_view"]
)
def test_demoted_user_cannot_commit(cluster, sql):
    with cluster.connect("admin") as admin:
        admin.execute(
            f"DROP USER IF EXISTS deputy; CREATE USER deputy PASSWORD '{PASSWORD}' ROLE administrator"
        )
        admin.execute("CREATE OR REPLACE VIEW foreign_view AS SELECT 1")
        with cluster.connect("deputy") as deputy:
            deputy.execute(f"BEGIN; {sql}")
            admin.execute(f"ALTER USER deputy ROLE {'reader' if 'CREATE' in sql else 'writer'}")
            with raises_sqlstate("40001", "administrator" if "CREATE" not in sql else "lacks CREATE"):
                deputy.execute("COMMIT")


def test_flight_sql_uses_the_same_identities(cluster, secrets):
    def fetch_user(**credentials):
        uri = f"grpc+tls://127.0.0.1:{cluster.coordinators[0].flight_port}"
        roots = {"adbc.flight.sql.client_option.tls_root_certs": (secrets / "authority.pem").read_text()}
        with (
            flight_sql.connect(uri, roots | credentials, autocommit=True) as client,
            client.cursor() as cursor,
        ):
            cursor.execute("SELECT current_user")
            return cursor.fetchall()

    assert fetch_user(username="rita", password=PASSWORD) == [("rita",)]
    for credentials in [{}, {"username": "rita", "password": "wrong password"}]:
        with pytest.raises(flight_sql.Error, match="Unauthenticated"):
            fetch_user(**credentials)


def test_new_user_does_not_inherit_relations_that_have_its_name_as_owner(start_cluster, monkeypatch):
    monkeypatch.delenv("PGSSLMODE", raising=False)
    with start_cluster(worker_count=0) as cluster, cluster.connect("alex") as first:
        first.execute("CREATE VIEW report AS SELECT 1")
    with start_cluster(worker_count=0, admin_password="admin-password") as cluster:
        cluster.execute(f"CREATE USER alex PASSWORD '{PASSWORD}' ROLE writer")
        with cluster.connect("alex", password=PASSWORD) as second, raises_sqlstate("42501"):
            second.execute("DROP VIEW report")


def test_salts_reveal_no_user_across_coordinators_commits_and_restarts(tmp_path, monkeypatch):
    monkeypatch.delenv("PGSSLMODE", raising=False)

    def fetch_salts(coordinator):
        message = b"n,,n=,r=nonce"
        names = [b"ada", b"unknown", b"other"]
        replies = (fetch_first_sasl_reply(coordinator.port, name, message, len(message)) for name in names)
        return [re.search(rb",s=([^,]+)", reply)[1] for reply in replies]

    config = ClusterConfig(worker_count=0, admin_password="admin-password")
    with Cluster(config, tmp_path, 2) as cluster:
        cluster.execute("CREATE USER bob PASSWORD 'bob-password'; CREATE USER ada PASSWORD 'ada-password'")
        salts, other_salts = map(fetch_salts, cluster.coordinators)
        cluster.execute("DROP USER bob")
    with Cluster(config, tmp_path) as cluster:
        assert salts == other_salts == fetch_salts(cluster.coordinators[0])
    assert len(set(salts)) == 3
