"""An upload through a proxy that buffers it may be slow, but may not hang."""

import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.proxy import Proxy, forward_bytes, start_thread
from harness.session import run_in_background

DIGESTS_SQL = "SELECT md5(a || '-' || b) FROM generate_series(1, 1000) a, generate_series(1, {}) b"


class UploadProxy(Proxy):
    """Accepts each PUT of at least `min_hung_bytes` and never answers it, like a blocked gateway."""

    def __init__(self, target_port, min_hung_bytes):
        self.min_hung_bytes, self.has_hung = min_hung_bytes, threading.Event()
        super().__init__(target_port)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            passes_replies = threading.Event()
            passes_replies.set()
            start_thread(forward_bytes, target, client, passes_replies)
            while data := client.recv(1 << 16):
                header = re.match(rb"(?si)PUT .*?content-length: (\d+)", data)
                if header and int(header[1]) >= self.min_hung_bytes:
                    # Otherwise MinIO's idle timeout would close the connection.
                    passes_replies.clear()
                    self.has_hung.set()
                    while client.recv(1 << 16):
                        pass
                    return
                target.sendall(data)


@contextmanager
def start_proxied_worker(minio, proxy, directory):
    store, environment = minio.get_url(directory.name), minio.client_environment
    with (
        proxy,
        Cluster(ClusterConfig(worker_count=0, store=store, environment=environment), directory) as cluster,
    ):
        worker = cluster.add_worker(environment={"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"})
        cluster.wait_for_workers([worker])
        yield cluster


@pytest.mark.parametrize("min_hung_bytes", [0, 1 << 20], ids=["every_upload", "large_uploads"])
def test_hung_upload_ends_an_attempt_within_a_minute_despite_a_cancellation(minio, tmp_path, min_hung_bytes):
    proxy, sql = UploadProxy(minio.port, min_hung_bytes), "CREATE TABLE {} AS " + DIGESTS_SQL.format(300)
    with start_proxied_worker(minio, proxy, tmp_path) as cluster, ExitStack() as stack:
        first = stack.enter_context(cluster.connect("ann", options="-cstatement_timeout=36s"))
        stack.enter_context(run_in_background(first, sql.format("first")))
        assert proxy.has_hung.wait(30)
        start_time, second = time.monotonic(), stack.enter_context(cluster.connect("bob"))
        query_id, _ = stack.enter_context(run_in_background(second, sql.format("second")))
        retry_sql = f"SELECT retry_reason FROM system.queries WHERE query_id = '{query_id}'"
        wait_until(lambda: cluster.fetch_value(retry_sql), "the second query is retried", 120)
        assert time.monotonic() - start_time < 60


def test_upload_that_times_out_restarts_the_other_queries_of_its_worker(minio, tmp_path):
    """The probes pass, so only the timeout shows the fault."""
    proxy = UploadProxy(minio.port, 100_000)
    sources = ", ".join(f"generate_series(1, 1000) {name}" for name in "abcd")
    with start_proxied_worker(minio, proxy, tmp_path) as cluster, ExitStack() as stack:
        first, second = (stack.enter_context(cluster.connect(name)) for name in ["ann", "bob"])
        endless_sql = f"SELECT count(*) FROM {sources} WHERE (a * b + c * d) % 1000003 = 17"
        query_id, _ = stack.enter_context(run_in_background(first, endless_sql))
        status_sql = f"SELECT {{}} FROM system.queries WHERE query_id = '{query_id}'"
        wait_until(lambda: cluster.fetch_value(status_sql.format("cpu_ms")), "the first query runs")
        stack.enter_context(run_in_background(second, f"CREATE TABLE digests AS {DIGESTS_SQL.format(8)}"))
        assert proxy.has_hung.wait(30)
        wait_until(lambda: cluster.fetch_value(status_sql.format("retry_reason")), "it is retried", 40)


def test_slowly_forwarded_uploads_do_not_time_out(minio, tmp_path):
    """Each upload fits in the proxy's buffer and takes about 40 s. They run at once, since they only wait."""

    def create_table():
        proxy = Proxy(minio.port)
        proxy.request_rate = 10_000
        with start_proxied_worker(minio, proxy, tmp_path / "slow_table") as cluster:
            cluster.execute(f"CREATE TABLE digests AS {DIGESTS_SQL.format(12)}")
            return cluster.fetch_value("SELECT max(attempt_count) FROM system.queries")

    with Proxy(minio.port) as proxy, ThreadPoolExecutor() as executor:
        proxy.request_rate, attempt_count = 10_000, executor.submit(create_table)
        config = ClusterConfig(
            worker_count=1,
            coordinator_arguments=[f"--export-location={minio.get_url('very_slow_exports')}"],
            environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
        )
        with Cluster(config, tmp_path / "export") as cluster, cluster.connect() as connection:
            assert connection.execute(f"COPY ({DIGESTS_SQL.format(12)}) TO 'a.csv'").rowcount == 12_000
        assert attempt_count.result() == 1
