"""Healthy receivers must not be excluded for slow senders. Without root it exits with 0.

Two of 12 workers share a network namespace that can send only 10 Mbit/s. The query gathers all rows on one
worker. Joins before the fault give every worker a measured link speed. `--control` leaves the rate limit out.
"""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_command, wait_until

IS_DETERMINISTIC = False
WORKER_COUNT, ROW_COUNT, HOST_ADDRESS, SLOW_ADDRESS = 12, 1_600_000, "10.77.0.1", "10.77.0.2"
JOIN_SQL = "SELECT max(a.note), max(b.note) FROM parcels a JOIN parcels b ON a.id = b.id + 1"
SQL = "SELECT count(previous_note) FROM (SELECT lag(note) OVER () AS previous_note FROM parcels) t"


def run_case(directory: Path, namespace_pid: int) -> int:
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
        for _ in range(WORKER_COUNT - 2):
            cluster.add_worker(f"--listen={HOST_ADDRESS}")
        for _ in range(2):
            worker = cluster.add_worker(f"--listen={SLOW_ADDRESS}")
            worker.kill()
            worker.command = enter_namespace + [
                argument.replace("127.0.0.1", HOST_ADDRESS) for argument in worker.command
            ]
            worker.start()
        cluster.wait_for_workers(cluster.workers)
        with cluster.connect(options="-cstatement_timeout=30s") as connection:
            # On a loaded machine a join may time out, and the bug may then not show.
            with suppress(psycopg.Error):
                for _ in range(4):
                    connection.execute(JOIN_SQL)
            if "--control" not in sys.argv:
                run_command(
                    *enter_namespace,
                    *[
                        "tc",
                        "qdisc",
                        "add",
                        "dev",
                        "eth0",
                        "root",
                        "tbf",
                        "rate",
                        "10mbit",
                        "burst",
                        "16kb",
                        "latency",
                        "100ms",
                    ],
                )
            start_time = time.monotonic()
            try:
                outcome = connection.execute(SQL).fetchone()[0]
            except psycopg.Error as error:
                outcome = f"{error.sqlstate}: {error}"
        elapsed_seconds = time.monotonic() - start_time
        log_lines = cluster.coordinators[0].read_log().splitlines()
        excluded = [
            line.split("address=")[1].split()[0] for line in log_lines if "leaving out a slow worker" in line
        ]
        healthy_excluded = [address for address in excluded if address.startswith(HOST_ADDRESS)]
        print(f"slow workers: {SLOW_ADDRESS}\nexcluded as slow: {excluded}")
        print("expected: no healthy worker excluded")
        print(
            f"got: {outcome} after {elapsed_seconds:.0f} s, and {len(healthy_excluded)} healthy workers excluded"
        )
        return int(bool(healthy_excluded))


if __name__ == "__main__":
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        print("not run: network namespaces need root")
        sys.exit(0)
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    namespace_holder = subprocess.Popen(["unshare", "--net", "sleep", "900"])
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name), namespace_holder.pid)
    except Exception:
        traceback.print_exc()
        status = 2
    namespace_holder.kill()
    sys.exit(status)
