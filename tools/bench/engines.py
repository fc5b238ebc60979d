"""The two engines behind one interface: run a query, and report the resources used so far."""

import math
import os
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import duckdb

from bench.client import ClientPool
from harness.cluster import Cluster
from harness.process import read_cpu_seconds, read_peak_rss_bytes, read_written_bytes
from harness.reference import connect_duckdb
from harness.workload import Query

PLIMSOLL, BASELINE, DUCKDB = "plimsoll", "baseline", "duckdb"


@dataclass
class Sample:
    query: Query
    seconds: float
    """From submission to the last row; infinite if the query failed, was refused or did not finish."""
    error: str | None = None
    digest: Future[str] | None = None
    spilled_bytes: int | None = None


@dataclass(frozen=True)
class Usage:
    cpu_seconds: float
    written_bytes: int
    peak_rss_bytes: int
    """DuckDB's process, or the largest of Plimsoll's workers."""


class Engine(Protocol):
    name: str

    def run_query(self, query: Query, submit_time: float) -> Sample: ...

    def read_usage(self) -> Usage: ...

    def record_spilled_bytes(self, samples: list[Sample]) -> None: ...


class PlimsollEngine:
    def __init__(self, name: str, cluster: Cluster, clients: ClientPool, timeout_seconds: float) -> None:
        self.name = name
        self.cluster, self.clients, self.timeout_seconds = cluster, clients, timeout_seconds
        self.usage_by_pid: dict[int, Usage] = {}

    def run_query(self, query: Query, submit_time: float) -> Sample:
        try:
            finish_time, digest = self.clients.execute(query.sql, query.is_ordered, self.timeout_seconds)
        except RuntimeError as error:
            return Sample(query, math.inf, error=str(error))
        return Sample(query, finish_time - submit_time, digest=digest)

    def read_usage(self) -> Usage:
        """Sum over all processes, keeping the last reading of those that have exited."""
        for process in (*self.cluster.coordinators, *self.cluster.workers):
            if process.is_running():
                peak_rss_bytes = read_peak_rss_bytes(process.pid) if process in self.cluster.workers else 0
                self.usage_by_pid[process.pid] = Usage(
                    read_cpu_seconds(process.pid), read_written_bytes(process.pid), peak_rss_bytes
                )
        usages = self.usage_by_pid.values()
        return Usage(
            sum(usage.cpu_seconds for usage in usages),
            sum(usage.written_bytes for usage in usages),
            max(usage.peak_rss_bytes for usage in usages),
        )

    def record_spilled_bytes(self, samples: list[Sample]) -> None:
        """Copy `spilled_bytes` to the samples that `system.queries` still lists."""
        rows = self.cluster.fetch_rows(
            "SELECT sql, spilled_bytes FROM system.queries WHERE state = 'finished'"
        )
        spilled_bytes_by_sql: dict[str, int] = dict(rows)
        for sample in samples:
            sample.spilled_bytes = spilled_bytes_by_sql.get(sample.query.sql)

    def kill_worker(self) -> None:
        self.read_usage()
        self.cluster.workers[-1].kill()

    def restore_worker(self) -> None:
        self.cluster.workers[-1].start()
        self.cluster.wait_for_workers(self.cluster.workers)


def create_pinned_executor(thread_count: int, cores: Collection[int]) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, initializer=os.sched_setaffinity, initargs=(0, cores))


def connect_pinned_duckdb(data_directory: Path, cores: Collection[int]) -> duckdb.DuckDBPyConnection:
    """Open DuckDB with one thread a core; its threads inherit the affinity of the thread that opens it."""
    with create_pinned_executor(1, cores) as executor:
        return executor.submit(connect_duckdb, data_directory, len(cores)).result()


class DuckDbEngine:
    """DuckDB in this process, behind a FIFO queue that admits `concurrency_limit` queries at a time."""

    def __init__(
        self, connection: duckdb.DuckDBPyConnection, cores: Collection[int], concurrency_limit: int
    ) -> None:
        self.name = f"{DUCKDB} x{concurrency_limit}"
        self.connection = connection
        self.executor = create_pinned_executor(concurrency_limit, cores)

    def run_query(self, query: Query, submit_time: float) -> Sample:
        def execute() -> float:
            self.connection.cursor().sql(query.sql).to_arrow_table()
            return time.monotonic()

        try:
            return Sample(query, self.executor.submit(execute).result() - submit_time)
        except duckdb.Error as error:
            return Sample(query, math.inf, error=str(error))

    def read_usage(self) -> Usage:
        return Usage(time.process_time(), read_written_bytes(os.getpid()), read_peak_rss_bytes(os.getpid()))

    def record_spilled_bytes(self, samples: list[Sample]) -> None:
        """DuckDB is uncapped; whatever it spills shows in `Usage.written_bytes`."""
