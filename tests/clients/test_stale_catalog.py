"""Logins and statements on a coordinator with delayed reads of the catalog, after a commit on another."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket, RequestHandler
from harness.process import run_command
from harness.programs import require_program
from harness.session import fetch_with_id, raises_sqlstate
from harness.wire import build_flight_descriptor

PASSWORD, NEW_PASSWORD = "first-password", "second-password"
STALE_USERS_MESSAGE = "the current users cannot be read from the store"


@pytest.fixture
def catalog_gate():
    """While it is clear, the second coordinator's reads of the catalog wait."""
    gate = threading.Event()
    gate.set()
    return gate


@pytest.fixture
def cluster(catalog_gate, tmp_path):
    class DelayingHandler(RequestHandler):
        def do_GET(self):
            if "/catalog/" in self.path and "Credential=delayed/" in self.headers["Authorization"]:
                catalog_gate.wait()
            self.serve_request()

    (tmp_path / "secret").write_text("0123456789abcdef" * 2)
    with MemoryBucket() as bucket:
        bucket.RequestHandlerClass = DelayingHandler
        config = ClusterConfig(
            worker_count=0,
            store="s3://bucket/store",
            admin_password=PASSWORD,
            environment=bucket.client_environment,
            coordinator_arguments=[f"--cluster-secret-file={tmp_path}/secret"],
            worker_arguments=[f"--cluster-secret-file={tmp_path}/secret"],
        )
        with Cluster(config, tmp_path) as cluster:
            cluster.execute(f"CREATE USER ada PASSWORD '{PASSWORD}'; CREATE VIEW one AS SELECT 1")
            cluster.add_coordinator(environment=bucket.client_environment | {"AWS_ACCESS_KEY_ID": "delayed"})
            cluster.coordinators[1].execute("SELECT 1")
            yield cluster
            catalog_gate.set()


def log_in_with_scram(coordinator, user_name, password):
    coordinator.connect(user_name, password=password).close()


def log_in_with_flight(coordinator, user_name, password):
    with flight.connect(f"grpc://127.0.0.1:{coordinator.flight_port}") as client:
        return client.authenticate_basic_token(user_name, password)


def use_token(coordinator, header):
    with flight.connect(f"grpc://127.0.0.1:{coordinator.flight_port}") as client:
        options = flight.FlightCallOptions(headers=[header])
        client.get_flight_info(build_flight_descriptor("SELECT 1"), options)


def call_with_delay(catalog_gate, delay_seconds, function, *arguments):
    """Return the completed future of a call, during which `catalog_gate` opens after `delay_seconds`."""
    with ThreadPoolExecutor() as executor:
        future = executor.submit(function, *arguments)
        wait([future], delay_seconds)
        catalog_gate.set()
        return future


def has_refresh_timed_out(start_time):
    """On a loaded machine, a delay of 2 s can reach the timeout of 4 s."""
    return time.monotonic() - start_time > 3.5


def test_token_of_a_new_user_waits_for_a_slow_store(cluster, catalog_gate):
    first, second = cluster.coordinators
    catalog_gate.clear()
    first.execute(f"CREATE USER bob PASSWORD '{PASSWORD}'")
    call_with_delay(catalog_gate, 5, use_token, second, log_in_with_flight(first, "bob", PASSWORD)).result()


@pytest.mark.parametrize("log_in", [log_in_with_scram, log_in_with_flight])
@pytest.mark.parametrize("password", [PASSWORD, NEW_PASSWORD])
def test_login_waits_for_a_slow_store(cluster, catalog_gate, log_in, password):
    first, second = cluster.coordinators
    start_time = time.monotonic()
    catalog_gate.clear()
    first.execute(f"ALTER USER ada PASSWORD '{NEW_PASSWORD}'")
    error = call_with_delay(catalog_gate, 2, log_in, second, "ada", password).exception()
    if password == NEW_PASSWORD:
        assert not error or (STALE_USERS_MESSAGE in str(error) and has_refresh_timed_out(start_time))
    else:
        assert "password authentication failed" in str(error) or has_refresh_timed_out(start_time)


