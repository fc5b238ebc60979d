"""The waits for an S3 store share one deadline, and neither a lost reply nor throttling fails a statement."""

import os
import random
import re
import socket
import struct
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket, RequestHandler
from harness.process import wait_until
from harness.proxy import Proxy, start_thread
from harness.session import fetch_with_id, run_in_background

STORE_URL = "s3://bucket/store"
PROMISED_SECONDS = 60
STORE_SQLSTATES = {"40003", "53000", "58030"}
GROUPS_SQL = "SELECT value, count(*) AS copy_count FROM numbers GROUP BY 1"


class ReplyLosingProxy(Proxy):
    """Forwards every request, but loses the reply to the first of each request line that matches `pattern`.

    It then resets the connection, unless `is_silent`.
    """

    def __init__(self, target_port, is_silent):
        self.pattern, self.is_silent, self.request_lines = None, is_silent, set()
        super().__init__(target_port)

    def serve_connection(self, client):
        is_reply_lost = threading.Event()

        def forward_replies():
            with suppress(OSError):
                while (data := target.recv(1 << 16)) and not is_reply_lost.is_set():
                    client.sendall(data)
                if not (is_reply_lost.is_set() and self.is_silent):
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    client.shutdown(socket.SHUT_RD)

        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_replies)
            while data := client.recv(1 << 16):
                line = data.partition(b"\r\n")[0]
                if self.pattern and re.match(self.pattern, line) and line not in self.request_lines:
                    self.request_lines.add(line)
                    is_reply_lost.set()
                target.sendall(data)


@pytest.fixture
def bucket():
    with MemoryBucket() as bucket:
        yield bucket


@contextmanager
def connect_through_lossy_proxy(minio, data, directory, pattern, is_silent=False):
    with ReplyLosingProxy(minio.port, is_silent) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(data, 1, store=minio.get_url(directory.name), environment=environment)
        with Cluster(config, directory) as cluster, cluster.connect() as connection:
            connection.execute("CREATE TABLE claims (claim_id bigint, note text)")
            proxy.pattern = pattern
            yield connection
        assert proxy.request_lines


@pytest.mark.parametrize("worker_count", [1, 2])
def test_queued_queries_and_uploads_end_within_a_minute_of_a_hang(bucket, data, tmp_path, worker_count):
    upload_count, is_hung = 60, threading.Event()
    config = ClusterConfig(
        data,
        worker_count,
        store=STORE_URL,
        environment=bucket.client_environment,
        coordinator_arguments=["--max-running-queries-per-user=1"],
    )

    def upload_row():
        with cluster.connect() as connection, connection.cursor().copy("COPY claims FROM STDIN") as copy:
            copy.write("1\n")
            is_hung.wait()

    with (
        ThreadPoolExecutor(upload_count) as executor,
        Cluster(config, tmp_path) as cluster,
        ExitStack() as stack,
    ):
        stack.callback(is_hung.set)
        cluster.execute("CREATE TABLE claims (claim_id bigint)")
        version_count = len(bucket.list_keys("store/catalog/")) + upload_count
        futures = [executor.submit(upload_row) for _ in range(upload_count)]
        wait_until(
            lambda: len(bucket.list_keys("store/catalog/")) >= version_count, "the uploads are pending", 120
        )
        connections = [stack.enter_context(cluster.connect("ann", options="-csharing=off")) for _ in range(4)]
        cluster.execute("SELECT max(value) FROM numbers")
        for worker in cluster.workers:
            worker.pause()
        # The workers upload the first result. The coordinator alone saves the others, which wait behind it.
        for index, connection in enumerate(connections):
            sql = f"SELECT max(value + {index}) FROM numbers" if index else "SELECT value FROM numbers"
            futures.append(stack.enter_context(run_in_background(connection, sql))[1])
        with bucket.lock:
            is_hung.set()
            for worker in cluster.workers:
                worker.resume()
            assert not wait(futures, PROMISED_SECONDS).not_done
        assert {future.exception().sqlstate for future in futures} <= STORE_SQLSTATES
        wait_until(lambda: bucket.count_requests("PUT", "store/history"), "the store has answered")
        assert cluster.fetch_value("SELECT max(value) FROM numbers") == 299_999


