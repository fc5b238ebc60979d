"""Which errors, reruns and delays each fault permits. The functions read only the record of a run."""

import math
import re
from dataclasses import dataclass, field
from itertools import pairwise

from faults.record import Request
from faults.statements import FAILING_SQL
from faults.worker_faults import (
    S3_FAULTS,
    SPILL_DAMAGE_FAULTS,
    STORE_FAULTS,
    TABLE_MOUNT_FAULTS,
)

RECOVERY_SECONDS = 60
MAX_ATTEMPT_COUNT = 4
DIVISION_BY_ZERO = "22012"
STORE_ERRORS: set[str | None] = {"40003", "53000", "58030"}
QUERY_CANCELED = "57014"
CONNECTION_FAILURE = "08006"
# A query may fail this long after a fault's repair, because a timeout had already started.
REPAIR_GRACE_SECONDS = 2
# A shorter outage of the store is within every timeout.
MIN_OUTAGE_SECONDS = 10
# How long a query waits for a usable worker, less the age that a heartbeat can have at a fault's start.
WORKER_TIMEOUT_SECONDS = 53
# A request to the store that was sent during an outage can fail this long after it.
OUTAGE_GRACE_SECONDS = 15
# The default `--orphan-timeout`, less the age that a coordinator's claims can have when it is paused.
MIN_ORPHANING_SECONDS = 15
# Within this time, a coordinator has reported a new query to the store.
ACTIVITY_REPORT_SECONDS = 2
PASS_FAULT = "kill worker in a shared pass"
STORAGE_FAULTS = {*STORE_FAULTS["directory"], *STORE_FAULTS["s3"], *TABLE_MOUNT_FAULTS, *S3_FAULTS}
# These count towards `MAX_ATTEMPT_COUNT`. Kills, pauses, cuts, drains, slowness and hung spill disks do not.
STORAGE_ERROR_FAULTS = {"fill spill disk", *SPILL_DAMAGE_FAULTS, *STORAGE_FAULTS}
# The errors of these faults count even if they rule out their worker.
HUNG_READ_FAULTS = {"hang worker's store", "hang worker's tables", "cut worker from S3"}
# The errors of a shared pass for which a fault lets its members run again alone.
SEPARATING_ERRORS = {
    "unmount worker's tables": "the file was removed during the query$",
    "give worker wrong credentials": "403 Forbidden",
}


@dataclass
class Fault:
    name: str
    target: str | None
    start_time: float
    end_time: float = math.inf
    recovery_seconds: float | None = None
    """Until every query that was in progress had ended or restarted. None if the fault was repaired first."""
    retry_seconds: list[float] = field(default_factory=list)
    """Until each query that was running, and restarted during the fault, did so."""


def list_concurrent_faults(faults: list[Fault], start_time: float, end_time: float) -> list[Fault]:
    return [
        fault
        for fault in faults
        if fault.start_time <= end_time and start_time <= fault.end_time + REPAIR_GRACE_SECONDS
    ]


def is_outage(fault: Fault) -> bool:
    return (
        fault.name in ("hang store", "kill store", "lose store's replies")
        and fault.end_time - fault.start_time >= MIN_OUTAGE_SECONDS
    )


def list_permitted_sqlstates(
    request: Request, fault: Fault, corrupted_query_ids: set[str]
) -> set[str | None]:
    """None stands for a closed connection. No fault of one worker permits any error."""
    seconds = fault.end_time - fault.start_time
    is_own_coordinator = fault.target == request.coordinator
    match fault.name:
        case "corrupt results" if request.query_id in corrupted_query_ids:
            return {"XX001"}
        case "fill store":
            return {*STORE_ERRORS, "53100"}
        case "cut coordinator from S3" if is_own_coordinator and seconds >= MIN_OUTAGE_SECONDS:
            return STORE_ERRORS | ({"40001"} if seconds >= MIN_ORPHANING_SECONDS else set())
        case "cut coordinator from workers" if is_own_coordinator and seconds >= WORKER_TIMEOUT_SECONDS:
            return {"53000"}
        case "stop coordinator" if is_own_coordinator:
            return {None, "57P01", "57P03"}
        case _ if is_outage(fault) and request.get_end_time() <= fault.end_time + OUTAGE_GRACE_SECONDS:
            return STORE_ERRORS
        case "kill coordinator" if is_own_coordinator:
            return {None}
        case "pause coordinator" if is_own_coordinator and not request.query_id:
            # The login has timed out.
            return {None}
        case "pause coordinator" if is_own_coordinator and seconds >= MIN_ORPHANING_SECONDS:
            # Another coordinator has collected the query's files.
            return {"40001"}
    return set()


