"""A TCP proxy on loopback that can hold up either direction, as a network partition does."""

import math
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Self

from harness.cluster import Cluster
from harness.process import Process, find_free_port


def start_thread(function: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


class SharedRateLimit:
    """Limits the total rate of several connections, which it serves in order of arrival."""

    CHUNK_BYTES = 2048

    def __init__(self) -> None:
        self.bytes_per_second = math.inf
        self.byte_count = 0
        self.next_time = 0.0
        self.lock = threading.Lock()

    def acquire_bytes(self, byte_count: int) -> None:
        with self.lock:
            self.byte_count += byte_count
            self.next_time = max(self.next_time, time.monotonic()) + byte_count / self.bytes_per_second
            send_time = self.next_time
        time.sleep(max(0, send_time - time.monotonic()))


class Proxy:
    """Forwards `port` to `target_port`. During a cut, neither bytes nor a close get through.

    Bytes for the target are delayed by `delay_seconds`. `request_rate` and `reply_rate` limit the bytes a
    second to and from the target, on each connection that is opened after they are set. `reply_limit`
    limits the replies of all such connections together.
    """

    def __init__(self, target_port: int, delay_seconds: float = 0) -> None:
        self.target_port, self.delay_seconds = target_port, delay_seconds
        self.request_rate: int | None = None
        self.reply_rate: int | None = None
        self.reply_limit: SharedRateLimit | None = None
        self.connection_count = 0
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=socket.SOMAXCONN)
        self.port: int = self.listener.getsockname()[1]
        self.passes_to_target, self.passes_from_target = threading.Event(), threading.Event()
        self.heal()
        start_thread(self.accept_connections)

    def cut(self, *, to_target: bool = True, from_target: bool = True) -> None:
        if to_target:
            self.passes_to_target.clear()
        if from_target:
            self.passes_from_target.clear()

    def heal(self) -> None:
        self.passes_to_target.set()
        self.passes_from_target.set()

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                start_thread(self.serve_connection, self.listener.accept()[0])
                self.connection_count += 1

    def serve_connection(self, client: socket.socket) -> None:
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            replies = threading.Thread(
                target=forward_bytes,
                args=(target, client, self.passes_from_target, 0, self.reply_rate, self.reply_limit),
                daemon=True,
            )
            replies.start()
            forward_bytes(client, target, self.passes_to_target, self.delay_seconds, self.request_rate)
            replies.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.heal()
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


def forward_bytes(
    source: socket.socket,
    destination: socket.socket,
    passes: threading.Event,
    delay_seconds: float = 0,
    rate: int | None = None,
    limit: SharedRateLimit | None = None,
) -> None:
    chunk_bytes = limit.CHUNK_BYTES if limit else rate or 1 << 18
    with suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while (data := source.recv(chunk_bytes)) and passes.wait():
            if limit:
                limit.acquire_bytes(len(data))
            if delay_seconds:
                time.sleep(delay_seconds)
            destination.sendall(data)
            if rate:
                time.sleep(len(data) / rate)
    passes.wait()
    with suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def add_proxied_worker(cluster: Cluster) -> tuple[Process, Proxy]:
    """Add a worker that its peers reach through the returned proxy, which the caller closes.

    Either worker of a pair may open the pair's connection, so cutting the pair takes both their proxies.
    """
    proxy = Proxy(find_free_port())
    worker = cluster.add_worker(f"--exchange-port={proxy.target_port}", f"--advertise=127.0.0.1:{proxy.port}")
    cluster.wait_for_workers([worker])
    return worker, proxy


def add_worker_with_s3_proxy(cluster: Cluster, s3_port: int, delay_seconds: float = 0) -> Proxy:
    """Add a worker that reaches the S3 server through the returned proxy, which the caller closes."""
    proxy = Proxy(s3_port, delay_seconds)
    worker = cluster.add_worker(environment={"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"})
    cluster.wait_for_workers([worker])
    return proxy


class HoldingProxy(Proxy):
    """Holds each request that has `marker`, until `passes_to_target` is set."""

    def __init__(self, target_port: int, marker: bytes) -> None:
        self.marker, self.has_request = marker, threading.Event()
        super().__init__(target_port)
        self.cut(from_target=False)

    def serve_connection(self, client: socket.socket) -> None:
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 16):
                if self.marker in data:
                    self.has_request.set()
                    self.passes_to_target.wait()
                target.sendall(data)


class LosingProxy(Proxy):
    """Forwards the first PUT request that has `marker`, and closes its connection before the reply."""

    def __init__(self, target_port: int, marker: bytes) -> None:
        self.marker, self.has_lost_reply = marker, False
        super().__init__(target_port)

    def serve_connection(self, client: socket.socket) -> None:
        is_marked = threading.Event()

        def forward_replies() -> None:
            with suppress(OSError):
                while (data := target.recv(1 << 16)) and not is_marked.is_set():
                    client.sendall(data)
                client.shutdown(socket.SHUT_RDWR)

        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_replies)
            while data := client.recv(1 << 16):
                if data.startswith(b"PUT") and self.marker in data and not self.has_lost_reply:
                    self.has_lost_reply = True
                    is_marked.set()
                target.sendall(data)
