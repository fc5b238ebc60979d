"""A client that is cut off during a delivery is disconnected, and one that only stops reading is not."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT, run_command, wait_until
from harness.programs import require_program
from harness.proxy import Proxy
from harness.wire import RawSession, build_flight_descriptor, build_message

SQL = b"SELECT repeat(md5((a * b)::text), 8) FROM generate_series(1, 500) a, generate_series(1, 600) b"


def start_query(cluster):
    session = RawSession(cluster.port)
    session.socket.sendall(build_message(b"Q", SQL + b"\0"))
    replies = session.read_replies()
    next(tag for tag, _ in replies if tag == b"D")
    return session, replies


def start_flight_delivery(port):
    client = flight.connect(f"grpc://127.0.0.1:{port}")
    return client.do_get(client.get_flight_info(build_flight_descriptor(SQL.decode())).endpoints[0].ticket)


def cut_port(port):
    chain = f"type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop;"
    run_command("nft", f"add table inet faults; add chain inet faults input {{ {chain} }}")


def run_flight_case(state_directory):
    with (
        Cluster(ClusterConfig(worker_count=1), state_directory, 2) as cluster,
        Proxy(cluster.coordinators[0].flight_port) as proxy,
    ):
        slow_reader = start_flight_delivery(proxy.port)
        proxy.cut(to_target=False)
        start_time = time.monotonic()
        coordinator = cluster.coordinators[1]
        _reader = start_flight_delivery(coordinator.flight_port)
        cut_port(coordinator.flight_port)
        sql = "SELECT count(*) FROM system.queries WHERE state = 'running'"
        assert coordinator.fetch_value(sql) == 1
        wait_until(lambda: coordinator.fetch_value(sql) == 0, "the delivery has ended", 90)
        # An HTTP/2 keepalive would have timed out after 35 s.
        time.sleep(max(0, start_time + 40 - time.monotonic()))
        proxy.heal()
        assert slow_reader.read_all().num_rows == 300_000


def run_postgres_case(state_directory):
    with Cluster(ClusterConfig(worker_count=1), state_directory) as cluster:
        _paused_session, paused_replies = start_query(cluster)
        session, _ = start_query(cluster)
        cut_port(session.socket.getsockname()[1])
        sql = "SELECT count(*) FROM system.queries WHERE state = 'running'"
        wait_until(lambda: cluster.fetch_value(sql) < 2, "a delivery has ended", 90)
        assert (b"C", b"SELECT 300000\0") in paused_replies


@pytest.mark.parametrize("protocol", ["postgres", "flight"])
def test_only_the_cut_off_client_is_disconnected(tmp_path, protocol):
    require_program("nft")
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        pytest.skip("a network namespace needs root")
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY_ROOT / "tools")}
    namespaces = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    subprocess.run([*namespaces, sys.executable, __file__, protocol, tmp_path], env=environment, check=True)


if __name__ == "__main__":
    run_command("ip", "link", "set", "lo", "up")
    {"postgres": run_postgres_case, "flight": run_flight_case}[sys.argv[1]](Path(sys.argv[2]))
