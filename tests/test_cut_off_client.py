"""A client that is cut off during a delivery is disconnected, and one that only stops reading is not."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT, run_command, wait_until
from harness.programs import require_program
from harness.wire import RawSession, build_message

SQL = b"SELECT repeat(md5((a * b)::text), 8) FROM generate_series(1, 500) a, generate_series(1, 600) b"


def start_query(cluster):
    session = RawSession(cluster.port)
    session.socket.sendall(build_message(b"Q", SQL + b"\0"))
    replies = session.read_replies()
    next(tag for tag, _ in replies if tag == b"D")
    return session, replies


def run_case(state_directory):
    run_command("ip", "link", "set", "lo", "up")
    with Cluster(ClusterConfig(worker_count=1), state_directory) as cluster:
        _paused_session, paused_replies = start_query(cluster)
        session, _ = start_query(cluster)
        port = session.socket.getsockname()[1]
        chain = f"type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop;"
        run_command("nft", f"add table inet faults; add chain inet faults input {{ {chain} }}")
        sql = "SELECT count(*) FROM system.queries WHERE state = 'running'"
        wait_until(lambda: cluster.fetch_value(sql) < 2, "a delivery has ended", 90)
        assert (b"C", b"SELECT 300000\0") in paused_replies


def test_only_the_cut_off_client_is_disconnected(tmp_path):
    require_program("nft")
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        pytest.skip("a network namespace needs root")
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY_ROOT / "tools")}
    namespaces = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    subprocess.run([*namespaces, sys.executable, __file__, tmp_path], env=environment, check=True)


if __name__ == "__main__":
    run_case(Path(sys.argv[1]))
