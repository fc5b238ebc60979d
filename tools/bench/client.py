"""PostgreSQL clients, each in its own process so that none waits for another's interpreter lock.

A query is timed around one call of libpq's PQexec, which returns once it holds the last row. The client
reports that time first and computes the result's digest afterwards, while another client takes its place.
"""

import math
import multiprocessing
import os
import time
from collections.abc import Collection, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection
from queue import Empty, LifoQueue

import psycopg
from psycopg.adapt import Transformer
from psycopg.pq import ExecStatus, Format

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


def serve_requests(pipe: Connection, conninfo: str, cores: Collection[int]) -> None:
    os.sched_setaffinity(0, cores)
    connection = psycopg.connect(conninfo, autocommit=True)
    pipe.send(None)
    while True:
        sql, is_ordered = pipe.recv()
        result = connection.pgconn.exec_(sql.encode())
        error = None if result.status == ExecStatus.TUPLES_OK else result.get_error_message()
        pipe.send((time.monotonic(), error))
        transformer = Transformer(connection)
        transformer.set_pgresult(result, set_loaders=False)
        transformer.set_loader_types([TEXT_OID] * result.nfields, Format.TEXT)
        pipe.send(compute_digest(transformer.load_rows(0, result.ntuples, tuple), is_ordered))
        result.clear()


class ClientPool:
    """Runs each query on an idle client, and starts another client when none is idle."""

    def __init__(self, conninfo: str, cores: Collection[int], initial_count: int) -> None:
        self.conninfo, self.cores = conninfo, cores
        self.context = multiprocessing.get_context("forkserver")
        self.context.set_forkserver_preload([__name__])
        self.processes: list[multiprocessing.process.BaseProcess] = []
        self.idle_pipes: LifoQueue[Connection] = LifoQueue()
        self.digest_readers = ThreadPoolExecutor(256)
        for _ in range(initial_count):
            self.idle_pipes.put(self.start_client())

    def start_client(self) -> Connection:
        pipe, child_pipe = self.context.Pipe()
        process = self.context.Process(
            target=serve_requests, args=(child_pipe, self.conninfo, self.cores), daemon=True
        )
        process.start()
        child_pipe.close()
        self.processes.append(process)
        pipe.recv()
        return pipe

    def execute(self, sql: str, is_ordered: bool, timeout_seconds: float) -> tuple[float, Future[str]]:
        """Return the monotonic time of the last row, and the digest. Raises RuntimeError on failure."""
        try:
            pipe = self.idle_pipes.get_nowait()
        except Empty:
            pipe = self.start_client()
        pipe.send((sql, is_ordered))
        if not pipe.poll(timeout_seconds):
            raise RuntimeError(f"unfinished after {timeout_seconds} s")
        finish_time, error = pipe.recv()
        digest = self.digest_readers.submit(self.read_digest, pipe)
        if error is not None:
            raise RuntimeError(error)
        return finish_time, digest

    def read_digest(self, pipe: Connection) -> str:
        digest: str = pipe.recv()
        self.idle_pipes.put(pipe)
        return digest

    def close(self) -> None:
        self.digest_readers.shutdown()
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
