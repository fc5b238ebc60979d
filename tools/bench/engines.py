"""The two engines behind one interface: run a load, and report its samples and the resources used."""

import math
import os
import time
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import duckdb

from bench.client import ClusterClients, Sample
from bench.loads import Load
from bench.monitor import ClusterMonitor, ClusterSummary, compute_recovery_seconds
from faults.lasting import Fault, FaultDriver
from faults.network import PrivateNetwork
from harness.cluster import Cluster
from harness.process import read_peak_rss_bytes, read_proc_field, read_written_bytes
from harness.reference import connect_duckdb
from harness.workload import Query

PLIMSOLL, BASELINE, DUCKDB = "plimsoll", "baseline", "duckdb"
# The engine's name for each value of `--partition-cache`.
CACHE_ENGINE_NAMES = {"empty": PLIMSOLL, "warm": "warm", "off": "uncached"}


@dataclass(frozen=True)
class Run:
    engine_name: str
    samples: list[Sample]
    wall_seconds: float
    cpu_seconds: float
    written_bytes: int
    read_bytes: int
    exchanged_bytes: int
    """What the workers sent over the network."""
    peak_rss_bytes: int
    """DuckDB's process, or the largest of Plimsoll's workers."""
    cluster: ClusterSummary | None = None


class Engine(Protocol):
    name: str

    def measure_load(self, load: Load, fault: Fault | None = None) -> Run: ...


class PlimsollEngine:
    def __init__(
        self, name: str, cluster: Cluster, clients: ClusterClients, network: PrivateNetwork | None
    ) -> None:
        self.name, self.cluster, self.clients, self.network = name, cluster, clients, network

    def measure_load(self, load: Load, fault: Fault | None = None) -> Run:
        monitor = ClusterMonitor(self.cluster)
        with (
            FaultDriver(fault, self.cluster, self.network).apply_fault()
            if fault
            else nullcontext() as events,
            monitor.poll_in_background(should_time_attempts=fault is not None),
        ):
            start_time = time.monotonic()
            samples = load.run_queries(self.clients.run_query)
            wall_seconds = time.monotonic() - start_time
        finished = (query for query in monitor.list_queries() if query.state == "finished")
        spilled_bytes_by_sql = {query.sql: query.spilled_bytes for query in finished}
        for sample in samples:
            sample.spilled_bytes = spilled_bytes_by_sql.get(sample.query.sql)
            if sample.digest:
                sample.digest.result()
        summary, totals = monitor.summarize_cluster(), monitor.sum_counters()
        if events:
            summary.fault_events = [(max(0, event.time - start_time), event.description) for event in events]
            summary.recovery_seconds = compute_recovery_seconds(monitor.list_attempt_times(), events[0].time)
        return Run(
            self.name,
            samples,
            wall_seconds,
            totals["cpu_seconds"],
            int(totals["written_bytes"]),
            int(totals["read_bytes"]),
            int(sum(counters["sent_bytes"] for counters in summary.worker_counters.values())),
            monitor.peak_rss_bytes,
            summary,
        )


def create_pinned_executor(thread_count: int, cores: Collection[int]) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, initializer=os.sched_setaffinity, initargs=(0, cores))


def connect_pinned_duckdb(data_directory: Path, cores: Collection[int]) -> duckdb.DuckDBPyConnection:
    """Open DuckDB with one thread a core; its threads inherit the affinity of the thread that opens it."""
    with create_pinned_executor(1, cores) as executor:
        return executor.submit(connect_duckdb, data_directory, len(cores)).result()


def load_duckdb_tables(connection: duckdb.DuckDBPyConnection, database_path: Path) -> None:
    """Copy each view's rows into a table in DuckDB's own format, and make the view read that."""
    names = [name for (name,) in connection.execute("SHOW TABLES").fetchall()]
    connection.execute(f"ATTACH '{database_path}' AS loaded")
    for name in names:
        connection.execute(f"CREATE TABLE loaded.{name} AS FROM {name}")
        connection.execute(f"CREATE OR REPLACE VIEW {name} AS FROM loaded.{name}")
    connection.execute("CHECKPOINT loaded")


class DuckDbEngine:
    """DuckDB in this process, behind a FIFO queue that admits `concurrency_limit` queries at a time."""

    def __init__(
        self, connection: duckdb.DuckDBPyConnection, cores: Collection[int], concurrency_limit: int
    ) -> None:
        self.name = f"{DUCKDB} x{concurrency_limit}"
        self.connection = connection
        self.executor = create_pinned_executor(concurrency_limit, cores)

    def run_query(self, query: Query, submit_time: float, _client_index: int) -> Sample:
        def execute() -> float:
            self.connection.cursor().sql(query.sql).to_arrow_table()
            return time.monotonic()

        try:
            return Sample(query, self.executor.submit(execute).result() - submit_time)
        except duckdb.Error as error:
            return Sample(query, math.inf, error=str(error))

    def measure_load(self, load: Load, fault: Fault | None = None) -> Run:
        """DuckDB has no workers, so `fault` does not apply. What it spills shows in `written_bytes`."""
        pid = os.getpid()
        initial_cpu_seconds, initial_written_bytes = time.process_time(), read_written_bytes(pid)
        initial_read_bytes, start_time = read_proc_field(pid, "io", "read_bytes"), time.monotonic()
        samples = load.run_queries(self.run_query)
        return Run(
            self.name,
            samples,
            time.monotonic() - start_time,
            time.process_time() - initial_cpu_seconds,
            read_written_bytes(pid) - initial_written_bytes,
            read_proc_field(pid, "io", "read_bytes") - initial_read_bytes,
            0,
            read_peak_rss_bytes(pid),
        )
