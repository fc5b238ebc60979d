"""Workers whose uploads go through a proxy."""

import re
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.proxy import Proxy, forward_bytes, start_thread


class UploadProxy(Proxy):
    """Accepts each PUT of at least `min_hung_bytes` and never answers it, like a blocked gateway."""

    def __init__(self, target_port: int, min_hung_bytes: float) -> None:
        self.min_hung_bytes, self.has_hung = min_hung_bytes, threading.Event()
        super().__init__(target_port)

    def serve_connection(self, client: socket.socket) -> None:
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
                time.sleep(len(data) / self.request_rate if self.request_rate else 0)
                target.sendall(data)


@contextmanager
def start_proxied_worker(
    minio: Minio, proxy: Proxy, directory: Path, worker_count: int = 1, **options: Any
) -> Iterator[Cluster]:
    store, environment = minio.get_url(directory.name), minio.client_environment
    config = ClusterConfig(worker_count=0, store=store, environment=environment, **options)
    with proxy, Cluster(config, directory) as cluster:
        endpoint = {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        cluster.wait_for_workers([cluster.add_worker(environment=endpoint) for _ in range(worker_count)])
        yield cluster
