"""What a worker checks for a container's runtime."""

import socket
import subprocess
from contextlib import closing
from http.client import HTTPConnection

import pytest

from harness.cgroup import MemoryCgroup
from harness.cluster import Cluster, ClusterConfig
from harness.process import find_free_port, get_binary_path, wait_until


def test_health_checks_follow_the_connection_to_a_coordinator(tmp_path):
    def fetch_path(path):
        with closing(HTTPConnection("127.0.0.1", port, timeout=10)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()

    with Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster:
        port = find_free_port()
        cluster.wait_for_workers([cluster.add_worker(environment={"PLIMSOLL_HEALTH_PORT": str(port)})])
        # A client that sends nothing does not block the others.
        with socket.create_connection(("127.0.0.1", port)):
            assert fetch_path("/readyz?verbose") == (200, "ready\n")
        assert fetch_path("/metrics")[0] == 404
        cluster.coordinators[0].kill()
        wait_until(
            lambda: fetch_path("/readyz") == (503, "not connected to a coordinator\n"), "it is unready"
        )
        assert fetch_path("/healthz") == (200, "ok\n")


def test_cap_above_the_limit_of_the_cgroup_is_refused(tmp_path):
    try:
        cgroup = MemoryCgroup(200_000_000)
    except OSError:
        pytest.skip("needs a memory cgroup")
    options = [f"--coordinator=127.0.0.1:{find_free_port()}", f"--spill-dir={tmp_path}", "--threads=1"]
    command = cgroup.wrap_command([str(get_binary_path("plimsoll-worker")), "--memory-cap=200MiB", *options])
    try:
        process = subprocess.run(command, capture_output=True, text=True, timeout=20)
    finally:
        cgroup.remove()
    assert process.returncode == 1
    assert "209715200 bytes exceeds the limit of 199999488 bytes" in process.stderr
