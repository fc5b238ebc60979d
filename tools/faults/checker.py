"""Runs faults under load, and lists the violations of each promise in docs/promises.md."""

import random
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Literal

import psycopg
from psycopg.rows import kwargs_row

from faults import injection, release, rules, uploads, writers
from faults.analysts import Analysts
from faults.clients import Clients
from faults.cluster_faults import select_coordinator_faults, select_store_faults
from faults.injection import Injection
from faults.record import Request
from faults.rules import PASS_FAULT, RECOVERY_SECONDS, Fault
from faults.statements import FAILING_SQL
from faults.testbed import Testbed
from faults.worker_faults import select_worker_faults
from harness.cluster import Coordinator
from harness.process import Process, wait_until
from harness.sharing import SEPARATION_REASON, list_merge_failures, list_pass_errors
from harness.store_documents import decode_document

Ending = Literal["brief", "lasting", "cancelling"]

LEASE_EXPIRY_SECONDS = 13
# Three times the default `--orphan-timeout`.
COLLECTION_SECONDS = 90
NODE_ABSENCE_SECONDS = 60
BUCKET_COUNT = 16_384
POLL_SECONDS = 0.3
SAVED_RESULT_SAMPLES_PER_FAULT = 15


def list_fault_names(store_kind: str) -> list[str]:
    return [
        *select_worker_faults(store_kind, has_s3_tables=False),
        PASS_FAULT,
        *select_coordinator_faults(store_kind),
        *select_store_faults(store_kind),
    ]


