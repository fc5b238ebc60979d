"""Every way of stopping a statement reports it, and releases what the statement held."""

import asyncio
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from urllib.request import urlopen

import asyncpg
import psycopg
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_for_readable, wait_until
from harness.session import ENDLESS_QUERY, raises_sqlstate, run_in_background, watch_query_ids
from harness.wire import SYNC, RawSession, build_flight_descriptor, build_message, build_parse

LARGE_QUERY = "SELECT value, repeat(md5(value::text), 8) FROM numbers"
"""Its rows exceed the buffers of a connection, so the delivery waits for the client."""


def wait_for_state(cluster, condition, state):
    sql = f"SELECT 1 FROM system.queries WHERE {condition} AND state = '{state}' AND attempt_count > 0"
    wait_until(lambda: cluster.fetch_rows(sql), f"the query is {state}", 30)


@pytest.mark.parametrize(
    "sql",
    [
        None,
        "CANCEL QUERY '{query_id}'",
        "SELECT pg_cancel_backend({pid})",
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='{pid}'",
    ],
)
def test_cancel(cluster, connection, sql):
    [(pid,)] = connection.execute("SELECT pg_backend_pid()")
    with run_in_background(connection, ENDLESS_QUERY) as (query_id, future):
        wait_for_state(cluster, f"query_id = '{query_id}'", "running")
        cluster.execute(sql.format(query_id=query_id, pid=pid)) if sql else connection.cancel_safe()
        with raises_sqlstate("57014", "user request"):
            future.result(30)
    wait_for_state(cluster, f"query_id = '{query_id}'", "cancelled")
    cluster.wait_until_released()
    with raises_sqlstate("42704"):
        connection.execute(f"SELECT * FROM query_result('{query_id}')")
    assert connection.execute("SELECT count(*) FROM shipments").fetchall() == [(2,)]


def test_disconnection_is_noticed_behind_a_large_pipeline(cluster):
    condition = "sql LIKE '%AS pipelined'"
    with closing(RawSession(cluster.port)) as session:
        session.socket.sendall(
            build_message(b"Q", f"SELECT * FROM ({ENDLESS_QUERY}) AS pipelined\0".encode())
        )
        wait_for_state(cluster, condition, "running")
        session.socket.sendall(build_message(b"Q", b"SELECT 1 --" + b"x" * 100_000 + b"\0") * 45)
    wait_for_state(cluster, condition, "cancelled")


def test_disconnection_discards_the_buffered_requests(cluster):
    cluster.execute("CREATE VIEW superseded AS SELECT 1")
    statements = [f"CREATE TABLE successor AS {ENDLESS_QUERY}", "DROP VIEW superseded"]
    with closing(RawSession(cluster.port)) as session:
        session.socket.sendall(b"".join(build_message(b"Q", f"{sql}\0".encode()) for sql in statements))
        wait_for_state(cluster, "sql LIKE 'CREATE TABLE successor%'", "running")
        session.socket.shutdown(socket.SHUT_WR)
        session.stream.read()
    assert cluster.fetch_rows("SELECT state FROM system.queries WHERE sql = 'DROP VIEW superseded'") == []
    cluster.execute("DROP VIEW superseded")


def test_statement_timeout(cluster, connection):
    connection.execute("SET statement_timeout = '300ms'")
    with raises_sqlstate("57014", "statement timeout"):
        connection.execute(ENDLESS_QUERY)
    cluster.wait_until_released()


def test_disconnection(cluster):
    with cluster.connect("leaver") as connection:
        connection.pgconn.send_query(ENDLESS_QUERY.encode())
        wait_for_state(cluster, "user_name = 'leaver'", "running")
        connection.pgconn.finish()
    wait_for_state(cluster, "user_name = 'leaver'", "cancelled")
    cluster.wait_until_released()


def test_cancel_during_delivery_is_an_error(connection):
    sql = "SELECT a.value, repeat('x', 100) FROM numbers a, shipments"
    rows = connection.cursor().stream(sql)
    next(rows)
    connection.cancel_safe()
    with raises_sqlstate("57014"):
        sum(1 for _ in rows)


