"""Changes to the mounts that one process of a cluster sees."""

import ctypes
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.process import Process, run_command, wait_until

CLONE_NEWNS = 0x20000
# A FUSE mount with no server never answers, like a hard NFS mount whose server is down.
HANGING_SCRIPT = """
import ctypes, os, sys
options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0"
assert ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0
print(flush=True)
sys.stdin.read()
"""


def can_create_mount_namespace() -> bool:
    return subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode == 0


def require_mount_namespace(*devices: str) -> None:
    if not can_create_mount_namespace():
        pytest.skip("needs a mount namespace")
    for device in devices:
        if not Path(device).exists():
            pytest.skip(f"needs {device}")


def enter_mount_namespace() -> None:
    """Only this thread and its children see what they mount afterwards."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    run_command("mount", "--make-rprivate", "/")


def start_in_namespace(process: Process, script: str) -> None:
    """Start the stopped `process` in a private mount namespace, after the shell `script`."""
    process.command[:0] = ["unshare", "--mount", "sh", "-ec", f'{script}\nexec "$@"', "sh"]
    process.start()


def restart_in_namespace(cluster: Cluster, process: Process, script: str = "") -> None:
    process.kill()
    start_in_namespace(process, script)
    cluster.wait_until_whole()


def run_in_namespace(process: Process, *arguments: object) -> None:
    run_command("nsenter", f"--target={process.pid}", "--mount", *arguments)


@contextmanager
def hang_directory(process: Process, directory: Path) -> Iterator[None]:
    """Cover `directory` with a mount that never answers. `process` must have a private namespace."""
    command = ["nsenter", f"--target={process.pid}", "--mount", sys.executable, "-c", HANGING_SCRIPT]
    with subprocess.Popen([*command, directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        assert server.stdout and server.stdout.readline()
        yield


def replace_with_file(directory: Path) -> None:
    """Make every access to the empty `directory` fail. A worker would create a missing one again."""

    def try_replacement() -> bool:
        directory.rmdir()
        with suppress(IsADirectoryError):
            directory.write_bytes(b"")
        return directory.is_file()

    wait_until(try_replacement, f"{directory} is a file")
