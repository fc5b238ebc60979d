"""The history has the outcome that a query's client saw, whenever its coordinator is lost."""

from contextlib import closing

import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import Store, fetch_with_id, run_in_background
from harness.wire import RawSession, build_flight_descriptor, build_message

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