def compute_max_failure_count(sqlstate: str | None, faults: list[Fault], worker_count: int) -> int:
    """Return the largest N for which `faults` explain "failed N times" with `sqlstate`.

    A worker's fault ends one attempt. An outage that the query survives can end all but the last.
    """
    if sqlstate == CONNECTION_FAILURE:
        return 0

    def count_errors(fault_names: set[str]) -> int:
        return sum(MAX_ATTEMPT_COUNT - 1 if is_outage(each) else each.name in fault_names for each in faults)

    # An error that rules out a worker counts only once every worker has had a fault, or beside an outage.
    worker_fault_count = sum(str(fault.target).startswith("worker") for fault in faults)
    counts_all_errors = worker_fault_count >= worker_count or any(map(is_outage, faults))
    if counts_all_errors or count_errors(HUNG_READ_FAULTS) >= MAX_ATTEMPT_COUNT:
        return count_errors(STORAGE_ERROR_FAULTS)
    return 0


def is_error_allowed(
    request: Request, faults: list[Fault], corrupted_query_ids: set[str], worker_count: int
) -> bool:
    if request.sqlstate == DIVISION_BY_ZERO:
        return request.sql == FAILING_SQL
    if request.sqlstate == QUERY_CANCELED:
        return request.is_cancelled
    if request.expected_error and re.search(request.expected_error, f"{request.sqlstate}: {request.error}"):
        return True
    if request.sqlstate == "XX001" and request.source_query_id in corrupted_query_ids:
        return True
    start_time = min(request.start_time, request.connection_time)
    faults = list_concurrent_faults(faults, start_time, request.get_end_time())
    max_failure_count = min(
        compute_max_failure_count(request.sqlstate, faults, worker_count), len(request.attempt_times)
    )
    has_used_all_attempts = any(
        f"failed {count} times" in str(request.error)
        for count in range(MAX_ATTEMPT_COUNT, max_failure_count + 1)
    )
    return has_used_all_attempts or any(
        request.sqlstate in list_permitted_sqlstates(request, fault, corrupted_query_ids) for fault in faults
    )


def is_pass_error_allowed(error: str, error_time: float, faults: list[Fault]) -> bool:
    """Return whether the members of a shared pass that failed with `error` may run again alone."""
    faults = list_concurrent_faults(faults, error_time, error_time)
    patterns = [SEPARATING_ERRORS[fault.name] for fault in faults if fault.name in SEPARATING_ERRORS]
    return any(re.search(pattern, error) for pattern in ["^division by zero$", *patterns])


def is_separation_allowed(request: Request, faults: list[Fault]) -> bool:
    faults = list_concurrent_faults(faults, request.start_time, request.get_end_time())
    return request.sql == FAILING_SQL or any(fault.name in SEPARATING_ERRORS for fault in faults)


def compute_stall_seconds(request: Request, requests: list[Request], faults: list[Fault]) -> float:
    """Return the longest time in which `request` neither ended nor began an attempt.

    The pauses of its coordinator do not count. The wait for the first attempt has no promised limit, so there
    the end of an earlier request counts as progress too.
    """
    end_time = request.get_end_time()
    times = [request.start_time, *(min(each, end_time) for each in request.attempt_times), end_time]
    if times[1] - times[0] > RECOVERY_SECONDS:
        earlier_end_times = (each.end_time or 0 for each in requests if each.start_time < request.start_time)
        times += [each for each in earlier_end_times if times[0] < each < min(times[1], end_time)]
    pauses = [
        fault for fault in faults if (fault.name, fault.target) == ("pause coordinator", request.coordinator)
    ]
    return max(
        end - start - sum(max(0, min(end, each.end_time) - max(start, each.start_time)) for each in pauses)
        for start, end in pairwise(sorted(times))
    )


def compute_cancellation_seconds(request: Request, faults: list[Fault]) -> float:
    """A fault of a coordinator or of the store may delay a cancellation, which then counts as immediate."""
    faults = list_concurrent_faults(faults, request.start_time, request.get_end_time())
    if all(str(fault.target).startswith("worker") for fault in faults):
        # A client that is short of CPU time can take seconds to receive a result that was already sent.
        end_time = min(request.reply_time, request.delivery_time, request.get_end_time())
        return max(0, end_time - request.cancellation_time)
    return 0


def list_lost_queries(requests: list[Request], faults: list[Fault]) -> list[Request]:
    """Return those that had been live for `ACTIVITY_REPORT_SECONDS` when their coordinator was killed."""
    return [
        request
        for fault in faults
        for request in requests
        if (fault.name, fault.target) == ("kill coordinator", request.coordinator)
        and request.query_id_time + ACTIVITY_REPORT_SECONDS < fault.start_time < request.get_end_time()
        and request.error
    ]


def count_reshared_answers(requests: list[Request]) -> int:
    """Count the answers that came from a shared pass after a fault had interrupted an earlier one."""
    answered = [request for request in requests if request.digest]
    return sum(request.has_interrupted_pass() and request.is_last_attempt_shared() for request in answered)
