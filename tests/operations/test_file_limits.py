"""A coordinator under a low limit on open files."""

import socket
from contextlib import ExitStack, closing

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.wire import RawSession, build_message


@pytest.fixture
def cluster(data, tmp_path):
    with Cluster(ClusterConfig(data=data, worker_count=1), tmp_path) as cluster:
        yield cluster


def restart_with_file_limit(cluster, limit):
    [coordinator] = cluster.coordinators
    coordinator.stop()
    coordinator.command = ["prlimit", f"--nofile={limit}", *coordinator.command]
    coordinator.start()
    return coordinator


def test_soft_limit_is_raised(cluster):
    restart_with_file_limit(cluster, "128:").wait_for_port(cluster.port)
    with ExitStack() as stack:
        for _ in range(200):
            assert stack.enter_context(closing(RawSession(cluster.port))).login_sqlstates == []
        assert cluster.fetch_value("SELECT sum(id) FROM shipments") == 3


def test_hard_limit_refuses_sessions_and_keeps_descriptors_for_the_store(cluster):
    coordinator = restart_with_file_limit(cluster, "256")
    coordinator.wait_for_port(cluster.port)
    with ExitStack() as stack:
        sessions = [stack.enter_context(closing(RawSession(cluster.port))) for _ in range(130)]
        assert [session.login_sqlstates for session in sessions] == [[]] * 128 + [["53300"]] * 2
        for port in [coordinator.port, coordinator.http_port, coordinator.flight_port] * 150:
            stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        for session in sessions[:128]:
            session.socket.sendall(build_message(b"Q", b"SELECT * FROM numbers LIMIT 10000\0"))
        assert [session.exchange_messages(b"") for session in sessions[:128]] == [[]] * 128


def test_hard_limit_below_the_minimum_prevents_the_start(cluster):
    coordinator = restart_with_file_limit(cluster, "100")
    assert coordinator.popen.wait(30) == 1
    assert "the hard limit on open files (ulimit -Hn) is 100" in coordinator.read_log()
