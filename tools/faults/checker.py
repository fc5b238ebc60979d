"""Runs faults one at a time under load, and lists the violations of each promise in docs/promises.md."""

import os
import random
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from faults.clients import (
    DIVISION_BY_ZERO,
    FAILING_SQL,
    Clients,
    Request,
    compute_expected_digests,
    draw_variant_statements,
    draw_workload_statements,
    send_request,
)
from faults.injection import Injector, list_open_files
from faults.testbed import Testbed
from harness.cluster import Coordinator
from harness.process import Process, wait_until
from harness.sharing import SEPARATION_REASON, list_merge_failures

RECOVERY_SECONDS = 60
RELEASE_SECONDS = 30
MAX_ATTEMPT_COUNT = 4
LEASE_EXPIRY_SECONDS = 13
# A query may fail this long after a fault's repair, because a timeout had already started.
REPAIR_GRACE_SECONDS = 2
SAVED_RESULT_SAMPLES_PER_FAULT = 15
# Only these faults of a worker count towards `MAX_ATTEMPT_COUNT`. Pauses, cuts, drains and slowness do not.
CHARGED_FAULTS = ("kill worker", "fill spill disk", "hang spill disk", "corrupt spill files")


@dataclass
class Fault:
    name: str
    target: str | None
    start_time: float
    end_time: float
    recovery_seconds: float | None
    """Until every query that was in progress had ended or restarted. None if the fault was repaired first."""
    retry_seconds: list[float]
    """Until each query that was running, and restarted during a lasting fault, did so."""


def list_stale_file_ages(worker: Process, disk: Path, oldest_start_time: float) -> list[float]:
    """Return the ages of the open files on `disk` last written before the monotonic `oldest_start_time`."""
    # The threshold is a timestamp, so the result does not depend on the duration of the listing.
    min_modification_time = time.time() - time.monotonic() + oldest_start_time
    ages = []
    for descriptor in list_open_files(worker, disk):
        with suppress(OSError):
            status = descriptor.stat()
            if status.st_dev == disk.stat().st_dev and status.st_mtime < min_modification_time:
                ages.append(time.time() - status.st_mtime)
    return ages


def count_reshared_answers(requests: list[Request]) -> int:
    """Count the answers that came from a shared pass after a fault had interrupted an earlier one."""
    answered = [request for request in requests if request.digest]
    return sum(request.has_interrupted_pass() and request.is_last_attempt_shared() for request in answered)


def is_error_expected(request: Request, fault: Fault, corrupted_query_ids: set[str]) -> bool:
    """Return whether `fault` by itself permits the error of `request`. No fault of one worker permits any."""
    match fault.name:
        case "corrupt results":
            return request.sqlstate == "XX001" and request.query_id in corrupted_query_ids
        case "hang store":
            return request.sqlstate in ("40003", "53000", "58030")
        case "kill coordinator" if fault.target == request.coordinator:
            return request.sqlstate is None
        case "pause coordinator" if fault.target == request.coordinator:
            # A login can time out, and another coordinator can collect the files of a query.
            return request.sqlstate == ("40001" if request.query_id else None)
    return False


