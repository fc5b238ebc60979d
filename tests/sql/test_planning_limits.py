"""Statements that are costly to plan: they stop when asked, and other sessions do not wait for them."""

import os
import resource
import time
from contextlib import ExitStack, closing

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds, read_peak_rss_bytes, wait_for_readable, wait_until
from harness.session import raises_sqlstate, run_in_background
from harness.wire import SYNC, RawSession, build_flight_descriptor, build_message, build_parse


def repeat_term(template, count, separator=", "):
    return separator.join(template.replace("#", str(index)) for index in range(count))


WIDE_UNION = f"SELECT count(*) FROM ({repeat_term('SELECT * FROM wide', 450, ' UNION ALL ')}) t"
LONG_TEXT = "a" * 500_000
LONG_CALL = f"coalesce({repeat_term('c0 + #', 5000)})"
FULL_CUBE = f"CUBE ({repeat_term('c#', 12)})"
CTE_CHAIN = ", ".join(f"t{index + 1} AS (SELECT * FROM t{index})" for index in range(900))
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


EXPANDING_STATEMENTS = {
    "wildcard": f"SELECT * FROM {repeat_term('wide w#', 20)}",
    "ctes": f"WITH t0 AS (SELECT * FROM wide), {CTE_CHAIN} SELECT count(*) FROM t900",
    "windows": f"SELECT {repeat_term('sum(c#) OVER (ORDER BY c#)', 1400)} FROM wide",
    "cube": f"SELECT {repeat_term('sum(c#)', 1500)} FROM wide GROUP BY {FULL_CUBE}",
    "natural_joins": f"SELECT * FROM wide {repeat_term('NATURAL FULL JOIN wide w#', 200, ' ')}",
    "output_names": f"SELECT {LONG_CALL} x FROM wide ORDER BY {repeat_term('x + #', 2000)}",
}


@pytest.mark.parametrize("name", EXPANDING_STATEMENTS)
def test_timeout_stops_the_expansion_of_a_statement(cluster, connection, name):
    connection.execute("SET statement_timeout = 3000")
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(EXPANDING_STATEMENTS[name])
    # A fast machine reaches a limit before the timeout.
    assert raised.value.sqlstate in {"57014", "53200", "54001"}
    check_planning_stops(cluster)


def test_large_statements_within_the_limits_run(connection):
    sql = f"SELECT {LONG_CALL} FROM wide GROUP BY {repeat_term('1', 2000)} ORDER BY 1"
    assert connection.execute(sql).fetchall() == [(value,) for value in range(10)]
    assert connection.execute("SELECT *, * FROM wide WHERE c0 = 7").fetchall() == [(7,) * 3000]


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
        assert wait_for_readable([session.socket for session in sessions], 0) == []
    check_planning_stops(cluster)


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        pytest.param(
            f"SELECT 1 FROM {repeat_term('generate_series(1.0, 1000000) s#', 30)}", "53200", id="series"
        ),
        pytest.param(f"SELECT 1 FROM wide GROUP BY c99, CUBE ({repeat_term('c#', 20)})", "54001", id="cube"),
        pytest.param(f"SELECT {repeat_term('*', 1000)} FROM wide", "54001", id="wildcards"),
        pytest.param(
            f"SELECT {repeat_term('*', 1600)} FROM (SELECT 1 {LONG_TEXT * 2}) t", "53200", id="name"
        ),
        pytest.param(
            f"SELECT '{LONG_TEXT}' x ORDER BY coalesce({repeat_term('x', 2500)})", "54001", id="output_name"
        ),
        pytest.param(
            f"SELECT CASE '{LONG_TEXT}' {repeat_term('WHEN c0::text THEN 1', 2500, ' ')} END FROM wide",
            "54001",
            id="case",
        ),
        pytest.param(
            f"SELECT c0 FROM wide GROUP BY ({repeat_term('1', 40_000)}), {FULL_CUBE}", "53200", id="ordinals"
        ),
        pytest.param(
            f"SELECT coalesce({repeat_term('w19.c1499', 50_000)}) FROM {repeat_term('wide w#', 20)}",
            "54001",
            id="arguments",
        ),
        pytest.param(f"SELECT 1 FROM wide GROUP BY ROLLUP ({repeat_term('c#', 600)})", "54001", id="rollup"),
    ],
)
def test_short_text_that_expands_is_refused_within_the_budget(cluster, connection, sql, sqlstate):
    # A regression must abort the coordinator before it exhausts the machine's memory.
    resource.prlimit(cluster.coordinators[0].pid, resource.RLIMIT_DATA, (6 << 30, 6 << 30))
    with raises_sqlstate(sqlstate):
        connection.execute(sql)
    assert read_peak_rss_bytes(cluster.coordinators[0].pid) < 1 << 30
    assert connection.execute("SELECT sum(c1) FROM wide").fetchall() == [(45,)]


def test_long_integer_series_are_planned_within_the_budget(cluster, connection):
    resource.prlimit(cluster.coordinators[0].pid, resource.RLIMIT_DATA, (6 << 30, 6 << 30))
    connection.execute(f"EXPLAIN SELECT 1 FROM {repeat_term('generate_series(1, 1000000) s#', 30)}")
    assert read_peak_rss_bytes(cluster.coordinators[0].pid) < 1 << 30
