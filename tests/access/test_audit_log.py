"""`system.audit_log`."""

import base64
import http.client
from contextlib import closing
from dataclasses import replace

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb
import psycopg
import pytest

from harness.cluster import Cluster
from harness.logs import find_log_lines
from harness.process import wait_until
from harness.roles import PASSWORD
from harness.session import fetch_with_id, raises_sqlstate


def fetch_records(cluster, columns, condition):
    return cluster.fetch_rows(f"SELECT {columns} FROM system.audit_log WHERE {condition} ORDER BY started_at")


def list_segments(directory):
    return sorted(directory.glob("store/audit/*/*.zst"))


def test_logins_of_each_protocol_have_their_address(sessions, cluster):
    def log_in_through_flight(password):
        uri, credentials = (
            f"grpc://127.0.0.1:{coordinator.flight_port}",
            {"username": "ada", "password": password},
        )
        with flight_sql.connect(uri, credentials, autocommit=True) as client, client.cursor() as cursor:
            cursor.execute("SELECT 'through flight'")

    coordinator = cluster.coordinators[0]
    sessions.create_users(ada="")
    with pytest.raises(psycopg.OperationalError):
        cluster.connect("ada", password="wrong password")
    sessions["ada"].execute("SELECT 1")
    with pytest.raises(flight_sql.Error):
        log_in_through_flight("wrong password")
    log_in_through_flight(PASSWORD)
    with closing(http.client.HTTPConnection("127.0.0.1", coordinator.http_port)) as connection:
        for password in ["wrong password", PASSWORD, PASSWORD]:
            header = "Basic " + base64.b64encode(f"ada:{password}".encode()).decode()
            connection.request("GET", "/api/queries", headers={"Authorization": header})
            connection.getresponse().read()
        http_port = connection.sock.getsockname()[1]
    logins = "event = 'login' AND user_name = 'ada'"
    assert fetch_records(cluster, "protocol, client_address, outcome, sqlstate", logins) == [
        (protocol, "127.0.0.1", *outcome)
        for protocol in ("postgresql", "flight", "http")
        for outcome in [("failed", "28P01"), ("succeeded", None)]
    ]
    assert fetch_records(cluster, "client_port", f"{logins} AND protocol = 'http'") == [(http_port,)] * 2
    assert set(fetch_records(cluster, "protocol, user_name", "sql = 'SELECT ''through flight'''")) == {
        ("flight", "ada")
    }


def test_statements_have_their_outcome_and_relations(sessions, cluster):
    sessions.create_users(ada="")
    cluster.execute(
        "CREATE VIEW total AS SELECT sum(amount) FROM salaries; REVOKE ALL ON salaries FROM PUBLIC"
    )
    query_id, _ = fetch_with_id(sessions["ada"], f"SELECT {' ' * 20_000} * FROM total")
    sessions.check_denied("ada", "TABLE salaries", "TABLE system.audit_log")
    with raises_sqlstate("42501"):
        sessions["ada"].execute("SELECT amount FROM salaries WHERE amount > %s", [1])
    with raises_sqlstate("42601"):
        sessions["ada"].execute("SELECT (")
    sessions["ada"].execute("DECLARE held CURSOR WITH HOLD FOR SELECT * FROM offices")
    statements = "event = 'statement' AND user_name = 'ada'"
    assert fetch_records(cluster, "trim(sql), sqlstate, relations", statements) == [
        ("SELECT", None, "public.salaries, public.total"),
        ("TABLE salaries", "42501", "public.salaries"),
        ("TABLE system.audit_log", "42501", None),
        ("SELECT amount FROM salaries WHERE amount > $1", "42501", "public.salaries"),
        ("SELECT (", "42601", None),
        ("SELECT * FROM offices", None, "public.offices"),
    ]
    assert fetch_records(cluster, "query_id", statements)[0] == (query_id,)
    cluster.execute("CREATE VIEW own_log AS SELECT * FROM system.audit_log WHERE user_name = current_user")
    sessions.check_denied("ada", "TABLE own_log")
    cluster.execute("GRANT SELECT ON own_log TO ada")
    assert sessions.fetch_rows("ada", "SELECT DISTINCT user_name FROM own_log") == [("ada",)]
    sessions.check_denied("ada", "SELECT count(*) FROM own_log, system.audit_log")