@pytest.mark.parametrize(
    ("method", "state"), [("timeout", "cancelled"), ("cancel", "cancelled"), ("disconnection", "failed")]
)
def test_stopped_delivery_is_the_outcome_of_its_query(cluster, method, state):
    sql = f"{LARGE_QUERY} AS stopped_by_{method}"
    with closing(RawSession(cluster.port)) as session:
        if method == "timeout":
            session.exchange_messages(build_message(b"Q", b"SET statement_timeout = '5s'\0"))
        session.socket.sendall(build_message(b"Q", sql.encode() + b"\0"))
        assert any(tag == b"D" for tag, _ in session.read_replies())
        if method == "cancel":
            [(query_id,)] = cluster.fetch_rows(
                f"SELECT query_id FROM system.queries WHERE sql = '{sql}' AND state = 'running'"
            )
            cluster.execute(f"CANCEL QUERY '{query_id}'")
        if method != "disconnection":
            wait_for_state(cluster, f"sql = '{sql}'", state)
            assert session.exchange_messages(b"") == ["57014"]
    wait_for_state(cluster, f"sql = '{sql}' AND sqlstate IS NOT NULL", state)


@pytest.mark.parametrize("method", ["timeout", "cancel", "abandonment"])
def test_flight_sql_delivery_is_stopped(cluster, method):
    client = flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}")
    info = client.get_flight_info(build_flight_descriptor(LARGE_QUERY))
    query_id, headers = info.app_metadata.decode(), [(b"plimsoll-set-statement_timeout", b"3s")]
    options = flight.FlightCallOptions(headers=headers if method == "timeout" else [])
    reader = client.do_get(info.endpoints[0].ticket, options)
    if method == "cancel":
        cluster.execute(f"CANCEL QUERY '{query_id}'")
    elif method == "abandonment":
        reader.cancel()
    wait_for_state(cluster, f"query_id = '{query_id}'", "cancelled")
    with pytest.raises(flight.FlightCancelledError, match="57014" if method != "abandonment" else None):
        list(reader)
    assert client.do_get(info.endpoints[0].ticket).read_all().num_rows == 300_000


def test_delivery_that_outlasts_the_listed_history_is_cancelled(cluster, connection):
    client = flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}")
    info = client.get_flight_info(build_flight_descriptor(LARGE_QUERY))
    reader = client.do_get(info.endpoints[0].ticket)
    for _ in range(1001):
        with raises_sqlstate("42P01"):
            connection.execute("TABLE missing")
    connection.execute(f"CANCEL QUERY '{info.app_metadata.decode()}'")
    with pytest.raises(flight.FlightCancelledError, match="57014"):
        list(reader)


def test_export_that_is_cancelled_during_its_fsync_leaves_no_file(data, tmp_path):
    directory = tmp_path / "store/exports"

    def count_staged_bytes():
        with suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in directory.glob(".plimsoll-*"))
        return 0

    with Cluster(ClusterConfig(data=data), tmp_path) as cluster, cluster.connect() as connection:
        for index in range(5):
            sql = f"COPY (SELECT repeat(md5(value::text), 4) FROM numbers) TO '{index}.csv' (HEADER false)"
            with run_in_background(connection, sql) as (_, future):
                while not future.done() and count_staged_bytes() < 129 * 300_000:
                    time.sleep(0.0005)
                time.sleep(0.002)
                connection.cancel_safe()
                future.exception(60)
            wait_until(lambda: not list(directory.glob(".plimsoll-*")), "the staging file is deleted", 30)


