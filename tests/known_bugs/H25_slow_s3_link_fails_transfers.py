"""Statements fail with 58030 on an S3 link that is slow, but that never stops delivering bytes.

A proxy limits the total rate of one direction, and shares it fairly between connections. The three cases run at once,
each on its own cluster. With `--control` the rates are ten times higher. Exit status: 1 while the bug shows, 0 if all
statements succeed, 2 if the set-up failed.
"""

import socket
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio

CHUNK_BYTES = 8192
STATEMENT_TIMEOUT_SECONDS = 100


@dataclass
class Case:
    name: str
    sql: str
    expected_row_count: int
    direction: str
    bytes_per_second: int
    is_table_in_bucket: bool
    """Otherwise the store is."""


CASES = [
    Case("result", "SELECT * FROM events", 1_000_000, "download", 2_000_000, False),
    Case(
        "table",
        "CREATE TABLE copied AS SELECT * FROM events WHERE i < 300000",
        300_000,
        "upload",
        400_000,
        False,
    ),
    Case("footer", "SELECT c1 FROM wide WHERE c1 < 10", 10, "download", 250_000, True),
]


class RateLimitedProxy:
    def __init__(self, target_port: int, limited_direction: str) -> None:
        self.target_port, self.limited_direction = target_port, limited_direction
        self.bytes_per_second: int | None = None
        self.lock, self.next_send_time, self.max_delay_seconds = threading.Lock(), 0.0, 0.0
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, target = (
                    self.listener.accept()[0],
                    socket.create_connection(("127.0.0.1", self.target_port)),
                )
                for arguments in ((client, target, "upload"), (target, client, "download")):
                    threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, direction: str) -> None:
        is_limited = direction == self.limited_direction
        with suppress(OSError):
            while data := source.recv(CHUNK_BYTES if is_limited else 1 << 18):
                if is_limited and self.bytes_per_second:
                    with self.lock:
                        now = time.monotonic()
                        self.next_send_time = (
                            max(self.next_send_time, now - 0.05) + len(data) / self.bytes_per_second
                        )
                        delay_seconds = max(self.next_send_time - now, 0)
                        self.max_delay_seconds = max(self.max_delay_seconds, delay_seconds)
                    time.sleep(delay_seconds)
                destination.sendall(data)
        for end in (source, destination):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def run_case(case: Case, minio: Minio, directory: Path) -> bool:
    proxy = RateLimitedProxy(minio.port, case.direction)
    config = ClusterConfig(
        data=minio.get_url("wide_data") if case.is_table_in_bucket else directory / "data",
        store=None if case.is_table_in_bucket else minio.get_url(f"store_{case.name}"),
        worker_count=1,
        environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
    )
    with Cluster(config, directory / case.name) as cluster, cluster.connect() as connection:
        connection.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT_SECONDS}s'")
        rate = proxy.bytes_per_second = case.bytes_per_second * (10 if "--control" in sys.argv else 1)
        start_time, expected = time.monotonic(), f"{case.expected_row_count} rows"
        try:
            actual = f"{connection.execute(case.sql).rowcount} rows"
        except psycopg.Error as error:
            actual = f"{error.sqlstate} {error}"
        proxy.bytes_per_second = None
        print(
            f"{'ok' if actual == expected else 'FAILED'}: {case.sql}\n"
            f"  {case.direction} at {rate} bytes a second; no chunk waited over {proxy.max_delay_seconds:.2f} s\n"
            f"  expected {expected}\n  got      {actual} after {time.monotonic() - start_time:.0f} s"
        )
    return actual == expected


def main() -> int:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        (directory / "data").mkdir()
        (directory / "wide_data").mkdir()
        duckdb.connect().execute(
            f"""COPY (SELECT i, md5(i::text) AS digest, hash(i) AS code FROM range(1000000) AS numbers(i))
                TO '{directory}/data/events.parquet'"""
        )
        # 300 columns in 200 row groups give a footer of 6.5 MB.
        wide = pa.table({f"c{index}": range(2000) for index in range(300)})
        pq.write_table(wide, directory / "wide_data/wide.parquet", row_group_size=10)
        with Minio(directory / "minio") as minio, ThreadPoolExecutor(len(CASES)) as executor:
            minio.upload_directory(directory / "wide_data", "wide_data")
            return int(not all(list(executor.map(lambda case: run_case(case, minio, directory), CASES))))


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
