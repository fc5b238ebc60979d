"""Resets of one worker's control connection must not fail a query (F2, F6, F11).

One of 4 workers reaches the coordinator through a proxy that closes its connections every 2 s. No process crashes.
The query has 50 tables, so planning it again takes longer than the worker's reconnection delay of 20 ms.
`--control` never closes a connection. `--one-table` keeps the resets, with a query that is planned in under 20 ms.
"""

import os
import socket
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import Proxy

FILE_COUNT, FILE_ROW_COUNT, RESET_INTERVAL_SECONDS = 40, 500_000, 2
JOIN_COUNT = 0 if "--one-table" in sys.argv else 49
SQL = (
    "SELECT count(*), count(*) FILTER (WHERE md5(repeat(e.id::text, 40)) < 'g')"
    + "".join(f", sum(d{index}.weight)" for index in range(JOIN_COUNT))
    + " FROM events e"
    + "".join(
        f" JOIN depots d{index} ON d{index}.id = (e.id + {index}) % 6000" for index in range(JOIN_COUNT)
    )
)


class ResettingProxy(Proxy):
    clients: list[socket.socket] = []  # noqa: RUF012

    def serve_connection(self, client: socket.socket) -> None:
        self.clients.append(client)
        super().serve_connection(client)

    def close_connections_periodically(self) -> None:
        while True:
            time.sleep(RESET_INTERVAL_SECONDS)
            for client in list(self.clients):
                with suppress(OSError):
                    client.shutdown(socket.SHUT_RDWR)


def run_case(directory: Path) -> int:
    table = directory / "data/events"
    table.mkdir(parents=True)
    duckdb.execute(f"COPY (SELECT i AS id FROM range({FILE_ROW_COUNT}) r(i)) TO '{table}/0.parquet'")
    duckdb.execute(
        f"COPY (SELECT i AS id, 1 AS weight FROM range(6000) r(i)) TO '{directory}/data/depots.parquet'"
    )
    for index in range(1, FILE_COUNT):
        os.link(table / "0.parquet", table / f"{index}.parquet")
    config = ClusterConfig(data=directory / "data", worker_count=3, thread_count=1)
    with Cluster(config, directory) as cluster, ResettingProxy(cluster.coordinators[0].control_port) as proxy:
        cluster.wait_for_workers([cluster.add_worker(coordinator_ports=[proxy.port])])
        if "--control" not in sys.argv:
            threading.Thread(target=proxy.close_connections_periodically, daemon=True).start()
        start_time = time.monotonic()
        try:
            outcome = cluster.fetch_rows(SQL)
        except psycopg.Error as error:
            outcome = f"{error.sqlstate}: {error}"
        elapsed_seconds = time.monotonic() - start_time
        attempt_count = cluster.fetch_value("SELECT max(attempt_count) FROM system.queries")
        expected = [(FILE_COUNT * FILE_ROW_COUNT,) * (2 + JOIN_COUNT)]
        print(f"running workers: {sum(worker.is_running() for worker in cluster.workers)} of 4")
        print(f"expected: one row of {2 + JOIN_COUNT} values {FILE_COUNT * FILE_ROW_COUNT}")
        print(
            f"got: {'that row' if outcome == expected else outcome}, in {attempt_count} attempts and {elapsed_seconds:.0f} s"
        )
        return int(outcome != expected)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