def test_cancellation_between_statements_stops_their_request(cluster, connection):
    """The descriptions exceed the connection's buffers, so the session blocks outside any statement."""
    with closing(RawSession(cluster.port)) as session:
        session.socket.sendall(build_message(b"Q", b"SELECT pg_backend_pid()\0"))
        [pid] = [int(body[6:]) for tag, body in session.read_replies() if tag == b"D"]
        sql = b'DECLARE wide CURSOR WITH HOLD FOR SELECT 1 AS "%b"\0' % (b"x" * 100_000)
        assert not session.exchange_messages(build_message(b"Q", sql))
        request = build_message(b"D", b"Pwide\0") * 300 + build_parse(b"CREATE VIEW late AS SELECT 1")
        session.socket.sendall(request + build_message(b"B", bytes(8)) + build_message(b"E", bytes(5)) + SYNC)
        assert wait_for_readable([session.socket], 30)
        connection.execute(f"SELECT pg_cancel_backend({pid})")
        assert session.exchange_messages(b"") == ["57014"]


def test_commit_that_waits_for_its_turn_obeys_the_timeout(cluster, connection):
    ticket = cluster.state_directory / f"store/commit_queue/{0:020}-{0:016x}"
    ticket.parent.mkdir(exist_ok=True)
    ticket.touch()
    connection.execute("BEGIN; CREATE VIEW uncommitted AS SELECT 1; SET LOCAL statement_timeout = '1s'")
    with raises_sqlstate("57014", "timeout"):
        connection.execute("COMMIT")
    ticket.unlink()
    with raises_sqlstate("42P01"):
        connection.execute("TABLE uncommitted")


def test_cancelled_cursor_fails_its_next_fetch(cluster, connection):
    query_ids = watch_query_ids(connection)
    connection.execute("DECLARE held CURSOR WITH HOLD FOR TABLE numbers; FETCH held")
    query_id = query_ids.get_nowait()
    cluster.execute(f"CANCEL QUERY '{query_id}'")
    with raises_sqlstate("57014"):
        connection.execute("FETCH held")
    wait_for_state(cluster, f"query_id = '{query_id}'", "cancelled")


def test_catalog_queries_need_no_worker(data, tmp_path):
    with Cluster(ClusterConfig(data=data, worker_count=0), tmp_path) as cluster:
        assert cluster.fetch_rows("SELECT count(*), max(pid) FROM system.workers") == [(0, None)]
        sql = "SELECT table_name, count(*) FROM information_schema.columns GROUP BY 1 ORDER BY 1"
        assert cluster.fetch_rows(sql) == [("numbers", 1), ("shipments", 7)]


def test_shutdown_interrupts_a_statement_after_the_timeout(data, tmp_path):
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--shutdown-timeout=500ms"])
    with Cluster(config, tmp_path) as cluster, cluster.connect() as idle, cluster.connect() as busy:
        with run_in_background(busy, ENDLESS_QUERY) as (_, future):
            assert cluster.coordinators[0].stop() == 0
            with raises_sqlstate("57P01"):
                future.result(30)
        with pytest.raises(psycopg.OperationalError):
            idle.execute("SELECT 1")


def test_delivery_that_a_shutdown_interrupts_is_recorded_as_failed(data, tmp_path):
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--shutdown-timeout=500ms"])
    with Cluster(config, tmp_path) as cluster, closing(RawSession(cluster.port)) as session:
        session.socket.sendall(build_message(b"Q", LARGE_QUERY.encode() + b"\0"))
        assert any(tag == b"D" for tag, _ in session.read_replies())
        assert cluster.coordinators[0].stop() == 0
        cluster.coordinators[0].start()
        cluster.wait_until_whole()
        sql = f"SELECT state, sqlstate FROM system.queries WHERE sql = '{LARGE_QUERY}'"
        assert cluster.fetch_rows(sql) == [("failed", "57P01")]


