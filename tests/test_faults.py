"""The short form of `scripts/check-faults`: each kind of fault once, under 31 spilling queries."""

import json
import os
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from faults import checker
from faults.clients import Request
from faults.injection import list_open_files
from harness.process import REPOSITORY_ROOT
from harness.programs import require_program


@pytest.mark.skipif(os.geteuid() != 0, reason="the fault check mounts file systems, which needs root")
def test_promises_hold_under_each_kind_of_fault(tmp_path):
    require_program("nft")
    namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    options = ["--faults=16", "--scale=0.0001", "--refusal-probability=0.02", f"--work-dir={tmp_path}"]
    command = [*namespaces, sys.executable, "-m", "faults", *options]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    summary = json.loads(result.stdout.splitlines()[-1])
    assert summary["fault_count"] == 16
    assert min(summary["answer_count"], summary["retried_count"], summary["spilled_count"]) > 0
    assert summary["shared_answer_count"] > 0


@pytest.mark.parametrize(
    ("shared_attempts", "digest", "expected_count"),
    [([1, 2], "digest", 1), ([1, 2], None, 0), ([1], "digest", 0), ([2], "digest", 0)],
)
def test_a_reshared_answer_needs_two_shared_attempts(shared_attempts, digest, expected_count):
    request = Request("SELECT 1", "coordinator-0", 0, digest=digest, shared_attempts=shared_attempts)
    request.attempt_times = [0, 1]
    assert checker.count_reshared_answers([request]) == expected_count


@pytest.mark.parametrize("listing_seconds", [0, 1])
@pytest.mark.parametrize(("write_offset_seconds", "expected_count"), [(-0.5, 1), (0.5, 0)])
def test_only_a_file_older_than_every_query_is_stale(
    tmp_path, monkeypatch, listing_seconds, write_offset_seconds, expected_count
):
    def list_with_delay(*arguments):
        time.sleep(listing_seconds)
        return list_open_files(*arguments)

    monkeypatch.setattr(checker, "list_open_files", list_with_delay)
    with (tmp_path / "spill").open("wb", buffering=0) as file:
        os.unlink(file.name)
        file.write(b"rows")
        query_start_time, write_time = time.monotonic() - 10, time.time() - 10 + write_offset_seconds
        os.utime(file.fileno(), (write_time, write_time))
        ages = checker.list_stale_file_ages(SimpleNamespace(pid=os.getpid()), tmp_path, query_start_time)
    assert len(ages) == expected_count


@pytest.mark.parametrize(
    ("fault_name", "attempt_count", "is_allowed"),
    [
        ("kill worker", 4, True),
        ("kill worker", 0, False),
        ("pause worker", 4, False),
        ("slow worker", 4, False),
    ],
)
def test_only_crashes_and_disk_errors_may_exhaust_attempts(fault_name, attempt_count, is_allowed):
    faults = [checker.Fault(fault_name, "worker-0", start, start + 1, None, []) for start in range(4)]
    request = Request("SELECT 1", "coordinator-0", 0, end_time=5, error="the query has failed 4 times")
    request.attempt_times = list(range(attempt_count))
    state = SimpleNamespace(faults=faults, injector=SimpleNamespace(corrupted_query_ids=set()))
    assert checker.Checker.is_error_allowed(state, request) == is_allowed


@pytest.mark.parametrize(
    ("fault_name", "target", "query_id", "sqlstate", "is_expected"),
    [
        ("corrupt results", None, "damaged", "XX001", True),
        ("corrupt results", None, "intact", "XX001", False),
        ("hang store", None, "intact", "58030", True),
        ("hang store", None, "intact", "XX000", False),
        ("kill coordinator", "coordinator-0", "intact", None, True),
        ("kill coordinator", "coordinator-1", "intact", None, False),
        ("pause coordinator", "coordinator-0", "intact", "40001", True),
        ("pause coordinator", "coordinator-0", "intact", "08006", False),
    ],
)
def test_each_fault_permits_only_its_own_errors(fault_name, target, query_id, sqlstate, is_expected):
    request = Request("SELECT 1", "coordinator-0", 0, query_id, sqlstate=sqlstate)
    fault = checker.Fault(fault_name, target, 0, 1, None, [])
    assert checker.is_error_expected(request, fault, {"damaged"}) == is_expected
