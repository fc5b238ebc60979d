"""If one worker's uploads hang while its small requests pass, a query must restart or fail within 60 s.

One worker's proxy accepts the body of each PUT and never answers it, as a buffering gateway does if its server blocks
writes. Two queries hang. The user of the first gives up after 36 s.

    --control   the first query is not cancelled
"""

import socket
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pyarrow as pa
from pyarrow import parquet

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.proxy import Proxy, forward_bytes, start_thread

IS_DETERMINISTIC = False
SQL = "CREATE TABLE {} AS SELECT id, md5(id::text) || md5((-id)::text) AS hash FROM numbers GROUP BY id"


class UploadProxy(Proxy):
    def serve_connection(self, client: socket.socket) -> None:
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            passes_replies = threading.Event()
            passes_replies.set()
            start_thread(forward_bytes, target, client, passes_replies)
            while data := client.recv(1 << 16):
                if data.startswith(b"PUT "):
                    # Otherwise MinIO's idle timeout would close the connection.
                    passes_replies.clear()
                    while client.recv(1 << 16):
                        pass
                    return
                target.sendall(data)


def run_statement(cluster: Cluster, sql: str, timeout_seconds: int) -> str:
    with cluster.connect(options=f"-cstatement_timeout={timeout_seconds}s") as connection:
        try:
            return connection.execute(sql).statusmessage
        except psycopg.Error as error:
            return f"{error.sqlstate} {error}"


def run_case(directory: Path) -> int:
    (directory / "data/numbers").mkdir(parents=True)
    for index in range(8):
        parquet.write_table(
            pa.table({"id": range(index * 50_000, (index + 1) * 50_000)}),
            directory / f"data/numbers/{index}.parquet",
        )
    with Minio(directory / "minio") as minio, UploadProxy(minio.port) as proxy:
        config = ClusterConfig(
            data=directory / "data",
            store=minio.get_url("store"),
            environment=minio.client_environment,
            worker_count=1,
        )
        with Cluster(config, directory / "cluster") as cluster, ThreadPoolExecutor() as executor:
            cluster.wait_for_workers(
                [cluster.add_worker(environment={"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"})]
            )
            first = executor.submit(
                run_statement, cluster, SQL.format("first"), 0 if "--control" in sys.argv else 36
            )
            time.sleep(3)
            start_time, second = (
                time.monotonic(),
                executor.submit(run_statement, cluster, SQL.format("second"), 120),
            )
            sql = "SELECT max(retry_reason) FROM system.queries WHERE sql LIKE 'CREATE TABLE second%'"
            while not (reason := cluster.fetch_value(sql)) and not second.done():
                time.sleep(0.5)
            seconds = time.monotonic() - start_time
            print(
                f"first: {first.result()}\nsecond: {second.result()}\n  expected: a restart or an error within 60 s\n  got after {seconds:.1f} s: {reason}"
            )
            return int(seconds > 60)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