def test_shutdown_lets_clients_complete_their_accepted_queries(data, tmp_path):
    with Cluster(ClusterConfig(data=data, worker_count=1), tmp_path, coordinator_count=2) as cluster:
        (stopping, remaining), [worker] = cluster.coordinators, cluster.workers
        client = flight.connect(f"grpc://127.0.0.1:{stopping.flight_port}")
        descriptor = build_flight_descriptor("SELECT sum(id) AS total FROM shipments")

        def fetch_through_flight():
            return (
                client.do_get(client.get_flight_info(descriptor).endpoints[0].ticket).read_all().to_pylist()
            )

        with stopping.connect() as idle, stopping.connect() as writer, ThreadPoolExecutor() as executor:
            writer.execute("BEGIN; CREATE TABLE kept AS SELECT 1 AS one")
            worker.pause()
            future = executor.submit(fetch_through_flight)
            wait_until(lambda: idle.execute("TABLE system.queries").rowcount == 2, "the query is accepted")
            stopping.popen.terminate()
            assert wait_for_readable([idle], 30)
            worker.resume()
            assert future.result(30) == [{"total": 3}]
            with pytest.raises(flight.FlightUnavailableError):
                fetch_through_flight()
            writer.execute("COMMIT")
        assert stopping.popen.wait(30) == 0
        assert remaining.fetch_rows("TABLE kept") == [(1,)]


def test_cancelling_an_idle_session_fails_no_later_statement(cluster):
    async def run_after_cancellation():
        connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="analyst")
        # This ends with `Flush` instead of `Sync`.
        statement = await connection.prepare("SELECT 1")
        assert cluster.fetch_value(f"SELECT pg_cancel_backend({connection.get_server_pid()})")
        assert await statement.fetchval() == 1
        statement = await connection.prepare(ENDLESS_QUERY)
        with pytest.raises(TimeoutError):
            await statement.fetchval(timeout=0.5)
        assert await connection.fetchval("SELECT 2") == 2
        await connection.close()

    asyncio.run(run_after_cancellation())


def test_stalled_delivery_ends_at_its_statement_timeout(cluster):
    def has_ended():
        url = f"http://127.0.0.1:{cluster.coordinators[0].http_port}/api/queries/{query_id}"
        first, second = (json.load(urlopen(url)) for _ in range(2))
        return first["state"] == "cancelled" and first == second and first

    with closing(RawSession(cluster.port)) as session:
        # On a loaded machine, a short timeout ends the query before its delivery.
        for seconds in (2, 8, 32):
            sql = f"SET statement_timeout = '{seconds}s'; {LARGE_QUERY} AS stalled_{seconds}"
            session.socket.sendall(build_message(b"Q", sql.encode() + b"\0"))
            if any(tag == b"D" for tag, _ in session.read_replies()):
                break
        query_id = cluster.fetch_value(
            f"SELECT query_id FROM system.queries WHERE sql LIKE '%stalled_{seconds}'"
        )
        assert wait_until(has_ended, "the query has ended", 60)["total_ms"] <= (seconds + 5) * 1000
        with raises_sqlstate("42704", "already ended"):
            cluster.execute(f"CANCEL QUERY '{query_id}'")
        assert session.exchange_messages(b"") == ["57014"]
        assert session.exchange_messages(build_message(b"Q", b"SELECT 1\0")) == []


@pytest.mark.parametrize("cancelling_index", [0, 1, 2])
def test_delivery_from_another_coordinator_is_cancellable(data, tmp_path, cancelling_index):
    def is_cancelled():
        with suppress(psycopg.errors.UndefinedObject):
            cluster.coordinators[cancelling_index].execute(f"CANCEL QUERY '{query_id}'")
            return True

    with Cluster(ClusterConfig(data=data, worker_count=1), tmp_path, 3) as cluster:
        first, second, _ = (
            flight.connect(f"grpc://127.0.0.1:{node.flight_port}") for node in cluster.coordinators
        )
        info = first.get_flight_info(build_flight_descriptor(LARGE_QUERY))
        query_id, reader = info.app_metadata.decode(), second.do_get(info.endpoints[0].ticket)
        wait_until(is_cancelled, "the cancellation is accepted", 30)
        wait_until(lambda: not is_cancelled(), "the read has ended", 30)
        with pytest.raises(flight.FlightCancelledError):
            list(reader)
        assert second.do_get(info.endpoints[0].ticket).read_all().num_rows == 300_000
