"""The history has the outcome that a query's client saw, whenever its coordinator is lost."""

import struct
from contextlib import closing

import psycopg
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.proxy import HoldingProxy
from harness.session import Store, fetch_with_id, run_in_background
from harness.wire import SYNC, RawSession, build_flight_descriptor, build_message

LARGE_QUERY = "SELECT repeat(md5(value::text), 8) FROM numbers"
OUTCOME_SQL = f"SELECT state, sqlstate FROM system.queries WHERE sql LIKE '%{LARGE_QUERY}'"
LOST_OUTCOME = [("failed", "08006")]


@pytest.fixture
def store(tmp_path):
    return Store.create(tmp_path / "store", None)


@pytest.fixture
def cluster(data, tmp_path):
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, tmp_path) as cluster:
        yield cluster


def wait_for_history(store, query_id):
    def has_record():
        keys = [key for key in store.list_keys("history") if "#" not in key]
        return any(query_id.encode() in store.read_object(key) for key in keys)

    wait_until(has_record, "the history is saved")


def flush_history(cluster, store):
    with cluster.connect() as connection:
        wait_for_history(store, fetch_with_id(connection, "SELECT count(*) FROM shipments")[0])


def fetch_outcome_after_kill(cluster):
    cluster.coordinators[0].kill()
    survivor = cluster.add_coordinator()
    return wait_until(lambda: survivor.fetch_rows(OUTCOME_SQL), "the query is recorded")


def start_flight_delivery(cluster, store):
    client = flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}")
    info = client.get_flight_info(build_flight_descriptor(LARGE_QUERY))
    wait_for_history(store, info.app_metadata.decode())
    return client.do_get(info.endpoints[0].ticket)


def test_interrupted_rows_are_recorded_as_failed(cluster, store):
    with closing(RawSession(cluster.port)) as session:
        session.socket.sendall(build_message(b"Q", LARGE_QUERY.encode() + b"\0"))
        assert any(tag == b"D" for tag, _ in session.read_replies())
        wait_until(lambda: store.is_claimed(LARGE_QUERY), "the query is listed as live")
        flush_history(cluster, store)
        assert fetch_outcome_after_kill(cluster) == LOST_OUTCOME


@pytest.mark.parametrize(("is_complete", "expected"), [(False, LOST_OUTCOME), (True, [("finished", None)])])
def test_flight_sql_delivery_decides_the_saved_outcome(cluster, store, is_complete, expected):
    reader = start_flight_delivery(cluster, store)
    reader.read_all() if is_complete else reader.read_chunk()
    assert fetch_outcome_after_kill(cluster) == expected


def test_partly_fetched_cursor_is_recorded_as_failed(cluster, store):
    with closing(cluster.connect()) as connection:
        connection.execute(f"DECLARE digests CURSOR WITH HOLD FOR {LARGE_QUERY}")
        connection.execute("FETCH 10 FROM digests")
        wait_until(lambda: store.is_claimed(LARGE_QUERY), "the query is listed as live")
        flush_history(cluster, store)
        assert fetch_outcome_after_kill(cluster) == LOST_OUTCOME


@pytest.mark.parametrize("ending", ["MOVE ALL IN digests", "CLOSE digests", "CLOSE ALL", "COMMIT"])
def test_ended_cursor_is_recorded_as_finished(cluster, store, ending):
    with closing(cluster.connect()) as connection:
        connection.execute("BEGIN")
        connection.execute(f"DECLARE digests CURSOR FOR {LARGE_QUERY}")
        wait_until(lambda: store.is_claimed(LARGE_QUERY), "the query is listed as live")
        connection.execute(ending)
        assert fetch_outcome_after_kill(cluster) == [("finished", None)]


def build_execution(sql, row_limit):
    parse, bind = build_message(b"P", b"\0" + sql.encode() + bytes(3)), build_message(b"B", bytes(8))
    return parse + bind + build_message(b"E", b"\0" + struct.pack("!i", row_limit))


@pytest.mark.parametrize(
    "replacement",
    [build_execution("COMMIT", 0) + SYNC, build_message(b"Q", b"COMMIT\0"), build_message(b"Q", b"\0")],
    ids=["bind", "query", "empty_query"],
)
def test_replaced_unnamed_portal_is_recorded_as_finished(cluster, store, replacement):
    with closing(RawSession(cluster.port)) as session:
        session.socket.sendall(build_execution(LARGE_QUERY, 5) + build_message(b"H", b""))
        assert any(tag == b"s" for tag, _ in session.read_replies())
        wait_until(lambda: store.is_claimed(LARGE_QUERY), "the query is listed as live")
        assert session.exchange_messages(replacement) == []
        assert fetch_outcome_after_kill(cluster) == [("finished", None)]


def test_syntax_error_is_recorded_unless_it_may_contain_a_password(cluster, store):
    for sql in [
        "CREATE USER bob PASWORD 'secret'",
        "CREAT USR bob PASSWORD 'secret",
        "alter role bob 'secret'",
        "SELEC user_name",
    ]:
        with pytest.raises(psycopg.Error):
            cluster.execute(sql)
    flush_history(cluster, store)
    cluster.coordinators[0].kill()
    failures = cluster.add_coordinator().fetch_rows(
        "SELECT sql, sqlstate FROM system.queries WHERE state = 'failed'"
    )
    assert failures == [("SELEC user_name", "42601")]