class Checker:
    def __init__(self, testbed: Testbed, data_directory: Path, seed: int) -> None:
        self.testbed, self.cluster, self.rng = testbed, testbed.cluster, random.Random(seed)
        self.injector = Injector(testbed, self.rng)
        workload, variants = draw_workload_statements(self.rng), draw_variant_statements(random.Random(seed))
        self.expected_digests = compute_expected_digests(data_directory, workload + variants)
        self.clients = Clients(self.cluster.coordinators, workload, variants, seed)
        self.faults: list[Fault] = []
        self.violations: list[str] = []
        self.peak_rss_bytes = 0
        self.release_seconds = 0.0

    def report_violation(self, message: str) -> None:
        self.violations.append(message)
        print(f"VIOLATION: {message}", flush=True)

    def refresh_statistics(self, faulty_process: Process | None = None) -> None:
        columns = "query_id, attempt_count, spilled_bytes, retry_reason, shared_with_count"
        requests = {request.query_id: request for request in self.clients.requests}
        for coordinator in self.cluster.coordinators:
            if coordinator is not faulty_process:
                rows = coordinator.fetch_rows(f"SELECT {columns} FROM system.queries")
                for query_id, attempt_count, spilled_bytes, retry_reason, shared_with_count in rows:
                    if request := requests.get(query_id):
                        new_attempt_count = attempt_count - len(request.attempt_times)
                        request.attempt_times += [time.monotonic()] * new_attempt_count
                        request.spilled_bytes = max(request.spilled_bytes, spilled_bytes)
                        request.retry_reason = retry_reason or request.retry_reason
                        request.is_separated |= retry_reason == SEPARATION_REASON
                        if shared_with_count and attempt_count not in request.shared_attempts:
                            request.shared_attempts.append(attempt_count)

    def run_fault(self, name: str, is_lasting: bool) -> None:
        """A lasting fault stays until the cluster has recovered, so that its repair cannot hide a hang."""
        self.clients.is_submitting.set()
        time.sleep(self.rng.uniform(0.5, 1.5))
        self.check_workers()
        self.check_spill_file_owners()
        self.refresh_statistics()
        pending = [(request, len(request.attempt_times)) for request in self.clients.list_unfinished()]
        start_time, recovery_seconds = time.monotonic(), None
        with closing(self.injector.faults[name]()) as injection:
            target = next(injection)
            if is_lasting:
                recovery_seconds = self.wait_for_recovery(name, target, pending) - start_time
            else:
                time.sleep(self.rng.uniform(0.2, 2))
        self.cluster.wait_until_whole()
        retry_seconds = [
            round(request.attempt_times[attempt_count] - start_time, 2)
            for request, attempt_count in pending
            if 0 < attempt_count < len(request.attempt_times)
        ]
        target_name = target.log_path.stem if target else None
        fault = Fault(name, target_name, start_time, time.monotonic(), recovery_seconds, retry_seconds)
        self.faults.append(fault)
        print(fault, flush=True)

    def wait_for_recovery(
        self, name: str, target: Process | None, pending: list[tuple[Request, int]]
    ) -> float:
        if isinstance(target, Coordinator) and target.is_running():
            # A paused coordinator cannot answer its own clients.
            pending = [entry for entry in pending if entry[0].coordinator != target.log_path.stem]
            time.sleep(LEASE_EXPIRY_SECONDS)

        def list_stalled() -> list[str | None]:
            time.sleep(0.2)
            self.refresh_statistics(target)
            return [
                request.query_id
                for request, attempt_count in pending
                if request.end_time is None and len(request.attempt_times) <= max(attempt_count, 1)
            ]

        try:
            wait_until(lambda: not list_stalled(), "the queries recover", RECOVERY_SECONDS)
        except TimeoutError:
            self.report_violation(
                f"{RECOVERY_SECONDS} s after '{name}', not ended or retried: {list_stalled()}"
            )
        return time.monotonic()

    def check_workers(self) -> None:
        for process in self.cluster.processes:
            process.require_running()
        self.peak_rss_bytes = max(self.peak_rss_bytes, *self.cluster.read_peak_rss_bytes())
        self.cluster.check_memory_cap()

    def check_spill_file_owners(self) -> None:
        """A spill file must be newer than the oldest query that is running or ended in the last 30 s."""
        for worker, disk in self.testbed.spill_disks.items():
            cutoff_time = time.monotonic() - RELEASE_SECONDS
            for fault in reversed(self.faults):
                # A query's 30 s count from the recovery of the worker or its disk.
                if fault.target == worker.log_path.stem and fault.end_time > cutoff_time:
                    cutoff_time = fault.start_time - RELEASE_SECONDS
                    break
            owners = [
                each for each in self.clients.requests if not each.end_time or each.end_time > cutoff_time
            ]
            oldest_start_time = min((each.start_time for each in owners), default=cutoff_time)
            for age_seconds in list_stale_file_ages(worker, disk, oldest_start_time):
                self.report_violation(f"{disk.name} holds a spill file of {age_seconds:.0f} s ago")

    def check_release(self) -> None:
        """Let all queries end, and then ask both the coordinators and the kernel what is still held."""

        def are_disks_empty() -> bool:
            for worker, disk in self.testbed.spill_disks.items():
                status = os.statvfs(disk)
                if (
                    list_open_files(worker, disk)
                    or (status.f_blocks - status.f_bfree) * status.f_frsize > 1 << 20
                ):
                    return False
            return True

        self.clients.is_submitting.clear()
        sql = "SELECT 1 FROM system.workers WHERE state <> 'lost' AND reserved_bytes + spill_bytes > 0"
        try:
            wait_until(lambda: not self.clients.list_unfinished(), "all queries end", 2 * RECOVERY_SECONDS)
            idle_time = time.monotonic()
            wait_until(
                lambda: (
                    are_disks_empty() and not any(each.fetch_rows(sql) for each in self.cluster.coordinators)
                ),
                "all reservations and spill files are released",
                RELEASE_SECONDS,
            )
            self.release_seconds = max(self.release_seconds, time.monotonic() - idle_time)
        except TimeoutError as error:
            self.report_violation(str(error))
        self.check_workers()
        self.refresh_statistics()

    def check_record(self) -> None:
        for request in self.clients.requests:
            if request.digest not in (None, self.expected_digests.get(request.sql)):
                self.report_violation(f"wrong answer: {request}")
            if request.error and not self.is_error_allowed(request):
                self.report_violation(
                    f"query {request.query_id} failed with {request.sqlstate}: {request.error}"
                )
            if (seconds := self.compute_longest_attempt_seconds(request)) > RECOVERY_SECONDS:
                self.report_violation(f"not ended or retried for {seconds:.0f} s: {request}")

    def check_shared_passes(self, expects_interruption: bool) -> None:
        for line in list_merge_failures(self.cluster):
            self.report_violation(line)
        if expects_interruption and not count_reshared_answers(self.clients.requests):
            self.report_violation("no member of an interrupted pass got its answer from another shared pass")

    def compute_longest_attempt_seconds(self, request: Request) -> float:
        """Count the wait for the first attempt as an attempt, and exclude the pauses of the coordinator."""
        end_time = request.end_time or time.monotonic()
        times = [request.start_time, *(min(each, end_time) for each in request.attempt_times), end_time]
        pauses = [fault for fault in self.faults if fault.target == request.coordinator]
        return max(
            end
            - start
            - sum(max(0, min(end, each.end_time) - max(start, each.start_time)) for each in pauses)
            for start, end in pairwise(times)
        )

    def is_error_allowed(self, request: Request) -> bool:
        if request.sqlstate == DIVISION_BY_ZERO:
            return request.sql == FAILING_SQL
        faults = [
            fault
            for fault in self.faults
            if fault.start_time <= (request.end_time or 0)
            and request.start_time <= fault.end_time + REPAIR_GRACE_SECONDS
        ]
        has_used_all_attempts = (
            sum(fault.name in CHARGED_FAULTS for fault in faults) > 1
            and len(request.attempt_times) >= MAX_ATTEMPT_COUNT
            and f"failed {MAX_ATTEMPT_COUNT} times" in str(request.error)
        )
        return has_used_all_attempts or any(
            is_error_expected(request, fault, self.injector.corrupted_query_ids) for fault in faults
        )

    def check_saved_results(self) -> None:
        """A delivered result must still be there. Any other must be whole or absent."""
        accepted = [request for request in self.clients.requests if request.query_id]
        sample_count = min(len(accepted), SAVED_RESULT_SAMPLES_PER_FAULT * len(self.faults))
        for request in self.rng.sample(accepted, sample_count):
            saved = send_request(
                self.rng.choice(self.cluster.coordinators), request.sql, [], request.query_id
            )
            may_be_absent = not request.digest or request.query_id in self.injector.corrupted_query_ids
            if saved.digest != self.expected_digests.get(request.sql) and not (saved.error and may_be_absent):
                self.report_violation(f"the saved result of {request.query_id} is wrong or lost: {saved}")
