"""Known issues of a store that loses replies, or that an earlier release still serves."""

import json
import os
import random
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace
from urllib.request import urlopen

import psycopg
import pytest
from known_issues import check_equal, check_within, deterministic_issue, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket, RequestHandler


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
@deterministic_issue
def test_old_coordinator_refuses_a_dropped_user(tmp_path):
    config = ClusterConfig(worker_count=0, admin_password="admin-password")
    old_config = replace(
        config, binary_directory=os.environ["HARNESS_FORMAT_1_BINARY_DIRECTORY"], creates_store=False
    )
    with Cluster(old_config, tmp_path) as cluster:
        cluster.execute("CREATE USER alex PASSWORD 'alex-password'")
        cluster.add_coordinator(binary_directory=None).execute("DROP USER alex")

        def is_login_refused():
            try:
                cluster.connect("alex", password="alex-password").close()
            except psycopg.OperationalError:
                return True

        check_within(is_login_refused, "the old coordinator refuses the login", 10)


class LossyHandler(RequestHandler):
    """Applies every request, and leaves a share of them unanswered."""

    def serve_request(self):
        if self.server.rng.random() >= self.server.loss_probability:
            return super().serve_request()
        with open(os.devnull, "wb") as sink:
            original, self.wfile = self.wfile, sink
            super().serve_request()
            self.wfile = original
        # The client closes the connection at its timeout.
        self.rfile.read()
        self.close_connection = True

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request


@intermittent_issue
def test_lost_replies_stall_no_write(data, tmp_path):
    statements = [f"INSERT INTO totals SELECT max(value + {index}) FROM numbers" for index in range(16)]
    with MemoryBucket() as bucket, ThreadPoolExecutor(len(statements)) as executor:
        bucket.RequestHandlerClass, bucket.rng, bucket.loss_probability = LossyHandler, random.Random(1), 0
        config = ClusterConfig(data, store="s3://bucket/store", environment=bucket.client_environment)
        with Cluster(config, tmp_path) as cluster:
            cluster.execute("CREATE TABLE totals (total bigint)")
            connections = [cluster.connect(f"user_{index}") for index in range(len(statements))]
            bucket.loss_probability = 0.3
            wait(map(executor.submit, [client.execute for client in connections], statements), 62)
            # Unlike `system.queries`, this does not read the store.
            with urlopen(f"http://127.0.0.1:{cluster.coordinators[0].http_port}/api/queries") as response:
                queries = json.load(response)["live"]
            stalled = [
                query for query in queries if query["attempt_count"] == 1 and query["total_ms"] > 61_000
            ]
            check_equal(len(stalled), 0)


@intermittent_issue
def test_throttled_commit_ends_within_a_minute(tmp_path):
    with MemoryBucket() as bucket, ThreadPoolExecutor() as executor:
        config = ClusterConfig(
            worker_count=1, store="s3://bucket/store", environment=bucket.client_environment
        )
        with Cluster(config, tmp_path) as cluster:
            connection = cluster.connect()
            bucket.intercept_request = lambda method, key, _: (
                (503, "SlowDown") if method == "PUT" and key.startswith("store/catalog/") else None
            )
            future = executor.submit(connection.execute, "CREATE TABLE fees (id int)")
            check_within(future.done, "the commit ends", 60)
