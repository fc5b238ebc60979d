"""The short form of `scripts/check-faults`: each kind of fault once, under 31 spilling queries."""

import json
import os
import subprocess
import sys

import pytest

from harness.process import REPOSITORY_ROOT
from harness.programs import require_program


@pytest.mark.skipif(os.geteuid() != 0, reason="the fault check mounts file systems, which needs root")
def test_promises_hold_under_each_kind_of_fault(tmp_path):
    require_program("nft")
    namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    options = ["--faults=14", "--scale=0.0001", "--refusal-probability=0.02", f"--work-dir={tmp_path}"]
    command = [*namespaces, sys.executable, "-m", "faults", *options]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    summary = json.loads(result.stdout.splitlines()[-1])
    assert summary["fault_count"] == 14
    assert min(summary["answer_count"], summary["retried_count"], summary["spilled_count"]) > 0
