"""An upload through a proxy that buffers it may be slow, but may not hang."""

import math
import socket
import time
from contextlib import ExitStack, suppress

import pytest

from harness.process import wait_until
from harness.proxy import Proxy, SharedRateLimit, forward_bytes, start_thread
from harness.session import run_in_background
from harness.upload_proxy import UploadProxy, start_proxied_worker

DIGESTS_SQL = "SELECT md5(a || '-' || b) FROM generate_series(1, 1000) a, generate_series(1, {}) b"


class WriteDelayProxy(Proxy):
    """Delays each PUT and POST by 6.5 s. Two delays and the probe interval exceed the 15 s of a stall."""

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 18):
                if data.startswith((b"PUT /", b"POST /")):
                    time.sleep(6.5)
                target.sendall(data)


class SlowLinkProxy(Proxy):
    """Forwards the requests of all connections at 150 kB/s in total."""

    def __init__(self, target_port):
        self.request_limit = SharedRateLimit()
        self.request_limit.bytes_per_second, self.request_limit.CHUNK_BYTES = 150_000, 16 << 10
        super().__init__(target_port)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            forward_bytes(client, target, self.passes_to_target, limit=self.request_limit)


def fetch_status(cluster, query_id, column):
    return cluster.fetch_value(f"SELECT {column} FROM system.queries WHERE query_id = '{query_id}'")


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


def test_cancelled_querys_lost_upload_fails_no_later_one(minio, tmp_path):
    proxy, sql = UploadProxy(minio.port, 1 << 20), "CREATE TABLE digests AS " + DIGESTS_SQL.format(300)
    with start_proxied_worker(minio, proxy, tmp_path) as cluster, cluster.connect() as connection:
        with run_in_background(connection, sql):
            assert proxy.has_hung.wait(30)
        proxy.min_hung_bytes = math.inf
        connection.execute(sql)
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1


def test_hung_upload_on_a_slow_link_ends_an_attempt_within_a_minute(minio, tmp_path):
    proxy = UploadProxy(minio.port, 100_000)
    proxy.request_rate = 100_000
    with (
        start_proxied_worker(minio, proxy, tmp_path) as cluster,
        cluster.connect() as connection,
        run_in_background(connection, f"CREATE TABLE digests AS {DIGESTS_SQL.format(300)}") as (query_id, _),
    ):
        assert proxy.has_hung.wait(30)
        wait_until(lambda: fetch_status(cluster, query_id, "retry_reason"), "the query is retried", 60)


@pytest.mark.parametrize("worker_count", [1, 2])
def test_upload_that_times_out_fails_only_its_own_query(minio, tmp_path, worker_count):
    """The probes pass, so only the timeouts show the fault. The other queries upload little or nothing."""
    proxy = UploadProxy(minio.port, 100_000)
    sources = ", ".join(f"generate_series(1, 1000) {name}" for name in "abcd")
    with (
        start_proxied_worker(minio, proxy, tmp_path, worker_count, thread_count=1) as cluster,
        ExitStack() as stack,
    ):
        first, second, third = (stack.enter_context(cluster.connect(name)) for name in ["ann", "bob", "cy"])
        endless_sql = f"SELECT count(*) FROM {sources} WHERE (a * b + c * d) % 1000003 = 17"
        query_id, aggregate = stack.enter_context(run_in_background(first, endless_sql))
        wait_until(lambda: fetch_status(cluster, query_id, "cpu_ms"), "the first query runs")
        table_sql = f"CREATE TABLE digests AS {DIGESTS_SQL.format(8)}"
        _, creation = stack.enter_context(run_in_background(second, table_sql))
        assert proxy.has_hung.wait(30)
        small_sql = "CREATE TABLE numbers AS SELECT n FROM generate_series(1, 1000) n"
        small_id, small_creation = stack.enter_context(run_in_background(third, small_sql))
        assert creation.exception(180).sqlstate == "58030"
        assert small_creation.result(60).statusmessage == "SELECT 1000"
        cpu_ms = fetch_status(cluster, query_id, "cpu_ms")
        wait_until(
            lambda: aggregate.done() or fetch_status(cluster, query_id, "cpu_ms") > cpu_ms + 2000,
            "it continues",
        )
        assert not aggregate.done()
        assert [fetch_status(cluster, each, "attempt_count") for each in (query_id, small_id)] == [1, 1]


def test_queries_whose_uploads_hang_do_not_wait_for_their_timeouts_in_turn(minio, tmp_path):
    proxy = UploadProxy(minio.port, 1 << 20)
    with start_proxied_worker(minio, proxy, tmp_path, thread_count=1) as cluster, ExitStack() as stack:
        for index in range(6):
            connection = stack.enter_context(cluster.connect(f"user{index}"))
            sql = f"CREATE TABLE digests_{index} AS {DIGESTS_SQL.format(300)}"
            stack.enter_context(run_in_background(connection, sql))
        assert proxy.has_hung.wait(30)
        count_sql = "SELECT count(retry_reason) FROM system.queries"
        wait_until(lambda: cluster.fetch_value(count_sql) == 6, "every query is retried", 60)


def test_slow_answers_to_probes_are_no_stall(minio, tmp_path):
    with start_proxied_worker(minio, WriteDelayProxy(minio.port), tmp_path, thread_count=1) as cluster:
        cluster.execute(f"CREATE TABLE digests AS {DIGESTS_SQL.format(250)}")
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1


@pytest.mark.parametrize(
    ("row_count", "cancel_bytes", "cap_bytes"),
    [(10, 3_200_000, 200_000_000), (125_000, 4_200_000, 10**9)],
    ids=["small", "large"],
)
def test_cancellation_on_a_slow_link_fails_no_queued_upload(
    minio, tmp_path, row_count, cancel_bytes, cap_bytes
):
    """The first query's chunk takes 35 s, so the second's upload has had no answer for over 15 s."""
    proxy = SlowLinkProxy(minio.port)
    sql = "CREATE TABLE {} AS SELECT md5(n::text) FROM generate_series(1, {}) n"
    # Under a smaller cap, a large second query would wait for memory instead of its turn to upload.
    with (
        start_proxied_worker(minio, proxy, tmp_path, memory_cap_bytes=cap_bytes) as cluster,
        ExitStack() as stack,
    ):
        first, second = (stack.enter_context(cluster.connect(name)) for name in ["ann", "bob"])
        stack.enter_context(run_in_background(first, sql.format("large", 150_000)))
        wait_until(lambda: proxy.request_limit.byte_count > 200_000, "the first upload has started")
        query_id, future = stack.enter_context(run_in_background(second, sql.format("small", row_count)))
        wait_until(
            lambda: proxy.request_limit.byte_count > cancel_bytes, "the first upload has run for 20 s more"
        )
        assert not future.done()
        first.cancel_safe()
        assert future.result(90).statusmessage == f"SELECT {row_count}"
        assert fetch_status(cluster, query_id, "attempt_count") == 1