def test_denied_worker_fails_no_query_while_others_have_an_outage(minio, data, tmp_path):
    config = ClusterConfig(
        data, 0, 1, store=minio.get_url(tmp_path.name), environment=minio.client_environment
    )
    with Cluster(config, tmp_path) as cluster, socket.socket() as refusing, ExitStack() as stack:

        def add_worker(**environment):
            cluster.wait_for_workers([cluster.add_worker(environment=environment)])

        def wait_for_status(condition):
            sql = f"SELECT {condition} FROM system.queries WHERE query_id = '{query_id}'"
            wait_until(lambda: future.done() or cluster.fetch_value(sql), condition, PROMISED_SECONDS)

        refusing.bind(("127.0.0.1", 0))
        for _ in range(2):
            add_worker(AWS_ENDPOINT=f"http://127.0.0.1:{refusing.getsockname()[1]}")
        options = "-cforce_distribution=hash -cpartition_cache=off"
        connection = stack.enter_context(cluster.connect(options=options))
        query_id, future = stack.enter_context(
            run_in_background(connection, f"CREATE TABLE groups AS {GROUPS_SQL}")
        )
        wait_for_status("wait_reason LIKE '%its storage%'")
        add_worker(AWS_SECRET_ACCESS_KEY="incorrect")
        wait_for_status("retry_reason LIKE '%403%'")
        add_worker()
        assert future.result(PROMISED_SECONDS).rowcount == 300_000
        for index in range(2):
            assert connection.execute(f"CREATE TABLE groups_{index} AS {GROUPS_SQL}").rowcount == 300_000


def test_upload_survives_a_lost_reply_to_its_completion(minio, data, tmp_path):
    rng, row_count = random.Random(1), 45_000
    with connect_through_lossy_proxy(minio, data, tmp_path, rb"POST \S*/tables/\S*uploadId=") as connection:
        with connection.cursor().copy("COPY claims FROM STDIN") as copy:
            copy.write("".join(f"{index}\t{rng.randbytes(150).hex()}\n" for index in range(row_count)))
        assert connection.execute("SELECT count(*) FROM claims").fetchall() == [(row_count,)]


@pytest.mark.parametrize("is_export", [False, True])
def test_large_upload_survives_a_reply_that_never_arrives(minio, data, tmp_path, is_export):
    pattern, row_count = rb"PUT \S*/exports/" if is_export else rb"PUT \S*/tables/\S*\.parquet ", 10_000
    with connect_through_lossy_proxy(minio, data, tmp_path, pattern, is_silent=True) as connection:
        if is_export:
            connection.execute(
                f"COPY (SELECT md5(n::text) FROM generate_series(1, {row_count}) n) TO 'a.parquet'"
            )
            location = minio.get_url(f"{tmp_path.name}/exports/a.parquet")
            connection.execute(f"DROP TABLE claims; CREATE EXTERNAL TABLE claims LOCATION '{location}'")
        else:
            rng = random.Random(1)
            with connection.cursor().copy("COPY claims FROM STDIN") as copy:
                copy.write("".join(f"{index}\t{rng.randbytes(30).hex()}\n" for index in range(row_count)))
        assert connection.execute("SELECT count(*) FROM claims").fetchall() == [(row_count,)]


def test_temporary_copy_survives_a_lost_reply_to_its_creation(minio, data, tmp_path):
    with connect_through_lossy_proxy(minio, data, tmp_path, rb"PUT \S*/_rows\.parquet\.crc") as connection:
        query_id, _ = fetch_with_id(connection, "SELECT value FROM numbers")
        sql = f"SELECT max(value) FROM query_result('{query_id}')"
        assert connection.execute(sql).fetchall() == [(299_999,)]


@pytest.mark.parametrize(
    ("sql", "pattern"),
    [
        ("INSERT INTO claims SELECT max(value) FROM numbers", rb"(GET|HEAD) |PUT \S*/(catalog|manifests)/"),
        (
            "COPY (SELECT max(value) FROM numbers) TO 'rows.csv'",
            rb"(GET|HEAD) |PUT \S*/manifests/|POST \S*uploadId=",
        ),
    ],
    ids=["insert", "export"],
)
def test_lost_replies_do_not_each_cost_a_timeout(minio, data, tmp_path, sql, pattern):
    with connect_through_lossy_proxy(minio, data, tmp_path, pattern, is_silent=True) as connection:
        start_time = time.monotonic()
        assert connection.execute(sql).rowcount == 1
        assert time.monotonic() - start_time < PROMISED_SECONDS


def test_wait_for_a_throttled_bucket_fails_no_commit(bucket, data, tmp_path):
    session_count, next_time = 150, 0

    def limit_rate(*_request):
        nonlocal next_time
        if time.monotonic() < min(next_time, end_time):
            return 503, "SlowDown"
        next_time = time.monotonic() + 0.2
        return None

    def fetch_total(connection):
        try:
            return connection.execute("SELECT sum(id) FROM shipments").fetchone()[0]
        except psycopg.Error as error:
            return str(error)

    config = ClusterConfig(data, store=STORE_URL, environment=bucket.client_environment)
    with (
        Cluster(config, tmp_path) as cluster,
        ExitStack() as stack,
        ThreadPoolExecutor(session_count) as executor,
    ):
        connections = [stack.enter_context(cluster.connect(f"user{index}")) for index in range(session_count)]
        end_time, bucket.intercept_request = time.monotonic() + 75, limit_rate
        assert set(executor.map(fetch_total, connections)) == {3}


