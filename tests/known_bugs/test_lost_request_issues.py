"""One S3 request that gets no reply and has no effect, as on a connection that a firewall has dropped."""

import re
import socket
import threading
from contextlib import suppress

import pytest
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import Proxy, forward_bytes, start_thread

COMPLETION_PATTERN = rb"POST \S*uploadId="


class RequestDroppingProxy(Proxy):
    """Discards the first request that matches `pattern`, and all later bytes of its connection."""

    def __init__(self, target_port, pattern):
        self.pattern, self.has_dropped = pattern, threading.Event()
        super().__init__(target_port)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            is_dropping = False
            while data := client.recv(1 << 16):
                if re.match(self.pattern, data) and not self.has_dropped.is_set():
                    self.has_dropped.set()
                    is_dropping = True
                if not is_dropping:
                    target.sendall(data)


@intermittent_issue
@pytest.mark.parametrize("is_export", [True, False], ids=["export", "query_result"])
def test_lost_completion_request_is_repeated(minio, data, tmp_path, is_export):
    with RequestDroppingProxy(minio.port, COMPLETION_PATTERN) as proxy:
        environment = minio.client_environment | {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(data, 1, store=minio.get_url(tmp_path.name), environment=environment)
        with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
            if is_export:
                sql, expected = "COPY (SELECT max(value) FROM numbers) TO 'rows.csv'", None
            else:
                connection.execute("SELECT value FROM numbers")
                query_id = cluster.fetch_value(
                    "SELECT query_id FROM system.queries WHERE sql = 'SELECT value FROM numbers'"
                )
                sql, expected = f"SELECT max(value) FROM query_result('{query_id}')", [(299_999,)]
            outcome = fetch_rows_or_sqlstate(connection, sql)
            assert proxy.has_dropped.is_set()
            check_equal(outcome, expected)