def test_no_record_has_a_password(cluster, tmp_path):
    cluster.execute("CREATE USER ada PASSWORD 'secret-one' /* secret-one */ ROLE writer")
    for literal in ["E'secret-two'", "$tag$secret-three$tag$", "/* new */ 'secret-''four'"]:
        cluster.execute(f"ALTER ROLE ada WITH ENCRYPTED PASSWORD {literal}")
    for sql in [
        "ALTER USER ada SET PASSWORD = 'secret-six'",
        'ALTER USER ada SET "passwd" TO secret',
        "SET PASSWORD = 'secret-seven'",
        "GRANT ALL ON offices TO ada IDENTIFIED BY 'secret-eight'",
        "CREATE INDEX ON offices (office_id) CREATE USER bob PASSWORD 'secret-nine'",
        "ALTER USER ada PASSWORD 'secret'",
        "ALTER USER ada PASWORD 'secret-five'",
        "CREATE USR a PASSWORD secret",
        "ALTER USR ada PASSWD 'secret'",
        "ALTER USR ada PASSWD secret",
        "SELECT 1 ALTER USR ada PASSWD secret",
    ]:
        with pytest.raises(psycopg.Error):
            cluster.execute(sql)
    changes = fetch_records(cluster, "sql", "event = 'rights change'")
    assert (len(changes), changes[-1]) == (7, ("ALTER USER ada PASSWORD '********'",))
    lines = duckdb.execute(
        "FROM read_ndjson_objects(?)", [list(map(str, list_segments(tmp_path)))]
    ).fetchall()
    assert "ROLE writer" in str(lines)
    assert "secret" not in str(lines)
    log = cluster.coordinators[0].read_log()
    assert "secret" not in log


def test_coordinator_logs_the_name_of_a_new_role(cluster):
    cluster.execute("CREATE ROLE auditors")
    wait_until(lambda: find_log_lines(cluster, "ran CREATE ROLE"), "the statement is logged")
    assert "auditors" in find_log_lines(cluster, "ran CREATE ROLE")[0]


def test_records_survive_an_outage_of_the_store(sessions, cluster, tmp_path):
    connection, marker_path = sessions["admin"], tmp_path / "store/format"
    moved_path = marker_path.rename(tmp_path / "format")
    connection.execute("SET jit = off")
    with raises_sqlstate("58030"):
        connection.execute("CREATE ROLE auditors")
    moved_path.rename(marker_path)
    assert fetch_records(cluster, "sql, outcome", "sql ~ '^(SET|CREATE)'") == [
        ("SET jit = off", "succeeded"),
        ("CREATE ROLE auditors", "failed"),
    ]


def test_change_of_rights_has_the_outcome_of_its_transaction_and_survives_a_kill(config, tmp_path):
    with Cluster(config, tmp_path, coordinator_count=2) as cluster:
        with cluster.connect() as connection:
            connection.execute("BEGIN; CREATE ROLE a; SAVEPOINT s; CREATE ROLE b; ROLLBACK TO s; COMMIT")
            with raises_sqlstate("42710"):
                connection.execute("GRANT SELECT ON salaries TO a; CREATE ROLE a")
        cluster.coordinators[1].execute("ALTER ROLE a SUPERUSER")
        cluster.coordinators[1].kill()
        *earlier, last = fetch_records(cluster, "sql, outcome", "event = 'rights change'")
    assert earlier == [
        ("CREATE ROLE a", "succeeded"),
        ("CREATE ROLE b", "rolled back"),
        ("GRANT SELECT ON salaries TO a", "rolled back"),
        ("CREATE ROLE a", "failed"),
    ]
    assert last[0] == "ALTER ROLE a SUPERUSER"


def test_time_bounds_select_segments_of_a_large_log(cluster, tmp_path):
    count_sql = "SELECT count(*) FROM system.audit_log log WHERE sql LIKE 'SET%'"
    cluster.execute("SET jit = off;" * 20_000)
    assert cluster.fetch_value(count_sql) == 20_000
    first_segment, time = list_segments(tmp_path)[0], cluster.fetch_value("SELECT now()")
    cluster.execute("SET jit = on")
    assert cluster.fetch_value(f"{count_sql} AND started_at < '{time}'") == 20_000
    assert cluster.fetch_value(f"{count_sql} AND (started_at > '{time}' OR sql ~ 'off')") == 20_001
    assert cluster.fetch_value(f"SELECT ({count_sql} AND started_at > '{time}') + ({count_sql})") == 20_002
    first_segment.write_bytes(first_segment.read_bytes()[:-1])
    for condition in [
        f"'{time}' < log.started_at",
        f"started_at BETWEEN '{time}' AND now() + interval '1 day'",
    ]:
        assert cluster.fetch_value(f"{count_sql} AND {condition}") == 1
    with raises_sqlstate("XX001", first_segment.name):
        cluster.execute(count_sql)


def test_records_survive_a_restart_until_they_expire(config, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        cluster.execute("SELECT 17")
        cluster.coordinators[0].stop()
    with Cluster(config, tmp_path) as cluster:
        assert fetch_records(cluster, "user_name", "sql = 'SELECT 17'") == [("admin",)]
    segments = list_segments(tmp_path)
    with Cluster(replace(config, coordinator_arguments=["--audit-retention=1s"]), tmp_path):
        wait_until(lambda: not any(path.exists() for path in segments), "the segments have expired")
