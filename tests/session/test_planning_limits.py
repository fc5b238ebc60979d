"""Statements that are costly to plan: they stop when asked, and other sessions do not wait for them."""

import os
import select
import time
from contextlib import ExitStack, closing

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds, read_peak_rss_bytes, wait_until
from harness.session import raises_sqlstate, run_in_background
from harness.wire import SYNC, RawSession, build_flight_descriptor, build_message, build_parse


def repeat_term(template, count, separator=", "):
    return separator.join(template.replace("#", str(index)) for index in range(count))


WIDE_UNION = f"SELECT count(*) FROM ({repeat_term('SELECT * FROM wide', 450, ' UNION ALL ')}) t"
DESCRIBE_REQUEST = build_parse(WIDE_UNION.encode()) + build_message(b"D", b"S\0") + SYNC


@pytest.fixture
def cluster(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({f"c{index}": range(10) for index in range(1500)}), data / "wide.parquet")
    config = ClusterConfig(data=data, worker_count=1, cores=sorted(os.sched_getaffinity(0))[-2:])
    with Cluster(config, tmp_path) as cluster:
        yield cluster


def wait_until_planning(cluster):
    pid = cluster.coordinators[0].pid
    start_seconds = read_cpu_seconds(pid)
    wait_until(lambda: read_cpu_seconds(pid) > start_seconds + 0.5, "the coordinator is planning")


def check_planning_stops(cluster):
    pid = cluster.coordinators[0].pid
    start_seconds, previous_seconds = read_cpu_seconds(pid), -1
    while (cpu_seconds := read_cpu_seconds(pid)) > previous_seconds + 0.02:
        assert cpu_seconds - start_seconds < 2
        previous_seconds = cpu_seconds
        time.sleep(0.5)


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(WIDE_UNION, id="query"),
        pytest.param(f"EXPLAIN {WIDE_UNION}", id="explain"),
        pytest.param(f"CREATE VIEW v AS {WIDE_UNION}", id="view"),
        pytest.param(f"CREATE TABLE t AS {WIDE_UNION}", id="table"),
        pytest.param("SELECT 1" + " ISNULL" * 30_000, id="parser"),
    ],
)
def test_timeout_stops_planning(cluster, connection, sql):
    connection.execute("SET statement_timeout = 1000")
    with raises_sqlstate("57014"):
        connection.execute(sql)
    check_planning_stops(cluster)


def test_cancel_query_stops_planning(cluster, connection):
    with run_in_background(connection, WIDE_UNION) as (query_id, future):
        wait_until_planning(cluster)
        cluster.execute(f"CANCEL QUERY '{query_id}'")
        with raises_sqlstate("57014"):
            future.result()
    check_planning_stops(cluster)


def test_flight_timeout_stops_a_description(cluster):
    options = flight.FlightCallOptions(headers=[(b"plimsoll-set-statement_timeout", b"1000")], timeout=30)
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with flight.connect(url) as client, pytest.raises(pa.ArrowCancelled, match="57014"):
        client.get_schema(build_flight_descriptor(WIDE_UNION), options)
    check_planning_stops(cluster)


def test_descriptions_do_not_block_others_and_stop_on_disconnection(cluster):
    with ExitStack() as stack:
        sessions = [stack.enter_context(closing(RawSession(cluster.port))) for _ in range(9)]
        other_session = sessions.pop()
        for session in sessions:
            session.socket.sendall(DESCRIBE_REQUEST)
        wait_until_planning(cluster)
        for sql in [b"SELECT 1\0", b"SELECT sum(c1) FROM wide\0"]:
            assert other_session.exchange_messages(build_message(b"Q", sql)) == []
        assert select.select([session.socket for session in sessions], [], [], 0)[0] == []
    check_planning_stops(cluster)


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        pytest.param(
            f"SELECT 1 FROM {repeat_term('generate_series(1, 1000000) s#', 30)}", "53200", id="series"
        ),
        pytest.param(f"SELECT 1 FROM wide GROUP BY c99, CUBE ({repeat_term('c#', 20)})", "54001", id="cube"),
    ],
)
def test_short_text_that_expands_is_refused_within_the_budget(cluster, connection, sql, sqlstate):
    with raises_sqlstate(sqlstate):
        connection.execute(sql)
    assert read_peak_rss_bytes(cluster.coordinators[0].pid) < 1 << 30
    assert connection.execute("SELECT sum(c1) FROM wide").fetchall() == [(45,)]