def test_long_error_is_truncated(cluster):
    with pytest.raises(psycopg.errors.UndefinedColumn):
        cluster.execute(f"SELECT {'x' * 500_000}")
    assert cluster.fetch_value("SELECT length(error) FROM system.queries") == 8192


def test_lost_delivery_replaces_a_restored_record(cluster, store):
    client = flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}")
    info = client.get_flight_info(build_flight_descriptor(LARGE_QUERY))
    query_id = info.app_metadata.decode()
    wait_for_history(store, query_id)
    wait_until(lambda: not store.is_claimed(LARGE_QUERY), "the query is not listed")
    survivor = cluster.add_coordinator()
    assert survivor.fetch_rows(OUTCOME_SQL) == [("finished", None)]
    reader = client.do_get(info.endpoints[0].ticket)
    reader.read_chunk()
    cluster.coordinators[0].kill()
    wait_until(lambda: survivor.fetch_rows(OUTCOME_SQL) == LOST_OUTCOME, "its record is replaced")


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "completed"])
def test_delivery_decides_the_restored_record_on_every_coordinator(cluster, store, is_lost):
    client = flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}")
    info = client.get_flight_info(build_flight_descriptor(LARGE_QUERY))
    wait_for_history(store, info.app_metadata.decode())
    wait_until(lambda: not store.is_claimed(LARGE_QUERY), "the query is not listed")
    # Its timeout is longer, so the other survivor's collector finds the loss.
    third = cluster.add_coordinator(coordinator_arguments=["--orphan-timeout=10s"])
    finder, finished_outcome = cluster.add_coordinator(), [("finished", None)]
    assert third.fetch_rows(OUTCOME_SQL) == finished_outcome
    reader = client.do_get(info.endpoints[0].ticket)
    reader.read_chunk()
    if is_lost:
        cluster.coordinators[0].kill()
        wait_until(lambda: finder.fetch_rows(OUTCOME_SQL) == LOST_OUTCOME, "the loss is found")
    wait_until(lambda: third.fetch_rows(OUTCOME_SQL) != finished_outcome, "the record is withdrawn", 30)
    if not is_lost:
        reader.read_all()
        wait_until(lambda: third.fetch_rows(OUTCOME_SQL) == finished_outcome, "the final record is read")


def test_confirmed_query_is_recorded_as_finished(cluster, store):
    with closing(cluster.connect()) as connection:
        cluster.workers[0].pause()
        with run_in_background(connection, LARGE_QUERY) as (query_id, future):
            wait_until(lambda: store.is_claimed(query_id), "the query is listed as live")
            cluster.workers[0].resume()
            future.result()
        assert fetch_outcome_after_kill(cluster) == [("finished", None)]


def test_delivery_that_outlasts_a_pause_is_recorded_as_finished(cluster, store):
    reader = start_flight_delivery(cluster, store)
    paused, other = cluster.coordinators[0], cluster.add_coordinator()
    paused.pause()
    wait_until(lambda: other.fetch_rows(OUTCOME_SQL) == LOST_OUTCOME, "the query is reported as lost")
    paused.resume()
    assert reader.read_all().num_rows == 300_000
    wait_until(lambda: other.fetch_rows(OUTCOME_SQL) == [("finished", None)], "its record is replaced")


def test_delivery_that_a_shutdown_has_recorded_as_failed_is_not_confirmed(data, minio, tmp_path):
    with HoldingProxy(minio.port, b"outlasted --shutdown-timeout") as proxy:
        config = ClusterConfig(
            data=data,
            worker_count=1,
            store=minio.get_url(tmp_path.name),
            environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
            coordinator_arguments=["--shutdown-timeout=500ms"],
        )
        with Cluster(config, tmp_path) as cluster:
            client = flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}")
            info = client.get_flight_info(build_flight_descriptor(LARGE_QUERY))
            reader = client.do_get(info.endpoints[0].ticket)
            cluster.coordinators[0].popen.terminate()
            assert proxy.has_request.wait(30)
            with pytest.raises(flight.FlightError):
                reader.read_all()


def test_long_delivery_stays_in_the_history(cluster, connection):
    with closing(RawSession(cluster.port)) as session:
        session.socket.sendall(build_message(b"Q", f"COPY ({LARGE_QUERY}) TO STDOUT\0".encode()))
        assert any(tag == b"d" for tag, _ in session.read_replies())
        for _ in range(1050):
            with pytest.raises(psycopg.errors.SyntaxError):
                connection.execute("SELEC")
        assert session.exchange_messages(b"") == []
    assert cluster.fetch_rows("SELECT state FROM system.queries WHERE starts_with(sql, 'COPY')") == [
        ("finished",)
    ]
    assert cluster.fetch_value("SELECT count(*) FROM system.queries") == 1000