def test_current_schema_waits_for_a_slow_store(cluster, catalog_gate):
    first, second = cluster.coordinators
    with second.connect() as connection:
        connection.execute("SET search_path = sales, public")
        start_time = time.monotonic()
        catalog_gate.clear()
        first.execute("CREATE SCHEMA sales")
        cursor = call_with_delay(catalog_gate, 2, connection.execute, "SELECT current_schema()").result()
        assert cursor.fetchall() == [("sales",)] or has_refresh_timed_out(start_time)


def test_only_cached_users_log_in_during_an_outage(cluster, catalog_gate):
    first, second = cluster.coordinators
    catalog_gate.clear()
    first.execute(f"CREATE USER bob PASSWORD '{PASSWORD}'")
    with second.connect("ada", password=PASSWORD, connect_timeout=15) as connection:
        assert connection.execute("SELECT count(*) FROM system.workers").fetchall() == [(0,)]
    use_token(second, log_in_with_flight(second, "ada", PASSWORD))
    messages = set()
    for user_name, password in [("bob", PASSWORD), ("nobody", PASSWORD), ("ada", NEW_PASSWORD)]:
        with pytest.raises(psycopg.OperationalError, match=STALE_USERS_MESSAGE) as refusal:
            log_in_with_scram(second, user_name, password)
        messages.add(str(refusal.value))
    assert len(messages) == 1, "a refusal must not reveal whether the user exists"
    with pytest.raises(flight.FlightUnavailableError, match=f"57P03.*{STALE_USERS_MESSAGE}"):
        use_token(second, log_in_with_flight(first, "bob", PASSWORD))


@pytest.mark.parametrize("sql", ["DROP USER ada", f"ALTER USER ada PASSWORD '{NEW_PASSWORD}'"])
def test_revoked_user_reads_no_relation_of_a_newer_catalog(cluster, catalog_gate, sql):
    first, second = cluster.coordinators
    with second.connect("ada", password=PASSWORD) as connection:
        catalog_gate.clear()
        first.execute(sql)
        with raises_sqlstate("28000"):
            call_with_delay(catalog_gate, 1, connection.execute, "TABLE one").result()


@pytest.mark.parametrize(
    ("change", "sql", "sqlstate"),
    [
        ("DROP USER bob", "SELECT * FROM query_result('{}')", "28000"),
        ("DROP USER bob", "COPY (SELECT 1 AS id) TO 'rows.parquet'", "28000"),
        ("ALTER USER bob ROLE reader", "SELECT * FROM query_result('{}')", "42704"),
        ("ALTER USER bob ROLE reader", "COPY (SELECT 1 AS id) TO 'rows.parquet'", "42501"),
    ],
)
def test_former_administrator_reads_no_result_and_exports_no_file(
    cluster, catalog_gate, change, sql, sqlstate
):
    first, second = cluster.coordinators
    cluster.wait_for_workers([cluster.add_worker()])
    first.execute(f"CREATE USER bob PASSWORD '{PASSWORD}' ROLE administrator")
    first.execute("CREATE TABLE salaries AS SELECT 1 AS amount")
    with first.connect() as connection:
        query_id, _ = fetch_with_id(connection, "TABLE salaries")
    with second.connect("bob", password=PASSWORD) as connection:
        catalog_gate.clear()
        first.execute(change)
        with raises_sqlstate(sqlstate):
            call_with_delay(catalog_gate, 1, connection.execute, sql.format(query_id)).result()


def test_pg_isready_does_not_wait_for_the_catalog(cluster, catalog_gate):
    require_program("pg_isready")
    catalog_gate.clear()
    run_command("pg_isready", "--host=127.0.0.1", f"--port={cluster.coordinators[1].port}", "--timeout=3")
