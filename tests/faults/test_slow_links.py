"""Only a worker whose own incoming link is slow is excluded for a slow link.

Each test runs this file as a script in a new network namespace. The rate limit applies to the workers of a
second one. Joins before the fault give every worker a measured link speed.
"""

import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import duckdb
import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT, run_command, wait_until
from harness.session import run_in_background

ROW_COUNT, HOST_ADDRESS, SLOW_ADDRESS = 1_600_000, "198.18.0.1", "198.18.0.2"
JOIN_SQL = "SELECT max(a.note), max(b.note) FROM parcels a JOIN parcels b ON a.id = b.id + 1"
GATHER_SQL = "SELECT count(previous_note) FROM (SELECT lag(note) OVER () AS previous_note FROM parcels) t"


def list_excluded_hosts(cluster: Cluster) -> list[str]:
    lines = cluster.coordinators[0].read_log().splitlines()
    return [
        line.split("address=")[1].split(":")[0]
        for line in lines
        if "leaving out a slow worker" in line and "network link" in line
    ]


def wait_for_exclusion(cluster: Cluster, connection: psycopg.Connection) -> None:
    """Keep a join running until the slow worker is excluded for its link's speed.

    The rate limit also drops packets, so one connection's retransmissions can outlast the peer timeout. The
    join then finishes without that worker, and only a later one measures its link.
    """
    with ExitStack() as joins:
        futures = []

        def is_excluded() -> bool:
            if all(future.done() and future.result() for future in futures):
                futures.append(joins.enter_context(run_in_background(connection, JOIN_SQL))[1])
            return SLOW_ADDRESS in list_excluded_hosts(cluster)

        wait_until(is_excluded, "an exclusion")


def run_case(directory: Path, namespace_pid: int, direction: str) -> None:
    """Limit the `direction`, outgoing or incoming, of the link to the namespace of `namespace_pid`."""
    healthy_count, slow_count = (10, 2) if direction == "outgoing" else (5, 1)
    wait_until(
        lambda: os.readlink(f"/proc/{namespace_pid}/ns/net") != os.readlink("/proc/self/ns/net"),
        "the namespace exists",
    )
    enter_namespace = ["nsenter", f"--target={namespace_pid}", "--net"]
    commands = f"link set lo up\nlink add host0 type veth peer name eth0 netns {namespace_pid}\n"
    run_command(
        "ip", "-batch", "-", stdin=f"{commands}addr add {HOST_ADDRESS}/24 dev host0\nlink set host0 up\n"
    )
    run_command(
        *enter_namespace,
        "ip",
        "-batch",
        "-",
        stdin=f"addr add {SLOW_ADDRESS}/24 dev eth0\nlink set lo up\nlink set eth0 up\n",
    )
    (directory / "data").mkdir()
    duckdb.execute(
        f"COPY (SELECT i AS id, repeat(md5(i::text), 6) AS note FROM range({ROW_COUNT}) r(i)) "
        f"TO '{directory}/data/parcels.parquet' (ROW_GROUP_SIZE 20000)"
    )
    (directory / "secret").write_text("0123456789abcdef" * 4)
    arguments = [f"--cluster-secret-file={directory}/secret", "--allow-plaintext"]
    config = ClusterConfig(
        data=directory / "data",
        worker_count=0,
        thread_count=1,
        admin_password="password123",
        coordinator_arguments=[*arguments, "--result-retention=10s", "--listen=0.0.0.0"],
        worker_arguments=arguments,
    )
    with Cluster(config, directory) as cluster:
        for _ in range(healthy_count):
            cluster.add_worker(f"--listen={HOST_ADDRESS}")
        for _ in range(slow_count):
            worker = cluster.add_worker(f"--listen={SLOW_ADDRESS}")
            worker.kill()
            worker.command = enter_namespace + [
                argument.replace("127.0.0.1", HOST_ADDRESS) for argument in worker.command
            ]
            worker.start()
        cluster.wait_for_workers(cluster.workers)
        with cluster.connect() as connection:
            for _ in range(4):
                connection.execute(JOIN_SQL)
            excluded_count = len(list_excluded_hosts(cluster))
            rate_limit = ["root", "tbf", "rate", "10mbit", "burst", "16kb", "latency", "100ms"]
            if direction == "outgoing":
                run_command(*enter_namespace, "tc", "qdisc", "add", "dev", "eth0", *rate_limit)
                assert connection.execute(GATHER_SQL).fetchall() == [(ROW_COUNT - 1,)]
                assert HOST_ADDRESS not in list_excluded_hosts(cluster)[excluded_count:]
            else:
                run_command("tc", "qdisc", "add", "dev", "host0", *rate_limit)
                wait_for_exclusion(cluster, connection)


@pytest.mark.parametrize("direction", ["outgoing", "incoming"])
def test_slow_link_excludes_no_other_worker(direction, tmp_path):
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        pytest.skip("a network namespace needs root")
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY_ROOT / "tools")}
    namespaces = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    subprocess.run([*namespaces, sys.executable, __file__, tmp_path, direction], env=environment, check=True)


if __name__ == "__main__":
    # The end of the PID namespace also ends this process.
    namespace_holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    run_case(Path(sys.argv[1]), namespace_holder.pid, sys.argv[2])
