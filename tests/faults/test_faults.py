"""The short form of `scripts/check-faults`, and the rules by which it judges a record."""

import json
import os
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from faults import release, rules
from faults.checker import list_fault_names
from faults.consistency import Access, describe_wrong_members, list_stale_reads
from faults.injection import list_open_files
from faults.record import Request
from faults.rules import Fault
from faults.statements import FAILING_SQL
from faults.testbed import NAMESPACE_COMMAND
from harness.process import REPOSITORY_ROOT
from harness.programs import require_program

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="the fault check mounts file systems")
# Other tests share the cores, so a cancellation has 8 s, which is still less than a worker's lease.
# test_cancellation_time.py checks the 2 s.
SMALL_LOAD_OPTIONS = ["--scale=0.0001", "--refusal-probability=0.02", "--cancellation-seconds=8"]


def run_fault_check(directory, *options):
    require_program("nft")
    require_program("minio")
    command = [*NAMESPACE_COMMAND, sys.executable, "-m", "faults", f"--work-dir={directory}", *options]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(result.stdout.splitlines()[-1])


@needs_root
def test_promises_hold_under_each_kind_of_fault(tmp_path):
    summary = run_fault_check(tmp_path, *SMALL_LOAD_OPTIONS)
    assert summary["fault_count"] == len(list_fault_names("directory"))
    for name in (
        "answer_count",
        "cached_answer_count",
        "retried_count",
        "spilled_count",
        "overlapping_count",
        "reshared_answer_count",
        "reread_count",
    ):
        assert summary[name] > 0, name
    assert min(summary["confirmed_write_counts"].values()) > 0


@needs_root
def test_promises_hold_with_an_s3_store(tmp_path):
    names = [name for name in list_fault_names("s3") if name not in list_fault_names("directory")]
    # Result parts are staged on the spill disk.
    names += ["hang store", "fill spill disk", "corrupt spill files"]
    summary = run_fault_check(
        tmp_path, "--store=s3", *SMALL_LOAD_OPTIONS, *(f"--only={name}" for name in names)
    )
    assert summary["fault_count"] == len(names)
    assert min(summary["answer_count"], summary["retried_count"]) > 0


@needs_root
def test_missing_bucket_fails_80_statements_and_loses_no_write(tmp_path):
    summary = run_fault_check(tmp_path, "--compound", "--only=remove store's bucket")
    assert summary == {"case_count": 1, "failure_count": 0}


@pytest.mark.parametrize(
    ("shared_attempts", "digest", "expected_count"),
    [([1, 2], "digest", 1), ([1, 2], None, 0), ([1], "digest", 0), ([2], "digest", 0)],
)
def test_a_reshared_answer_needs_two_shared_attempts(shared_attempts, digest, expected_count):
    request = Request("SELECT 1", "coordinator-0", 0, digest=digest, shared_attempts=shared_attempts)
    request.attempt_times = [0, 1]
    assert rules.count_reshared_answers([request]) == expected_count


@pytest.mark.parametrize("listing_seconds", [0, 1])
@pytest.mark.parametrize(("write_offset_seconds", "expected_count"), [(-0.5, 1), (0.5, 0)])
def test_only_a_file_older_than_every_query_is_stale(
    tmp_path, monkeypatch, listing_seconds, write_offset_seconds, expected_count
):
    def list_with_delay(*arguments):
        time.sleep(listing_seconds)
        return list_open_files(*arguments)

    monkeypatch.setattr(release, "list_open_files", list_with_delay)
    with (tmp_path / "spill").open("wb", buffering=0) as file:
        os.unlink(file.name)
        file.write(b"rows")
        query_start_time, write_time = time.monotonic() - 10, time.time() - 10 + write_offset_seconds
        os.utime(file.fileno(), (write_time, write_time))
        stale = release.list_stale_write_times(SimpleNamespace(pid=os.getpid()), tmp_path, query_start_time)
    assert len(stale) == expected_count


@pytest.mark.parametrize(
    ("fault_names", "sqlstate", "attempt_count", "worker_count", "is_allowed"),
    [
        (["kill worker"] * 4, "08006", 4, 4, False),
        (["kill worker"] * 3, "08006", 4, 4, False),
        (["kill worker"] * 4, "08006", 0, 4, False),
        (["kill worker"] * 4, "58030", 4, 4, False),
        (["pause worker"] * 4, "08006", 4, 4, False),
        (["slow worker"] * 4, "08006", 4, 4, False),
        (["kill worker", "fill spill disk"] * 2, "08006", 4, 4, False),
        (["kill worker", "fill spill disk"] * 2, "53100", 4, 4, False),
        (["fill spill disk"] * 4, "53100", 4, 4, True),
        (["fill spill disk"] * 4, "53100", 4, 5, False),
        (["hang spill disk"] * 4, "58030", 4, 4, False),
        (["hang worker's tables"] * 4, "58030", 4, 5, True),
    ],
)
def test_only_disk_errors_may_exhaust_attempts(
    fault_names, sqlstate, attempt_count, worker_count, is_allowed
):
    faults = [Fault(name, f"worker-{index}", index, index + 1) for index, name in enumerate(fault_names)]
    request = Request("SELECT 1", "coordinator-0", 0, end_time=5, error="the query has failed 4 times")
    request.sqlstate, request.attempt_times = sqlstate, list(range(attempt_count))
    assert rules.is_error_allowed(request, faults, set(), worker_count) == is_allowed


