"""What the clients of a coordinator see between its SIGTERM and its exit."""

import asyncio
import errno
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from urllib.error import HTTPError
from urllib.request import urlopen

import adbc_driver_flightsql.dbapi as flight_sql
import asyncpg
import psycopg
import pytest
import trustme

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_command, wait_for_readable, wait_until
from harness.programs import require_program
from harness.proxy import HoldingProxy, Proxy
from harness.session import ENDLESS_QUERY, raises_sqlstate, run_in_background
from harness.wire import SYNC, RawSession, build_message, build_parse

INSERT_SQL = "INSERT INTO target SELECT max(value % 7) FROM numbers"
JDBC_SOURCE = """public class Connect {
    public static void main(String[] arguments) throws Exception {
        java.sql.DriverManager.getConnection(arguments[0]).createStatement().execute("SELECT 1");
    }
}"""


@pytest.fixture
def cluster(data, tmp_path):
    """It offers TLS. The tests stop the first of its two coordinators."""
    certificate = trustme.CA().issue_cert("127.0.0.1")
    certificate.private_key_and_cert_chain_pem.write_to_path(path := tmp_path / "certificate.pem")
    arguments = [
        f"--tls-certificate={path}",
        f"--tls-key={path}",
        "--allow-plaintext",
        "--shutdown-timeout=10min",
    ]
    with Cluster(ClusterConfig(data, 1, 1, coordinator_arguments=arguments), tmp_path, 2) as cluster:
        cluster.execute("CREATE TABLE target (id bigint)")
        yield cluster


def begin_shutdown(cluster):
    def is_login_refused():
        try:
            cluster.connect().close()
        except psycopg.OperationalError:
            return True

    cluster.coordinators[0].popen.terminate()
    wait_until(is_login_refused, "the shutdown begins")


def call_during_shutdown(cluster, function, proxy=None):
    """Return the result of `function`, whose statement waits for a paused worker until the shutdown."""
    sql = "SELECT count(*) FROM system.queries WHERE state IN ('queued', 'running')"
    with ThreadPoolExecutor() as executor:
        cluster.workers[0].pause()
        future = executor.submit(function)
        wait_until(lambda: cluster.fetch_value(sql), "the statement is accepted")
        if proxy:
            proxy.cut(to_target=False)
        begin_shutdown(cluster)
        cluster.workers[0].resume()
        if proxy:
            time.sleep(0.5)
            proxy.heal()
        return future.result()


def count_rows_after_exit(cluster):
    assert cluster.coordinators[0].popen.wait(60) == 0
    return cluster.coordinators[1].fetch_value("SELECT count(*) FROM target")


@pytest.mark.parametrize("sslmode", ["disable", "require"])
def test_cancel_request_is_accepted_during_a_shutdown(cluster, sslmode):
    with (
        closing(cluster.connect(sslmode=sslmode)) as connection,
        run_in_background(connection, f"INSERT INTO target {ENDLESS_QUERY}") as (_, future),
    ):
        begin_shutdown(cluster)
        try:
            connection.cancel_safe()
        except psycopg.OperationalError:
            cluster.coordinators[0].kill()
            raise
        with raises_sqlstate("57014"):
            future.result()
    assert count_rows_after_exit(cluster) == 0


@pytest.mark.parametrize("password", [None, "correct-horse"])
def test_new_sessions_go_to_the_next_host_during_a_shutdown(data, tmp_path, password):
    async def connect_with_asyncpg():
        await (await asyncpg.connect(f"postgresql://admin@{hosts}/plimsoll", password=password)).close()

    config = ClusterConfig(
        data, 1, admin_password=password, coordinator_arguments=["--shutdown-timeout=10min"]
    )
    with (
        Cluster(config, tmp_path, 2) as cluster,
        closing(cluster.connect()) as open_connection,
        ExitStack() as stack,
    ):
        hosts = ",".join(f"127.0.0.1:{coordinator.port}" for coordinator in cluster.coordinators)
        open_connection.execute("BEGIN")
        stack.enter_context(run_in_background(stack.enter_context(cluster.connect()), ENDLESS_QUERY))
        begin_shutdown(cluster)
        with pytest.raises(HTTPError, match="503"):
            urlopen(f"http://127.0.0.1:{cluster.coordinators[0].http_port}/readyz")
        check = subprocess.run([require_program("pg_isready"), "-h", "127.0.0.1", "-p", str(cluster.port)])
        assert check.returncode == 1, "the server must be reported as rejecting connections"

        asyncio.run(connect_with_asyncpg())
        url = f"postgresql://admin:{password}@{hosts}/plimsoll"
        run_command(require_program("psql"), url, "-c", "SELECT 1")
        (source := tmp_path / "Connect.java").write_text(JDBC_SOURCE)
        url = f"jdbc:postgresql://{hosts}/plimsoll?user=admin&password={password}"
        run_command(
            require_program("java"), "-cp", require_program("/usr/share/java/postgresql.jar"), source, url
        )
        stack.close()
        open_connection.execute("COMMIT")
        assert cluster.coordinators[0].popen.wait(60) == 0


