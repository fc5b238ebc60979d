"""However a fault check ends, it leaves no process and no frozen file system."""

import os
import signal
import subprocess
import sys

import pytest

from faults.testbed import NAMESPACE_COMMAND
from harness.process import REPOSITORY_ROOT

# The writer inherits the standard output, which therefore ends only when the writer does.
FREEZING_SCRIPT = """
import contextlib, os, pathlib, signal, subprocess, sys
from faults.testbed import mount_disk
from harness.process import read_stat_fields, run_command, wait_until

disk = mount_disk(pathlib.Path(sys.argv[1]), contextlib.ExitStack())
run_command("fsfreeze", "--freeze", disk)
writer = subprocess.Popen(["sh", "-c", 'echo > "$0"; sleep 1000', disk / "file"])
wait_until(lambda: read_stat_fields(writer.pid)[0] == "D", "the writer is blocked")
print("frozen", flush=True)
if sys.stdin.readline():
    os._exit(3)
signal.pause()
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="the fault check mounts file systems")
@pytest.mark.parametrize("ending", ["SIGKILL", "SIGTERM", "SIGKILL to the process group", "crash"])
def test_a_writer_that_is_blocked_on_a_frozen_file_system_ends(tmp_path, ending):
    process = subprocess.Popen(
        [*NAMESPACE_COMMAND, sys.executable, "-c", FREEZING_SCRIPT, tmp_path / "dísk 1"],
        cwd=REPOSITORY_ROOT / "tools",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    assert process.stdout.readline() == b"frozen\n"
    if ending == "crash":
        process.communicate(b"exit\n", timeout=60)
        assert process.returncode == 3
    else:
        signal_number = signal.Signals[ending.split()[0]]
        (os.killpg if "group" in ending else os.kill)(process.pid, signal_number)
        process.communicate(timeout=60)
        assert process.returncode == -signal_number
