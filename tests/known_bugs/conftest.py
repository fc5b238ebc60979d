"""Runs each `ID_name.py` here as a test that is expected to fail. docs/known-issues.md has a line for each.

A script runs as its own process, since some need their own namespaces. It exits with 1 while its bug shows,
with 0 if it does not, and with 2 if its set-up failed. With `--control` it leaves out the bug's trigger.
The mark is strict unless the script sets `IS_DETERMINISTIC = False`. A fix replaces the script with a
regular test.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys

import pytest

from harness.process import REPOSITORY_ROOT


class BugReproduced(Exception):
    pass


def run_script(path):
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY_ROOT / "tools")}
    with subprocess.Popen([sys.executable, path], env=environment, start_new_session=True) as process:
        try:
            exit_status = process.wait()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    if exit_status == 1:
        raise BugReproduced
    assert exit_status == 0, "the script's set-up failed"


class ScriptFile(pytest.File):
    def collect(self):
        item = pytest.Function.from_parent(self, name="script", callobj=lambda: run_script(self.path))
        is_strict = "\nIS_DETERMINISTIC = False\n" not in self.path.read_text()
        item.add_marker(pytest.mark.xfail(raises=BugReproduced, strict=is_strict, reason="a known issue"))
        yield item


def pytest_collect_file(parent, file_path):
    if re.fullmatch(r"[A-Z]\d+_\w+\.py", file_path.name):
        return ScriptFile.from_parent(parent, path=file_path)
    return None
