"""A plan of valid size that takes over 2.5 s to reach the workers delays their heartbeats, which restarts all queries.

Each control connection carries 100 to 150 kB a second without a pause: about one worker's share when a coordinator with
1 Gbit/s sends a plan to 1,000 workers. A query with 60,000 ids in an IN list runs beside another user's query.
With `--control` the list has 6,000 ids. Exit status: 1 while the bug shows, 0 if both queries finish in one attempt,
2 if the set-up failed.
"""

import socket
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import cycle
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until

WORKER_BYTES_PER_SECOND = [100_000, 150_000, 115_000, 140_000, 125_000]
CHUNK_BYTES = 4096
STATEMENT_TIMEOUT_SECONDS = 100
ROW_COUNT = 1_000_000
ID_FACTOR = 1_000_000_007
ORDINARY_SQL = "SELECT count(*) FROM shipments WHERE md5(repeat(id::text, 1000)) <> ''"


def start_thread(function, *arguments) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_bytes(source: socket.socket, destination: socket.socket, bytes_per_second: int | None) -> None:
    with suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(CHUNK_BYTES):
            destination.sendall(data)
            if bytes_per_second:
                time.sleep(len(data) / bytes_per_second)
    for end in (source, destination):
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket, target_port: int) -> None:
    with suppress(OSError):
        for bytes_per_second in cycle(WORKER_BYTES_PER_SECOND):
            worker, coordinator = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            start_thread(forward_bytes, worker, coordinator, None)
            start_thread(forward_bytes, coordinator, worker, bytes_per_second)


def run_query(cluster: Cluster, user: str, sql: str) -> str:
    with cluster.connect(user) as connection:
        connection.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT_SECONDS}s'")
        try:
            return str(connection.execute(sql).fetchone()[0])
        except psycopg.Error as error:
            return f"{error.sqlstate} {error}"


def main() -> int:
    id_count = 6_000 if "--control" in sys.argv else 60_000
    list_sql = f"SELECT count(*) FROM shipments WHERE id IN ({','.join(str(i * 6 * ID_FACTOR) for i in range(id_count))})"
    with tempfile.TemporaryDirectory() as directory_name, socket.create_server(("127.0.0.1", 0)) as listener:
        data_directory = Path(directory_name) / "data"
        data_directory.mkdir()
        duckdb.connect().execute(
            f"""COPY (SELECT i * {ID_FACTOR} AS id FROM range({ROW_COUNT}) AS numbers(i))
                TO '{data_directory}/shipments.parquet' (ROW_GROUP_SIZE 20000)"""
        )
        config = ClusterConfig(
            data=data_directory, worker_count=0, thread_count=1, memory_cap_bytes=1_000_000_000
        )
        with Cluster(config, Path(directory_name) / "state") as cluster, ThreadPoolExecutor(2) as executor:
            start_thread(serve_proxy, listener, cluster.coordinators[0].control_port)
            ports = [listener.getsockname()[1]]
            cluster.wait_for_workers(
                [cluster.add_worker(coordinator_ports=ports) for _ in WORKER_BYTES_PER_SECOND]
            )
            ordinary = executor.submit(run_query, cluster, "ann", ORDINARY_SQL)
            running_sql = "SELECT 1 FROM system.queries WHERE user_name = 'ann' AND state = 'running'"
            wait_until(lambda: cluster.fetch_rows(running_sql), "the ordinary query runs")
            listed = executor.submit(run_query, cluster, "bob", list_sql)
            failure_count = 0
            for user, future, expected in (("bob", listed, id_count), ("ann", ordinary, ROW_COUNT)):
                actual = future.result()
                [(attempt_count, retry_reason, elapsed_ms)] = cluster.fetch_rows(
                    f"SELECT attempt_count, retry_reason, elapsed_ms FROM system.queries WHERE user_name = '{user}'"
                )
                failure_count += (actual, attempt_count) != (str(expected), 1)
                print(f"{user}\n  expected {expected} in 1 attempt")
                print(
                    f"  got      {actual} in {attempt_count} attempts and {elapsed_ms} ms; retry_reason: {retry_reason}"
                )
    return int(failure_count > 0)


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
