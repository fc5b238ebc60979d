"""Each fault of one worker, on a wide cluster, with each kind of store and each shape of long query.

A case has a cluster of its own and runs one query at a time, so that no other query reveals the faulty worker
to the scheduler. The queries are long because S3 delivers their table slowly, so they need little CPU time.
"""

import json
import math
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import astuple, dataclass
from itertools import product
from pathlib import Path

import duckdb

from faults.clients import Session
from faults.injection import stop_process
from faults.record import Request
from faults.release import RELEASE_SECONDS, wait_for_release
from faults.rules import RECOVERY_SECONDS
from faults.statements import compute_expected_digests
from faults.testbed import NAMESPACE_COMMAND, Testbed
from faults.worker_faults import (
    PAIR_FAULT,
    RECURRING_FAULTS,
    WorkerFault,
    get_next_worker,
    select_worker_faults,
)
from harness.cluster import ClusterConfig
from harness.process import Process, wait_until
from harness.proxy import SharedRateLimit, start_thread

QUERIES = {
    # Workers first talk to each other when their scans end: all to one, or all to all.
    "gather": "SELECT count(*), sum(amount) FROM events",
    "all-to-all": "SELECT key, count(*), sum(amount) FROM events GROUP BY key",
    # Workers exchange rows and spill from the start.
    "join": "SELECT count(*), sum(amount), max(label) FROM events JOIN labels USING (key)",
}
# The `--drain-timeout` of each. With the shorter one, every drain restarts the query.
ROLLING_RESTARTS = {"rolling restart": 60, "rolling restart with short drains": 1}
WORKER_COUNT = 16
ROLLING_WORKER_COUNT = 20
MIN_QUERY_SECONDS = 16
QUERIES_PER_FAULT = 2
# The first report of a link does not tell which end is faulty, so a healthy worker may be excluded for 8 s.
MAX_EXCLUSION_SECONDS = 15


@dataclass(frozen=True)
class Case:
    store_kind: str
    query_name: str
    fault_name: str

    def __str__(self) -> str:
        return f"{self.store_kind}, {self.query_name}, {self.fault_name}"


def select_faults(store_kind: str) -> dict[str, WorkerFault]:
    return select_worker_faults(store_kind, has_s3_tables=True) | RECURRING_FAULTS


def write_tables(directory: Path) -> None:
    keys = "SELECT i // 32 AS key, {} FROM range({{0}} * 32000, ({{0}} + 1) * 32000, {}) AS t(i)"
    templates = {
        "events": keys.format("(hash(i) % 256)::int AS amount", 1),
        "labels": keys.format("repeat('x', 200) || i AS label", 32),
    }
    for name, template in templates.items():
        (directory / name).mkdir()
        for index in range(64):
            duckdb.execute(f"COPY ({template.format(index)}) TO '{directory}/{name}/{index}.parquet'")


