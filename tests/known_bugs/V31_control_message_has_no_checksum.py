"""One flipped bit on a control connection must give a retry or an error, not another answer (B4).

The cluster uses a secret with --allow-plaintext. One of 3 workers reaches the coordinator through a proxy that flips
one bit of one message: the lowest bit of the first byte of the query's string literal. `--control` flips nothing.
"""

import socket
import sys
import tempfile
import threading
import traceback
from contextlib import suppress
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import Proxy, forward_bytes

ROW_COUNT = 4_000_000
# The md5 makes the scan last long enough for every worker to get splits.
SQL = "SELECT count(*) FILTER (WHERE status = 'delivered') FROM events WHERE md5(repeat(id::text, 10)) < 'g'"
PATTERN = b"delivered"


class CorruptingProxy(Proxy):
    remaining_flip_count = 0

    def serve_connection(self, client: socket.socket) -> None:
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            threading.Thread(
                target=forward_bytes, args=(client, target, self.passes_to_target), daemon=True
            ).start()
            while data := bytearray(target.recv(1 << 18)):
                if self.remaining_flip_count and (offset := data.find(PATTERN)) >= 0:
                    data[offset] ^= 1
                    self.remaining_flip_count -= 1
                client.sendall(data)


def run_case(directory: Path) -> int:
    (directory / "data").mkdir()
    duckdb.execute(
        f"COPY (SELECT i AS id, CASE i % 2 WHEN 0 THEN 'delivered' ELSE 'loaded' END AS status FROM range({ROW_COUNT}) r(i)) "
        f"TO '{directory}/data/events.parquet' (ROW_GROUP_SIZE 30000)"
    )
    (directory / "secret").write_text("0123456789abcdef" * 4)
    arguments = [f"--cluster-secret-file={directory}/secret", "--allow-plaintext"]
    config = ClusterConfig(
        data=directory / "data",
        worker_count=2,
        thread_count=1,
        coordinator_arguments=arguments,
        worker_arguments=arguments,
    )
    with (
        Cluster(config, directory) as cluster,
        CorruptingProxy(cluster.coordinators[0].control_port) as proxy,
    ):
        cluster.wait_for_workers([cluster.add_worker(coordinator_ports=[proxy.port])])
        proxy.remaining_flip_count = int("--control" not in sys.argv)
        try:
            outcome = cluster.fetch_value(SQL)
        except psycopg.Error as error:
            print(f"expected: {ROW_COUNT // 2} or an error\ngot: {error}")
            return 0
        if proxy.remaining_flip_count:
            raise RuntimeError(f"no control message contained {PATTERN!r}")
        attempt_count = cluster.fetch_value("SELECT max(attempt_count) FROM system.queries")
        print(f"expected: {ROW_COUNT // 2} or an error\ngot: {outcome}, in {attempt_count} attempts")
        return int(outcome != ROW_COUNT // 2)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
