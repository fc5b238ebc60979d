"""Concurrent commits while a few of S3's replies stop after their headers."""

import itertools
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from known_issues import check_at_most, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import Proxy, forward_bytes, start_thread

SESSION_COUNT = 16
LOAD_SECONDS = 80
STALL_INTERVAL = 100


class StallingProxy(Proxy):
    """Once `is_faulty`, stops one reply in `STALL_INTERVAL` after its headers."""

    is_faulty = False

    def __init__(self, target_port):
        self.reply_numbers = itertools.count(1)
        super().__init__(target_port)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(forward_bytes, client, target, self.passes_to_target)
            is_stalled = False
            while data := target.recv(1 << 16):
                if data.startswith(b"HTTP/") and self.is_faulty and not is_stalled:
                    head, separator, body = data.partition(b"\r\n\r\n")
                    is_stalled = bool(body) and next(self.reply_numbers) % STALL_INTERVAL == 0
                    if is_stalled:
                        client.sendall(head + separator)
                if not is_stalled:
                    client.sendall(data)


@intermittent_issue
def test_stalled_bodies_delay_no_insert_by_a_minute(minio, tmp_path):
    with StallingProxy(minio.port) as proxy:
        environment = minio.client_environment | {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(store=minio.get_url(tmp_path.name), environment=environment)
        with Cluster(config, tmp_path, coordinator_count=2) as cluster:
            cluster.execute("CREATE TABLE scans (id integer)")
            proxy.is_faulty, deadline = True, time.monotonic() + LOAD_SECONDS

            def measure_inserts(index):
                durations = []
                with cluster.coordinators[index % 2].connect() as connection:
                    while (start_time := time.monotonic()) < deadline:
                        fetch_rows_or_sqlstate(connection, f"INSERT INTO scans VALUES ({index})")
                        durations.append(time.monotonic() - start_time)
                return durations

            with ThreadPoolExecutor(SESSION_COUNT) as pool:
                futures = [pool.submit(measure_inserts, index) for index in range(SESSION_COUNT)]
                time.sleep(LOAD_SECONDS)
                proxy.is_faulty = False
            check_at_most(max(duration for future in futures for duration in future.result()), 60)