class CaseRunner:
    def __init__(
        self, case: Case, data_directory: Path, directory: Path, seed: int, stack: ExitStack
    ) -> None:
        self.case, self.sql, self.rng = case, QUERIES[case.query_name], random.Random(f"{seed} {case}")
        self.expected_digest = compute_expected_digests(data_directory, [self.sql])[self.sql]
        config = ClusterConfig(
            data=data_directory,
            worker_count=ROLLING_WORKER_COUNT if case.fault_name in ROLLING_RESTARTS else WORKER_COUNT,
            thread_count=1,
            worker_arguments=[
                f"--refusal-probability={1 if 'spill' in case.fault_name else 0.02}",
                f"--drain-timeout={ROLLING_RESTARTS.get(case.fault_name, 1)}",
            ],
        )
        self.table_limit = SharedRateLimit()
        self.testbed = Testbed(config, directory, stack, case.store_kind, self.table_limit)
        self.cluster = self.testbed.cluster
        self.faulty_workers: list[Process] = []
        self.exclusion_start_times: dict[Process, float] = {}
        self.exclusion_seconds: Counter[str] = Counter()
        self.requests: list[Request] = []
        self.violations: list[str] = []

    def run_case(self) -> None:
        self.finish_query(self.start_query())
        self.table_limit.bytes_per_second = self.table_limit.byte_count / (MIN_QUERY_SECONDS + 2)
        self.requests.clear()
        request = self.start_query()
        wait_until(lambda: self.refresh_attempts(request), "the query is running")
        time.sleep(self.rng.uniform(0, MIN_QUERY_SECONDS * 0.75))
        if self.case.fault_name in ROLLING_RESTARTS:
            self.run_rolling_restart(request)
        else:
            self.run_fault(request)
        self.cluster.wait_until_whole()
        self.faulty_workers = []
        self.check_release()
        self.cluster.check_memory_cap()
        if (
            seconds := min((each.get_seconds() for each in self.requests), default=math.inf)
        ) < MIN_QUERY_SECONDS:
            self.violations.append(f"a query took only {seconds:.1f} s")
        for name, seconds in self.exclusion_seconds.items():
            if seconds > MAX_EXCLUSION_SECONDS:
                self.violations.append(f"the healthy {name} was excluded for {seconds} s")

    def run_fault(self, request: Request) -> None:
        """The fault stays until the interrupted query and a later one have ended and are released."""
        worker = self.rng.choice(self.cluster.workers)
        peers = [get_next_worker(self.cluster, worker)] if self.case.fault_name == PAIR_FAULT else []
        self.faulty_workers = [worker, *peers]
        print(f"The fault targets {worker.log_path.stem}", flush=True)
        inject_fault = select_faults(self.case.store_kind)[self.case.fault_name]
        with closing(inject_fault(self.testbed, worker)) as injection:
            next(injection)
            for index in range(QUERIES_PER_FAULT):
                self.finish_query(self.start_query() if index else request)
                self.check_release()

    def run_rolling_restart(self, request: Request) -> None:
        def restart_workers() -> None:
            for worker in self.cluster.workers:
                self.faulty_workers = [worker]
                list(stop_process(worker))
                self.cluster.wait_for_workers([worker])

        with ThreadPoolExecutor(1) as executor:
            restart = executor.submit(restart_workers)
            self.finish_query(request)
            while not restart.done():
                self.finish_query(self.start_query())
            restart.result()

    def start_query(self) -> Request:
        session = Session(self.cluster.coordinators[0], self.requests.append)
        request = session.begin_request(self.sql)
        start_thread(session.run_query, request, "SET force_distribution = hash")
        return request

    def refresh_attempts(self, request: Request) -> int:
        sql = f"SELECT attempt_count, retry_reason FROM system.queries WHERE query_id = '{request.query_id}'"
        for attempt_count, retry_reason in self.cluster.fetch_rows(sql) if request.query_id else []:
            request.record_attempts(attempt_count, retry_reason)
        return len(request.attempt_times)

    def refresh_exclusions(self) -> None:
        sql = "SELECT pid FROM system.workers WHERE state = 'active' AND weight = 0"
        excluded_rows, now = self.cluster.fetch_rows(sql), time.monotonic()
        for worker in self.cluster.workers:
            if worker not in self.faulty_workers and (worker.pid,) in excluded_rows:
                seconds = round(now - self.exclusion_start_times.setdefault(worker, now))
                self.exclusion_seconds |= {worker.log_path.stem: seconds}
            else:
                self.exclusion_start_times.pop(worker, None)

    def finish_query(self, request: Request) -> None:
        while request.end_time is None:
            time.sleep(0.5)
            self.refresh_attempts(request)
            self.refresh_exclusions()
            if time.monotonic() > max([request.start_time, *request.attempt_times]) + RECOVERY_SECONDS:
                raise TimeoutError(f"not ended or retried for {RECOVERY_SECONDS} s: {request}")
        if request.error:
            self.violations.append(f"a query failed with {request.sqlstate}: {request.error}")
        elif request.digest != self.expected_digest:
            self.violations.append(f"wrong answer: {request}")

    def check_release(self) -> None:
        workers = [worker for worker in self.cluster.workers if worker not in self.faulty_workers]
        if holders := wait_for_release(self.testbed, self.cluster.coordinators, workers):
            self.violations.append(f"{RELEASE_SECONDS} s after a query's end, {holders} hold memory or files")


def list_cases(store_kinds: list[str], query_names: list[str], fault_names: list[str]) -> list[Case]:
    """An empty list selects all queries or all faults."""
    return [
        Case(store_kind, query_name, fault_name)
        for store_kind, query_name in product(store_kinds, query_names or QUERIES)
        for fault_name in [*ROLLING_RESTARTS, *select_faults(store_kind)]
        if fault_name in fault_names or not fault_names
    ]


def run_matrix(
    module: str, cases: list[Case], data_directory: Path, directory: Path, seed: int, job_count: int
) -> int:
    """Run each case through `module`, in namespaces of its own. Return the number that have failed."""

    def run_subprocess(case: Case) -> bool:
        case_directory = directory / re.sub(r"\W+", "-", str(case))
        case_directory.mkdir(parents=True)
        arguments = [*astuple(case), data_directory, case_directory, seed]
        command = [*NAMESPACE_COMMAND, sys.executable, "-m", module, *map(str, arguments)]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        (case_directory / "case.log").write_text(result.stdout)
        last_line = result.stdout.strip().rpartition("\n")[2]
        print(f"{'FAILED' if result.returncode else 'passed'} {case}: {last_line}", flush=True)
        return result.returncode != 0

    write_tables(data_directory)
    with ThreadPoolExecutor(job_count) as executor:
        longest_first = sorted(cases, key=lambda case: case.fault_name not in ROLLING_RESTARTS)
        return sum(executor.map(run_subprocess, longest_first))


def main(select_runner: Callable[[Case], type[CaseRunner]] = lambda _: CaseRunner) -> int:
    *names, data_directory, directory, seed = sys.argv[1:]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        case = Case(*names)
        runner = select_runner(case)(case, Path(data_directory), Path(directory), int(seed), stack)
        try:
            runner.run_case()
        except TimeoutError as error:
            runner.violations.append(str(error))
    summary = {
        "query_seconds": [round(request.get_seconds()) for request in runner.requests],
        "attempt_counts": [len(request.attempt_times) for request in runner.requests],
        "healthy_exclusion_seconds": runner.exclusion_seconds,
        "violations": runner.violations,
    }
    print(json.dumps(summary))
    return 1 if runner.violations else 0


if __name__ == "__main__":
    sys.exit(main())