def is_port_closed(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == errno.ECONNREFUSED


def test_port_is_open_only_while_a_request_runs_during_a_shutdown(cluster):
    """libpq and TCP load balancers try another address only after a refused connection."""
    with closing(cluster.connect()) as connection:
        connection.execute("BEGIN")
        cluster.coordinators[0].popen.terminate()
        for _ in range(2):
            wait_until(lambda: is_port_closed(cluster.port), "the port is closed")
            connection.execute("SAVEPOINT start")
            with run_in_background(connection, f"INSERT INTO target {ENDLESS_QUERY}") as (_, future):
                connection.cancel_safe()
                with raises_sqlstate("57014"):
                    future.result()
            connection.execute("ROLLBACK TO start")
        wait_until(lambda: is_port_closed(cluster.port), "the port is closed")
        with socket.create_server(("127.0.0.1", cluster.port)):
            connection.execute(f"{INSERT_SQL}; COMMIT")
    assert count_rows_after_exit(cluster) == 1


def test_committed_insert_of_a_pool_succeeds_during_a_shutdown(cluster):
    async def insert_rows():
        hosts = ",".join(f"127.0.0.1:{coordinator.port}" for coordinator in cluster.coordinators)
        async with asyncpg.create_pool(f"postgresql://analyst@{hosts}", min_size=0) as pool:
            # The pool resets the connection before this returns.
            await pool.execute(INSERT_SQL)

    call_during_shutdown(cluster, lambda: asyncio.run(insert_rows()))
    assert count_rows_after_exit(cluster) == 1


def test_committed_insert_of_a_pipeline_succeeds_during_a_shutdown(cluster):
    def insert_row():
        with closing(cluster.connect()) as connection, connection.pipeline() as pipeline:
            connection.execute(INSERT_SQL)
            pipeline.sync()

    call_during_shutdown(cluster, insert_row)
    assert count_rows_after_exit(cluster) == 1


@pytest.mark.parametrize(
    ("request_bytes", "sqlstates"),
    [
        (build_message(b"Q", b"ROLLBACK; DEALLOCATE ALL\0"), []),
        (
            build_parse(b"DISCARD ALL")
            + build_message(b"B", bytes(8))
            + build_message(b"E", bytes(5))
            + SYNC,
            [],
        ),
        (build_message(b"Q", b"INSERT INTO target VALUES (1); RESET ALL\0"), ["57P01"]),
        (build_parse(b"SELECT 1") + SYNC, ["57P01"]),
        (build_message(b"Q", b"\0"), ["57P01"]),
    ],
    ids=["rollback", "discard", "insert", "parse", "health_check"],
)
def test_idle_session_may_only_clean_up_during_a_shutdown(cluster, request_bytes, sqlstates):
    with closing(RawSession(cluster.port)) as session:
        assert not session.exchange_messages(build_message(b"Q", b"BEGIN\0"))
        begin_shutdown(cluster)
        assert not session.exchange_messages(build_message(b"Q", b"COMMIT\0") + request_bytes)
        assert session.exchange_messages(b"") == sqlstates
        assert count_rows_after_exit(cluster) == 0


def test_wide_row_arrives_over_tls_during_a_shutdown(cluster):
    sql = "SELECT repeat(max(value % 7)::text, 100000) FROM numbers"
    with (
        Proxy(cluster.port) as proxy,
        closing(
            psycopg.connect(cluster.get_conninfo(), port=proxy.port, sslmode="require", autocommit=True)
        ) as client,
    ):
        assert call_during_shutdown(cluster, lambda: client.execute(sql).fetchall(), proxy) == [
            ("6" * 100_000,)
        ]


def test_idle_session_is_closed_and_the_coordinator_exits(cluster):
    with closing(cluster.connect()) as connection:
        connection.execute("SELECT 1")
        cluster.coordinators[0].popen.terminate()
        assert wait_for_readable([connection], 60)
        assert count_rows_after_exit(cluster) == 0


def test_endless_cleanup_does_not_hold_a_shutdown(cluster):
    with closing(RawSession(cluster.port)) as session:
        assert not session.exchange_messages(build_message(b"Q", b"BEGIN\0"))
        begin_shutdown(cluster)
        request = build_message(b"Q", b"ROLLBACK\0")
        assert wait_until(lambda: session.exchange_messages(request), "the session is ended", 60) == ["57P01"]
    assert count_rows_after_exit(cluster) == 0


def test_session_that_has_only_prepared_a_statement_does_not_hold_a_shutdown(cluster):
    async def prepare_statement():
        connection = await asyncpg.connect(f"postgresql://analyst@127.0.0.1:{cluster.port}")
        await connection.prepare(INSERT_SQL)
        cluster.coordinators[0].popen.terminate()
        assert await asyncio.to_thread(count_rows_after_exit, cluster) == 0

    asyncio.run(prepare_statement())


def test_flushed_insert_can_commit_during_a_shutdown(cluster):
    execution = build_message(b"B", bytes(8)) + build_message(b"E", bytes(5))
    with closing(RawSession(cluster.port)) as session, closing(cluster.connect()) as idle_connection:
        session.socket.sendall(build_parse(INSERT_SQL.encode()) + execution + build_message(b"H"))
        assert any(tag == b"C" for tag, _ in session.read_replies())
        idle_connection.execute("SELECT 1")
        cluster.coordinators[0].popen.terminate()
        assert wait_for_readable([idle_connection], 60)
        assert not session.exchange_messages(SYNC)
    assert count_rows_after_exit(cluster) == 1


def insert_with_psycopg(coordinator):
    with closing(coordinator.connect()) as connection:
        connection.execute("INSERT INTO target VALUES (1)")


def insert_with_asyncpg_pool(coordinator):
    async def insert_row():
        pool = await asyncpg.create_pool(f"postgresql://analyst@127.0.0.1:{coordinator.port}", min_size=0)
        await pool.execute("INSERT INTO target VALUES ($1)", 1)
        pool.terminate()

    asyncio.run(insert_row())


def commit_with_flush(coordinator):
    """pg8000 sends a `Flush` between each `Execute` and its `Sync`."""
    with closing(RawSession(coordinator.port)) as session:
        assert not session.exchange_messages(build_message(b"Q", b"BEGIN; INSERT INTO target VALUES (1)\0"))
        execution = build_message(b"B", bytes(8)) + build_message(b"E", bytes(5))
        session.socket.sendall(build_parse(b"COMMIT") + execution + build_message(b"H") + SYNC)
        assert [tag for tag, _ in session.read_replies() if tag != b"N"] == [b"1", b"2", b"C", b"Z"]


def insert_with_flight_sql(coordinator):
    url = f"grpc://127.0.0.1:{coordinator.flight_port}"
    with flight_sql.connect(url, autocommit=True) as client, client.cursor() as cursor:
        cursor.executescript("INSERT INTO target VALUES (1)")


@pytest.mark.parametrize(
    "insert_row", [insert_with_psycopg, insert_with_asyncpg_pool, commit_with_flush, insert_with_flight_sql]
)
def test_commit_that_outlasts_the_shutdown_timeout_is_confirmed(minio, tmp_path, insert_row):
    with HoldingProxy(minio.port, b"add_files") as proxy, ThreadPoolExecutor() as executor:
        config = ClusterConfig(
            worker_count=1,
            store=minio.get_url(tmp_path.name),
            environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
            coordinator_arguments=["--shutdown-timeout=100ms"],
        )
        with Cluster(config, tmp_path, 2) as cluster, closing(RawSession(cluster.port)) as open_session:
            cluster.execute("CREATE TABLE target (id bigint)")
            assert not open_session.exchange_messages(build_message(b"Q", b"BEGIN\0"))
            future = executor.submit(insert_row, cluster.coordinators[0])
            assert proxy.has_request.wait(60)
            cluster.coordinators[0].popen.terminate()
            assert open_session.exchange_messages(b"") == ["57P01"]
            # Longer than a coordinator waits for its last messages and for the history.
            with suppress(subprocess.TimeoutExpired):
                cluster.coordinators[0].popen.wait(4)
            proxy.heal()
            future.result()
            assert count_rows_after_exit(cluster) == 1


@pytest.mark.parametrize(("last_sql", "last_tag"), [(b"BEGIN", b"C"), (b"SELECT 1 / 0", b"E")])
def test_confirmed_commit_does_not_extend_a_shutdown(tmp_path, last_sql, last_tag):
    """psycopg's pipeline mode sends these messages when it fetches a result."""
    execution = build_message(b"B", bytes(8)) + build_message(b"E", bytes(5))
    statements = [b"BEGIN", b"INSERT INTO target VALUES (1)", b"COMMIT", last_sql]
    config = ClusterConfig(worker_count=1, coordinator_arguments=["--shutdown-timeout=100ms"])
    with Cluster(config, tmp_path) as cluster, closing(RawSession(cluster.port)) as session:
        cluster.execute("CREATE TABLE target (id bigint)")
        session.socket.sendall(
            b"".join(build_parse(sql) + execution for sql in statements) + build_message(b"H")
        )
        for expected_tag in [b"C", b"C", b"C", last_tag]:
            assert any(tag == expected_tag for tag, _ in session.read_replies())
        popen = cluster.coordinators[0].popen
        popen.terminate()
        assert popen.wait(8) == 0