def test_bucket_that_refuses_only_writes_fails_a_commit_within_a_minute(bucket, data, tmp_path):
    config = ClusterConfig(data, 1, store=STORE_URL, environment=bucket.client_environment)
    statements = [
        "CREATE VIEW one AS SELECT 1",
        "CREATE TABLE fees (id int)",
        "SELECT max(value) FROM numbers",
    ]
    with ThreadPoolExecutor(len(statements)) as executor, Cluster(config, tmp_path) as cluster:
        bucket.intercept_request = lambda method, *_: (503, "SlowDown") if method in ("PUT", "POST") else None
        futures = [executor.submit(cluster.execute, sql) for sql in statements]
        assert not wait(futures, PROMISED_SECONDS).not_done
        assert {future.exception().sqlstate for future in futures} <= STORE_SQLSTATES


def test_bucket_that_throttles_only_the_catalog_extends_no_commit(bucket, tmp_path):
    config = ClusterConfig(worker_count=1, store=STORE_URL, environment=bucket.client_environment)
    with ThreadPoolExecutor() as executor, Cluster(config, tmp_path) as cluster:
        bucket.intercept_request = lambda method, key, _: (
            (503, "SlowDown") if method == "PUT" and key.startswith("store/catalog/") else None
        )
        future = executor.submit(cluster.execute, "CREATE TABLE fees (id int)")
        assert future.exception(PROMISED_SECONDS).sqlstate == "40003"


class LossyHandler(RequestHandler):
    """Applies every request, and leaves those unanswered for which `server.is_reply_lost` holds."""

    def serve_request(self):
        if not self.server.is_reply_lost(self.command, self.path):
            return super().serve_request()
        with open(os.devnull, "wb") as sink:
            original, self.wfile = self.wfile, sink
            super().serve_request()
            self.wfile = original
        # The client closes the connection at its timeout.
        self.rfile.read()
        self.close_connection = True

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request


def test_concurrent_writes_end_within_a_minute_while_replies_are_lost(bucket, data, tmp_path):
    """The statements commit in turn, so the delays of all add up for the last."""
    bucket.RequestHandlerClass, bucket.is_reply_lost = LossyHandler, lambda *_: False
    config = ClusterConfig(data, store=STORE_URL, environment=bucket.client_environment)
    with ThreadPoolExecutor(16) as executor, Cluster(config, tmp_path) as cluster, ExitStack() as stack:
        cluster.execute("CREATE TABLE totals (total bigint)")
        connections = [stack.enter_context(cluster.connect(f"user_{index}")) for index in range(16)]
        request_counts = Counter()

        def is_reply_lost(method, path):
            with bucket.lock:
                request_counts[method, path] += 1
                return request_counts[method, path] % 2 == 1

        bucket.is_reply_lost = is_reply_lost
        futures = [
            executor.submit(
                connection.execute, f"INSERT INTO totals SELECT min(value) + {index} FROM numbers"
            )
            for index, connection in enumerate(connections)
        ]
        assert not wait(futures, PROMISED_SECONDS).not_done
        bucket.is_reply_lost = lambda *_: False
        totals = {total for (total,) in cluster.fetch_rows("TABLE totals")}
        for index, future in enumerate(futures):
            sqlstate = future.exception() and future.exception().sqlstate
            assert sqlstate in {None, *STORE_SQLSTATES}
            assert sqlstate == "40003" or (index in totals) == (sqlstate is None)
        # Alone, a statement has the time for its own lost replies.
        bucket.is_reply_lost = is_reply_lost
        assert connections[0].execute("INSERT INTO totals VALUES (-1)").rowcount == 1


def test_slow_reply_causes_no_copy_of_an_overwrite(bucket, tmp_path):
    class SlowHandler(RequestHandler):
        def do_GET(self):
            if "/catalog/" in self.path and slow_reads:
                slow_reads.pop().wait(60)
            self.serve_request()

        def do_PUT(self):
            if self.path.endswith("/catalog_head"):
                head_writes.append(self.path)
                time.sleep(1)
            self.serve_request()

    slow_reads, head_writes, is_over, bucket.RequestHandlerClass = [], [], threading.Event(), SlowHandler
    config = ClusterConfig(worker_count=0, store=STORE_URL, environment=bucket.client_environment)
    with Cluster(config, tmp_path) as cluster, ExitStack() as stack:
        stack.callback(is_over.set)
        slow_reads.append(is_over)
        wait_until(lambda: not slow_reads, "a read is held")
        read_count = bucket.count_requests("GET", "store/catalog/")
        wait_until(
            lambda: bucket.count_requests("GET", "store/catalog/") > read_count + 5, "its copy is answered"
        )
        cluster.execute("CREATE VIEW one AS SELECT 1")
        assert len(head_writes) == 1