@pytest.mark.parametrize(
    ("fault_name", "target", "fault_seconds", "query_id", "sqlstate", "is_allowed"),
    [
        ("corrupt results", None, 1, "damaged", "XX001", True),
        ("corrupt results", None, 1, "intact", "XX001", False),
        ("hang store", None, 20, "intact", "58030", True),
        ("hang store", None, 2, "intact", "58030", False),
        ("hang store", None, 20, "intact", "XX000", False),
        ("hang store", None, 20, "intact", "57014", False),
        ("cut worker from S3", "worker-0", 20, "intact", "58030", False),
        ("cut coordinator from workers", "coordinator-0", 60, "intact", "53000", True),
        ("cut coordinator from workers", "coordinator-0", 20, "intact", "53000", False),
        ("damage bucket map", None, 60, "intact", "XX001", False),
        ("kill coordinator", "coordinator-0", 1, "intact", None, True),
        ("kill coordinator", "coordinator-1", 1, "intact", None, False),
        ("pause coordinator", "coordinator-0", 20, "intact", "40001", True),
        ("pause coordinator", "coordinator-0", 2, "intact", "40001", False),
        ("pause coordinator", "coordinator-0", 20, "intact", "08006", False),
    ],
)
def test_each_fault_permits_only_its_own_errors(
    fault_name, target, fault_seconds, query_id, sqlstate, is_allowed
):
    request = Request("SELECT 1", "coordinator-0", 0, query_id, end_time=1, sqlstate=sqlstate)
    faults = [Fault(fault_name, target, 0, fault_seconds)]
    assert rules.is_error_allowed(request, faults, {"damaged"}, 4) == is_allowed


@pytest.mark.parametrize(("end_time", "is_allowed"), [(25, True), (60, False)])
def test_an_outage_permits_no_error_long_after_its_repair(end_time, is_allowed):
    request = Request("SELECT 1", "coordinator-0", 0, end_time=end_time, sqlstate="58030")
    assert rules.is_error_allowed(request, [Fault("hang store", None, 0, 20)], set(), 4) == is_allowed


@pytest.mark.parametrize("fault_name", list_fault_names("directory") + list_fault_names("s3"))
def test_no_fault_permits_an_internal_error_in_a_pass(fault_name):
    faults = [Fault(fault_name, "worker-0", 0, 20)]
    assert rules.is_pass_error_allowed("division by zero", 1, faults)
    assert not rules.is_pass_error_allowed("a task panicked: index out of bounds", 1, faults)


@pytest.mark.parametrize(("sql", "is_allowed"), [(FAILING_SQL, True), ("SELECT 1", False)])
def test_a_crash_lets_only_a_failing_member_run_alone(sql, is_allowed):
    request = Request(sql, "coordinator-0", 0, end_time=5, is_separated=True)
    assert rules.is_separation_allowed(request, [Fault("kill worker", "worker-0", 1, 2)]) == is_allowed


@pytest.mark.parametrize(
    ("attempt_times", "other_start_time", "expected_seconds"),
    [([91], 0, 50), ([91], 2, 90), ([2, 92], 0, 90)],
)
def test_only_the_first_wait_counts_from_an_earlier_querys_end(
    attempt_times, other_start_time, expected_seconds
):
    request = Request("SELECT 1", "coordinator-0", 1, end_time=100, attempt_times=attempt_times)
    other_request = Request("SELECT 2", "coordinator-0", other_start_time, end_time=51)
    assert rules.compute_stall_seconds(request, [other_request, request], []) == expected_seconds


def build_access(version, start_time, end_time, sqlstate=None):
    request = Request("", "coordinator-0", start_time, end_time=end_time, sqlstate=sqlstate, error=sqlstate)
    return Access(request, version)


WRITES = [
    build_access(1, 0, 1),
    build_access(2, 10, 20),
    build_access(3, 30, 31, "57014"),
    build_access(4, 40, 41, "40003"),
]


@pytest.mark.parametrize(
    ("reads", "stale_count"),
    [
        ([(1, 11, 12), (2, 13, 14), (2, 50, 51), (4, 52, 53)], 0),
        ([(1, 21, 22)], 1),
        ([(2, 2, 3)], 1),
        ([(2, 11, 12), (1, 13, 14)], 1),
        ([(3, 32, 33)], 1),
    ],
    ids=["linearizable", "superseded", "not yet written", "older than an earlier read", "failed"],
)
def test_stale_read_is_found(reads, stale_count):
    assert len(list(list_stale_reads(WRITES, [build_access(*read) for read in reads]))) == stale_count


@pytest.mark.parametrize(
    ("versions", "start_time", "is_wrong"),
    [
        ([1], 11, False),
        ([1, 2, 4], 50, False),
        ([1], 21, True),
        ([1, 2], 2, True),
        ([1, 2, 3], 50, True),
        ([1, 2, 2], 50, True),
    ],
)
def test_lost_early_failed_or_doubled_append_is_found(versions, start_time, is_wrong):
    assert bool(describe_wrong_members(WRITES, versions, start_time, start_time + 1)) == is_wrong