class Checker:
    def __init__(self, testbed: Testbed, data_directory: Path, seed: int) -> None:
        self.testbed, self.cluster, self.rng = testbed, testbed.cluster, random.Random(seed)
        self.worker_faults = select_worker_faults(testbed.store_kind, has_s3_tables=False)
        self.clients = Clients(self.cluster.coordinators, seed)
        self.analysts = Analysts(self.clients, data_directory, self.rng)
        self.cluster.execute(writers.AppendedTable.CREATION_SQL)
        self.cluster.execute(uploads.UploadedTable.CREATION_SQL)
        self.write_loads = {
            "table": writers.ReplacedTables(["replaced"], data_directory),
            "transaction": writers.ReplacedTables(["pair_left", "pair_right"], data_directory),
            "append": writers.AppendedTable(),
            "upload": uploads.UploadedTable(),
            "file": writers.GrowingDirectory(data_directory),
            "replacement": writers.ReplacedFile(data_directory),
            "export": writers.Exports(testbed.store, data_directory),
        }
        for load in self.write_loads.values():
            load.start_clients(self.clients)
        self.faults: list[Fault] = []
        self.targets: list[Process] = []
        """Those of the faults that are in place."""
        self.violations: list[str] = []
        self.peak_rss_bytes = 0
        self.release_seconds = 0.0
        self.statistics_lock = threading.Lock()
        self.stale_files: set[tuple[str, float]] = set()

    def report_violation(self, message: str) -> None:
        self.violations.append(message)
        print(f"VIOLATION: {message}", flush=True)

    def start_monitors(self, stack: ExitStack) -> None:
        """Sample the coordinators and the spill disks in the background, until `stack` is closed."""
        actions: list[Callable[[], None]] = [
            partial(self.poll_statistics, coordinator) for coordinator in self.cluster.coordinators
        ]
        for action in [*actions, self.check_spill_file_owners]:
            next(stack.enter_context(closing(injection.repeat_action(action, None, POLL_SECONDS))))

    def poll_statistics(self, coordinator: Coordinator) -> None:
        with suppress(psycopg.OperationalError):
            self.refresh_statistics(coordinator)

    def refresh_statistics(self, coordinator: Coordinator) -> None:
        sql = """SELECT query_id, state, attempt_count, spilled_bytes, retry_reason, shared_with_count,
            partition_cache_read_bytes FROM system.queries"""
        with coordinator.connect() as connection:
            rows = connection.cursor(row_factory=kwargs_row(SimpleNamespace)).execute(sql).fetchall()
        requests = {request.query_id: request for request in self.clients.requests}
        with self.statistics_lock:
            for row in rows:
                if request := requests.get(row.query_id):
                    if request.coordinator == coordinator.log_path.stem:
                        request.last_state = row.state
                    request.record_attempts(row.attempt_count, row.retry_reason)
                    # A lost coordinator's queries have no sizes.
                    request.spilled_bytes = max(request.spilled_bytes, row.spilled_bytes or 0)
                    request.has_read_cache |= bool(row.partition_cache_read_bytes)
                    request.is_separated |= row.retry_reason == SEPARATION_REASON
                    if row.shared_with_count and row.attempt_count not in request.shared_attempts:
                        request.shared_attempts.append(row.attempt_count)

    def list_healthy_coordinators(self) -> list[Coordinator]:
        return [coordinator for coordinator in self.cluster.coordinators if coordinator not in self.targets]

    def choose_worker(self) -> Process:
        """Prefer a busy worker: a fault of one that an earlier fault has excluded affects no query."""
        sql = "SELECT pid FROM system.workers WHERE reserved_bytes > 0"
        busy_rows = self.list_healthy_coordinators()[0].fetch_rows(sql)
        workers = [worker for worker in self.cluster.workers if worker not in self.targets]
        return max(self.rng.sample(workers, len(workers)), key=lambda worker: (worker.pid,) in busy_rows)

    def build_injection(self, name: str) -> Injection:
        if name == PASS_FAULT:
            return self.kill_worker_in_pass()
        if store_fault := select_store_faults(self.testbed.store_kind).get(name):
            return store_fault(self.testbed)
        if coordinator_fault := select_coordinator_faults(self.testbed.store_kind).get(name):
            return coordinator_fault(self.testbed, self.rng.choice(self.cluster.coordinators))
        return self.worker_faults[name](self.testbed, self.choose_worker())

    def kill_worker_in_pass(self) -> Injection:
        """A pass on a paused worker cannot end, so the worker is paused until it is seen in one."""
        sql = """SELECT query_id FROM system.queries
            WHERE state = 'running' AND shared_with_count > 0 AND attempt_count = 1 AND progress < 1"""

        def pause_in_pass() -> tuple[Process, list[Request]] | None:
            worker = self.choose_worker()
            worker.pause()
            time.sleep(POLL_SECONDS)
            rows = [row for coordinator in self.cluster.coordinators for row in coordinator.fetch_rows(sql)]
            members = [
                request
                for request in self.clients.list_unfinished()
                if (request.query_id,) in rows and request.is_group_forced and request.sql != FAILING_SQL
            ]
            if len(members) > 1:
                return worker, members
            worker.resume()
            time.sleep(POLL_SECONDS)
            return None

        worker, members = wait_until(pause_in_pass, "a shared pass is running", 5 * RECOVERY_SECONDS)
        for coordinator in self.cluster.coordinators:
            self.refresh_statistics(coordinator)
        with closing(injection.kill_process(worker)) as killing:
            next(killing)
            try:
                yield worker
            finally:
                self.wait_for_requests(members, lambda request: False)

    def run_faults(self, names: list[str], ending: Ending) -> None:
        """Inject `names` one after the other, so that they overlap. All but the first are faults of workers.

        A lasting fault stays until the cluster has recovered, so that its repair cannot hide a hang. A
        cancelling one stays until all queries have been cancelled and released.
        """
        self.clients.is_submitting.set()
        time.sleep(self.rng.uniform(0.5, 1.5))
        self.check_workers()
        first_index = len(self.faults)
        with ExitStack() as stack:
            # The first fault is repaired first: a worker's repair may need the store or a coordinator.
            repairs = [stack.enter_context(ExitStack()) for _ in names][::-1]
            for name, repair in zip(names, repairs, strict=True):
                attempt_counts = {
                    request: len(request.attempt_times) for request in self.clients.list_unfinished()
                }
                start_time = time.monotonic()
                target = next(repair.enter_context(closing(self.build_injection(name))))
                self.targets += [target] if target else []
                self.faults.append(Fault(name, target.log_path.stem if target else None, start_time))
                time.sleep(self.rng.uniform(0.2, 2))
            if ending == "lasting":
                self.wait_for_recovery(attempt_counts)
                self.faults[-1].recovery_seconds = round(time.monotonic() - start_time, 2)
            elif ending == "cancelling":
                self.check_release(cancels_queries=True)
        self.targets = []
        self.cluster.wait_until_whole()
        self.faults[-1].retry_seconds = [
            round(request.attempt_times[attempt_count] - start_time, 2)
            for request, attempt_count in attempt_counts.items()
            if 0 < attempt_count < len(request.attempt_times)
        ]
        for fault in self.faults[first_index:]:
            fault.end_time = time.monotonic()
            print(ending, fault, flush=True)
        if ending == "cancelling":
            self.check_release()

    def compute_stall_seconds(self, request: Request) -> float:
        return rules.compute_stall_seconds(request, self.clients.requests, self.faults)

    def select_reachable(self, requests: Iterable[Request]) -> list[Request]:
        """A paused coordinator cannot answer its own clients."""
        names = [coordinator.log_path.stem for coordinator in self.list_healthy_coordinators()]
        return [request for request in requests if request.coordinator in names]

    def wait_for_requests(self, requests: Iterable[Request], is_done: Callable[[Request], bool]) -> None:
        """Wait until each request has ended, `is_done`, or has stalled, which `check_record` reports."""
        pending = self.select_reachable(requests)
        while pending := [
            request
            for request in pending
            if not (request.end_time or is_done(request))
            and self.compute_stall_seconds(request) <= RECOVERY_SECONDS
        ]:
            time.sleep(POLL_SECONDS)

    def wait_for_recovery(self, attempt_counts: dict[Request, int]) -> None:
        if any(isinstance(target, Coordinator) and target.is_running() for target in self.targets):
            time.sleep(LEASE_EXPIRY_SECONDS)
        self.wait_for_requests(
            attempt_counts, lambda request: len(request.attempt_times) > max(attempt_counts[request], 1)
        )

    def check_workers(self) -> None:
        for process in self.cluster.processes:
            process.require_running()
        self.peak_rss_bytes = max(self.peak_rss_bytes, *self.cluster.read_peak_rss_bytes())
        self.cluster.check_memory_cap()

    def check_spill_file_owners(self) -> None:
        for worker, disk in self.testbed.spill_disks.items():
            name = worker.log_path.stem
            start_time = release.find_oldest_owner_time(name, self.clients.requests, self.faults)
            for write_time in release.list_stale_write_times(worker, disk, start_time):
                if (name, write_time) not in self.stale_files:
                    self.stale_files.add((name, write_time))
                    self.report_violation(
                        f"{name} holds a spill file of {time.time() - write_time:.0f} s ago"
                    )

    def check_release(self, cancels_queries: bool = False) -> None:
        """Stop the load, wait for its queries or cancel them, and check the release on healthy workers."""

        def have_queries_ended() -> bool:
            requests = self.select_reachable(self.clients.list_unfinished())
            for request in requests if cancels_queries else []:
                self.clients.cancel_query(request)
            return not requests

        self.clients.stop_submitting()
        try:
            wait_until(
                have_queries_ended, "all queries end", RECOVERY_SECONDS * (1 if cancels_queries else 2)
            )
        except TimeoutError as error:
            self.report_violation(str(error))
        workers = [worker for worker in self.cluster.workers if worker not in self.targets]
        start_time = time.monotonic()
        if holders := release.wait_for_release(self.testbed, self.list_healthy_coordinators(), workers):
            self.report_violation(
                f"{release.RELEASE_SECONDS} s after the last query, not released: {holders}"
            )
        self.release_seconds = max(self.release_seconds, time.monotonic() - start_time)

    def check_record(self) -> None:
        self.check_workers()
        for coordinator in self.cluster.coordinators:
            self.refresh_statistics(coordinator)
        for request in self.clients.requests:
            if request.digest and request.last_state in ("failed", "cancelled"):
                self.report_violation(f"system.queries contradicts the reply: {request}")
            if len(request.attempt_times) > 1 and not request.retry_reason:
                self.report_violation(f"a retry has no retry_reason: {request}")
            if request.error and not rules.is_error_allowed(
                request, self.faults, self.testbed.corrupted_query_ids, len(self.cluster.workers)
            ):
                self.report_violation(
                    f"query {request.query_id} failed with {request.sqlstate}: {request.error}"
                )
            if (seconds := self.compute_stall_seconds(request)) > RECOVERY_SECONDS:
                self.report_violation(f"not ended or retried for {seconds:.0f} s: {request}")

    def check_shared_passes(self) -> None:
        for line in list_merge_failures(self.cluster):
            self.report_violation(line)
        for timestamp, error in list_pass_errors(self.cluster):
            if not rules.is_pass_error_allowed(
                error, timestamp - time.time() + time.monotonic(), self.faults
            ):
                self.report_violation(f"the members of a shared pass ran again alone after: {error}")
        for request in self.clients.requests:
            if request.is_separated and not rules.is_separation_allowed(request, self.faults):
                self.report_violation(f"query {request.query_id} ran again alone, and no fault explains it")
        has_pass_fault = any(fault.name == PASS_FAULT for fault in self.faults)
        if has_pass_fault and not rules.count_reshared_answers(self.clients.requests):
            self.report_violation("no member of an interrupted pass got its answer from another shared pass")

    def check_answers(self) -> None:
        """End the load. Read every table from every coordinator, and a sample of the saved results."""
        self.clients.join_clients(RECOVERY_SECONDS)
        accepted = [query for query in self.analysts.queries if query.query_id]
        sample_count = min(len(accepted), SAVED_RESULT_SAMPLES_PER_FAULT * len(self.faults))
        for query in self.rng.sample(accepted, sample_count):
            with self.clients.open_session(self.rng.choice(self.cluster.coordinators)) as session:
                self.analysts.read_saved_result(query, session, self.rng)
        violations = [*self.clients.exceptions, *self.analysts.list_violations()]
        for load in self.write_loads.values():
            for coordinator in self.cluster.coordinators:
                with self.clients.open_session(coordinator) as session:
                    load.run_read(session, self.rng)
            violations += load.list_violations()
        for violation in violations:
            self.report_violation(violation)

    def check_collection(self) -> None:
        """Once the tables are dropped, no file remains of any version, failed write or lost coordinator."""
        self.cluster.execute("DROP TABLE IF EXISTS replaced, pair_left, pair_right, appended, uploaded")
        try:
            wait_until(
                lambda: not self.testbed.store.list_keys("tables"),
                "the files of dropped tables are deleted",
                COLLECTION_SECONDS,
            )
        except TimeoutError as error:
            self.report_violation(str(error))

    def check_bucket_map(self) -> None:
        """Each worker has a node id and buckets of its own on each coordinator, and the map is saved."""

        def has_value(aggregate: str, expected: int) -> bool:
            sql = f"SELECT {aggregate} FROM system.workers WHERE state = 'active' AND bucket_count > 0"
            return all(each.fetch_value(sql) == expected for each in self.cluster.coordinators)

        def is_repaired() -> bool:
            try:
                is_saved = self.testbed.store.read_object(
                    self.testbed.store.find_bucket_map_key()
                ).startswith(b"plimsoll")
            except FileNotFoundError:
                return False
            return is_saved and has_value("count(DISTINCT node_id)", len(self.cluster.workers))

        try:
            wait_until(is_repaired, "the bucket map is saved and has every worker", RECOVERY_SECONDS)
            wait_until(
                lambda: has_value("sum(bucket_count)", BUCKET_COUNT),
                "no absent node has buckets",
                NODE_ABSENCE_SECONDS + RECOVERY_SECONDS,
            )
        except TimeoutError as error:
            self.report_violation(str(error))

    def check_lost_queries(self) -> None:
        """The queries that a killed coordinator had reported to the store are in the history.

        It is read from the store, because `system.queries` has only the last 1,000.
        """
        store = self.testbed.store
        # A key with `#` is a staging file.
        documents = (store.read_object(key) for key in store.list_keys("history") if "#" not in key)
        ended_ids = {
            query["query_id"] for document in documents for query in decode_document(document)["queries"]
        }
        for request in rules.list_lost_queries(self.clients.requests, self.faults):
            if request.query_id not in ended_ids:
                self.report_violation(f"a lost coordinator's query is not in the history: {request}")

    def check_cancellations(self, max_seconds: float) -> None:
        for request in self.clients.requests:
            if (seconds := rules.compute_cancellation_seconds(request, self.faults)) > max_seconds:
                self.report_violation(f"a cancellation took {seconds:.1f} s: {request}")
