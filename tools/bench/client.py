"""PostgreSQL clients, each in its own process so that none waits for another's interpreter lock.

A query is timed around one call of libpq's PQexec, which returns once it holds the last row. The client
reports that time first and computes the result's digest on another thread, while its next query runs.
"""

import math
import multiprocessing
import os
import threading
import time
import weakref
from collections.abc import Collection, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from multiprocessing.connection import Connection
from queue import Empty, LifoQueue

import psycopg
from psycopg.adapt import Transformer
from psycopg.pq import ExecStatus, Format
from psycopg.pq.abc import PGresult

from harness.digest import compute_digest
from harness.workload import Query

TEXT_OID = psycopg.postgres.types["text"].oid


@dataclass
class Sample:
    query: Query
    seconds: float
    """From submission to the last row; infinite if the query failed, was refused or did not finish."""
    error: str | None = None
    digest: Future[str] | None = None
    spilled_bytes: int | None = None
    coordinator_index: int = 0


def send_digest(digest_pipe: Connection, result: PGresult, is_ordered: bool) -> None:
    transformer = Transformer()
    transformer.set_pgresult(result, set_loaders=False)
    transformer.set_loader_types([TEXT_OID] * result.nfields, Format.TEXT)
    digest_pipe.send(compute_digest(transformer.load_rows(0, result.ntuples, tuple), is_ordered))
    result.clear()


def serve_requests(pipe: Connection, digest_pipe: Connection, conninfo: str, cores: Collection[int]) -> None:
    os.sched_setaffinity(0, cores)
    connection = psycopg.connect(conninfo, autocommit=True)
    digest_thread = ThreadPoolExecutor(1)
    pipe.send(None)
    while True:
        sql, is_ordered = pipe.recv()
        result = connection.pgconn.exec_(sql.encode())
        error = None if result.status == ExecStatus.TUPLES_OK else result.get_error_message()
        pipe.send((time.monotonic(), error))
        digest_thread.submit(send_digest, digest_pipe, result, is_ordered)


@dataclass(frozen=True)
class Client:
    pipe: Connection
    digest_pipe: Connection
    digest_reader: ThreadPoolExecutor


class ClientPool:
    """Gives each calling thread a client, and thus a session, of its own until the thread ends."""

    def __init__(self, conninfo: str, cores: Collection[int], initial_count: int) -> None:
        self.conninfo, self.cores = conninfo, cores
        self.context = multiprocessing.get_context("forkserver")
        self.context.set_forkserver_preload([__name__])
        self.processes: list[multiprocessing.process.BaseProcess] = []
        self.clients: list[Client] = []
        self.idle_clients: LifoQueue[Client] = LifoQueue()
        self.thread_state = threading.local()
        for _ in range(initial_count):
            self.idle_clients.put(self.start_client())

    def start_client(self) -> Client:
        (pipe, child_pipe), (digest_pipe, child_digest_pipe) = self.context.Pipe(), self.context.Pipe()
        arguments = (child_pipe, child_digest_pipe, self.conninfo, self.cores)
        process = self.context.Process(target=serve_requests, args=arguments, daemon=True)
        process.start()
        child_pipe.close()
        child_digest_pipe.close()
        self.processes.append(process)
        self.clients.append(client := Client(pipe, digest_pipe, ThreadPoolExecutor(1)))
        pipe.recv()
        return client

    def get_thread_client(self) -> Client:
        if not hasattr(self.thread_state, "client"):
            try:
                client = self.idle_clients.get_nowait()
            except Empty:
                client = self.start_client()
            # The thread holds the only reference to this copy.
            self.thread_state.client = replace(client)
            weakref.finalize(self.thread_state.client, self.idle_clients.put, client)
        own_client: Client = self.thread_state.client
        return own_client

    def execute(self, sql: str, is_ordered: bool, timeout_seconds: float) -> tuple[float, Future[str]]:
        """Return the monotonic time of the last row, and the digest. Raises RuntimeError on failure."""
        client = self.get_thread_client()
        client.pipe.send((sql, is_ordered))
        if not client.pipe.poll(timeout_seconds):
            # The reference keeps the busy client from becoming idle.
            self.clients.append(client)
            del self.thread_state.client
            raise RuntimeError(f"unfinished after {timeout_seconds} s")
        finish_time, error = client.pipe.recv()
        digest = client.digest_reader.submit(client.digest_pipe.recv)
        if error is not None:
            raise RuntimeError(error)
        return finish_time, digest

    def close(self) -> None:
        for client in self.clients:
            client.digest_reader.shutdown()
        for process in self.processes:
            process.kill()


@dataclass(frozen=True)
class ClusterClients:
    """Spreads clients over the coordinators, each of which has one of `pools`."""

    pools: Sequence[ClientPool]
    timeout_seconds: float

    def run_query(self, query: Query, submit_time: float, client_index: int) -> Sample:
        index = client_index % len(self.pools)
        try:
            finish_time, digest = self.pools[index].execute(query.sql, query.is_ordered, self.timeout_seconds)
        except RuntimeError as error:
            return Sample(query, math.inf, error=str(error), coordinator_index=index)
        return Sample(query, finish_time - submit_time, digest=digest, coordinator_index=index)
