"""Polls a cluster's system tables and the kernel's counters during one run.

Polling is necessary: `system.queries` keeps only the last queries, and counters end with their process.
"""

import re
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from psycopg.rows import dict_row

from harness.cluster import Cluster
from harness.process import read_cpu_seconds, read_peak_rss_bytes, read_proc_field, read_written_bytes

QUERIES_SQL = """SELECT query_id, sql, state, attempt_count, retry_reason,
    coalesce(spilled_bytes, 0) AS spilled_bytes FROM system.queries"""
ATTEMPTS_SQL = """SELECT query_id, attempt_count FROM system.queries
    WHERE state = 'running' OR state = 'finished' AND attempt_count > 1"""
STATE_INTERVAL_SECONDS = 0.2
COUNTER_INTERVAL_SECONDS = 2


@dataclass
class QueryRecord:
    sql: str
    state: str
    attempt_count: int
    retry_reason: str | None
    spilled_bytes: int


@dataclass
class ClusterSummary:
    spilled_bytes: int
    restart_count: int
    max_attempt_count: int
    retry_reasons: Counter[str]
    """The number of restarted queries, by the reason of their last restart."""
    inactive_states: dict[str, list[str]]
    """The states other than `active` in which each worker was seen."""
    worker_counters: dict[str, dict[str, float]]
    fault_events: list[tuple[float, str]] = field(default_factory=list)
    """Seconds from the start of the run, and what was injected."""
    recovery_seconds: list[float] = field(default_factory=list)


class ClusterMonitor:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.queries: dict[str, QueryRecord] = {}
        # When each attempt was first seen running, by query id and attempt number.
        self.attempt_times: defaultdict[str, dict[int, float]] = defaultdict(dict)
        self.inactive_states: defaultdict[str, set[str]] = defaultdict(set)
        self.names_by_pid: dict[int, str] = {}
        # By pid, counter name and connection. The connection is empty for a counter of the whole process.
        self.counters: dict[tuple[int, str, str], float] = {}
        self.peak_rss_bytes = 0
        self.poll_queries()
        self.poll_processes()
        self.poll_connections()
        self.initial_query_ids, self.initial_counters = set(self.queries), dict(self.counters)

    def poll_processes(self) -> None:
        for process in self.cluster.processes:
            pid = process.pid
            self.names_by_pid[pid] = process.log_path.stem
            # A fault can end the process at any time. A zombie's status has no VmHWM.
            with suppress(FileNotFoundError, ProcessLookupError, PermissionError, KeyError):
                self.counters[pid, "cpu_seconds", ""] = read_cpu_seconds(pid)
                self.counters[pid, "written_bytes", ""] = read_written_bytes(pid)
                self.counters[pid, "read_bytes", ""] = read_proc_field(pid, "io", "read_bytes")
                if process in self.cluster.workers:
                    self.peak_rss_bytes = max(self.peak_rss_bytes, read_peak_rss_bytes(pid))

    def poll_connections(self) -> None:
        command = ["ss", "--tcp", "--info", "--numeric", "--processes", "--oneline", "--no-header"]
        for line in subprocess.check_output(command, text=True).splitlines():
            if (owner := re.search(r"pid=(\d+)", line)) and (pid := int(owner[1])) in self.names_by_pid:
                addresses = " ".join(line.split()[3:5])
                for direction, byte_count in re.findall(r"bytes_(sent|received):(\d+)", line):
                    self.counters[pid, f"{direction}_bytes", addresses] = int(byte_count)

    def poll_queries(self) -> None:
        for coordinator in self.cluster.coordinators:
            for query_id, *columns in coordinator.fetch_rows(QUERIES_SQL):
                self.queries[query_id] = QueryRecord(*columns)

    def poll_attempts(self) -> None:
        for coordinator in self.cluster.coordinators:
            for query_id, attempt_count in coordinator.fetch_rows(ATTEMPTS_SQL):
                self.attempt_times[query_id].setdefault(attempt_count, time.monotonic())

    def poll_workers(self) -> None:
        self.poll_processes()
        for coordinator in self.cluster.coordinators:
            with coordinator.connect() as connection:
                cursor = connection.cursor(row_factory=dict_row)
                workers = cursor.execute("SELECT * FROM system.workers").fetchall()
            # A baseline build has no weights.
            for pid, state, weight in [(row["pid"], row["state"], row.get("weight", 1)) for row in workers]:
                if state == "active" and weight < 1:
                    state = "reduced weight" if weight else "excluded"
                if state != "active" and pid in self.names_by_pid:
                    self.inactive_states[self.names_by_pid[pid]].add(state)

    @contextmanager
    def poll_in_background(self, should_time_attempts: bool) -> Iterator[None]:
        has_ended = threading.Event()

        def repeat_poll(poll: Callable[[], None], interval_seconds: float) -> None:
            while not has_ended.wait(interval_seconds):
                poll()

        intervals = {
            self.poll_workers: STATE_INTERVAL_SECONDS,
            self.poll_connections: COUNTER_INTERVAL_SECONDS,
            self.poll_queries: COUNTER_INTERVAL_SECONDS,
        }
        if should_time_attempts:
            intervals[self.poll_attempts] = STATE_INTERVAL_SECONDS
        with ThreadPoolExecutor(len(intervals)) as executor:
            outcomes = {
                poll: executor.submit(repeat_poll, poll, seconds) for poll, seconds in intervals.items()
            }
            try:
                yield
            finally:
                has_ended.set()
        for poll, outcome in outcomes.items():
            outcome.result()
            poll()

    def sum_counters(self, process_name: str | None = None) -> defaultdict[str, float]:
        """Return each counter's increase in `process_name` across its restarts, or in all processes."""
        totals: defaultdict[str, float] = defaultdict(float)
        for key, value in self.counters.items():
            pid, counter_name, _ = key
            if process_name in (None, self.names_by_pid[pid]):
                totals[counter_name] += value - self.initial_counters.get(key, 0)
        return totals

    def list_queries(self) -> list[QueryRecord]:
        return [query for query_id, query in self.queries.items() if query_id not in self.initial_query_ids]

    def list_attempt_times(self) -> list[dict[int, float]]:
        return [
            self.attempt_times[query_id] for query_id in self.attempt_times.keys() - self.initial_query_ids
        ]

    def summarize_cluster(self) -> ClusterSummary:
        queries = self.list_queries()
        restarted = [query for query in queries if query.attempt_count > 1]
        worker_names = [worker.log_path.stem for worker in self.cluster.workers]
        return ClusterSummary(
            spilled_bytes=sum(query.spilled_bytes for query in queries),
            restart_count=sum(query.attempt_count - 1 for query in restarted),
            max_attempt_count=max((query.attempt_count for query in queries), default=0),
            retry_reasons=Counter(str(query.retry_reason) for query in restarted),
            inactive_states={name: sorted(states) for name, states in sorted(self.inactive_states.items())},
            worker_counters={name: self.sum_counters(name) for name in worker_names},
        )


def compute_recovery_seconds(attempt_times: list[dict[int, float]], fault_time: float) -> list[float]:
    """Return the seconds from `fault_time` until each interrupted query ran again, in ascending order.

    `attempt_times` has each query's times by attempt number. A query counts as interrupted if it restarted
    after the fault, and had started before the first such restart, when the fault was still undetected.
    """
    restarts = []
    for times in attempt_times:
        if restart_times := [each for attempt, each in times.items() if attempt > 1 and each > fault_time]:
            restarts.append((min(restart_times), min(times.values())))
    restarts.sort()
    return [
        restart_time - fault_time for restart_time, start_time in restarts if start_time <= restarts[0][0]
    ]
