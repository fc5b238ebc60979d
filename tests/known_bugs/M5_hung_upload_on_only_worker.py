"""With one usable worker whose large uploads hang, a query neither restarts nor fails within 60 s.

Promise: F1, within 60 s after the store hangs, each affected query has restarted or failed.
Trigger: one worker, whose PUT requests above 100 kB get no answer, and 8 simultaneous CREATE TABLE AS statements.
Cause: handle_failure (crates/coordinator/src/scheduler/restart.rs) calls restart_queries, which does nothing unless
the reporter is left out, and the last usable worker never is. A query that reaches its upload after the first timeout
waits for a second.

--control   uses two workers
"""

import re
import socket
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.proxy import Proxy, forward_bytes, start_thread

IS_DETERMINISTIC = False
QUERY_COUNT = 6
SQL = "CREATE TABLE t{0} AS SELECT md5(a || '-' || b) FROM generate_series(1, 1000) a, generate_series(1, 60{0}) b"
UNTOUCHED_SQL = """SELECT user_name FROM system.queries
    WHERE user_name LIKE 'user%' AND state = 'running' AND attempt_count = 1 AND retry_reason IS NULL"""


class HungUploadProxy(Proxy):
    """Discards each request whose Content-Length exceeds 100 kB."""

    has_hung = threading.Event()

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            passes_replies = threading.Event()
            passes_replies.set()
            start_thread(forward_bytes, target, client, passes_replies)
            while data := client.recv(1 << 16):
                match = re.search(rb"(?i)content-length: (\d+)", data[:4096])
                if data.startswith(b"PUT /") and match and int(match[1]) > 100_000:
                    # Otherwise MinIO's idle timeout would close the connection after 30 s.
                    passes_replies.clear()
                    self.has_hung.set()
                    while client.recv(1 << 16):
                        pass
                    return
                target.sendall(data)


def run_case(directory):
    with Minio(directory / "minio") as minio, HungUploadProxy(minio.port) as proxy:
        config = ClusterConfig(
            worker_count=0, thread_count=1, store=minio.get_url("store"), environment=minio.client_environment
        )
        with ThreadPoolExecutor(QUERY_COUNT) as executor, Cluster(config, directory) as cluster:
            endpoint = {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
            worker_count = 2 if "--control" in sys.argv else 1
            cluster.wait_for_workers([cluster.add_worker(environment=endpoint) for _ in range(worker_count)])
            for index in range(QUERY_COUNT):
                executor.submit(cluster.connect(f"user{index}").execute, SQL.format(index))
            assert proxy.has_hung.wait(30)
            start_time = time.monotonic()
            time.sleep(5)
            affected = set(cluster.fetch_rows(UNTOUCHED_SQL))
            assert affected
            while affected and time.monotonic() - start_time < 95:
                time.sleep(1)
                if restarted := affected - set(cluster.fetch_rows(UNTOUCHED_SQL)):
                    print(
                        f"{time.monotonic() - start_time:.0f} s: {len(restarted)} queries restarted",
                        flush=True,
                    )
                    affected -= restarted
            print(cluster.fetch_rows("SELECT DISTINCT right(retry_reason, 30) FROM system.queries"))
            seconds = time.monotonic() - start_time
            print(
                f"expected: every query has restarted within 60 s\ngot: {seconds:.0f} s, {len(affected)} remain"
            )
            cluster.coordinators[0].kill()
            return int(seconds > 60)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
