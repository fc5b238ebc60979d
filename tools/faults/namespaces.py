"""Runs a command in private mount and pid namespaces, and leaves no process or frozen file system behind.

SIGKILL does not end a process that is blocked on a frozen file system, and that process keeps the file system
mounted. So the init process of the namespace has its own session, which no signal to the caller's process
group reaches, and cleans up once the command or the launcher has ended.
"""

import ctypes
import fcntl
import os
import select
import signal
import subprocess
import sys
import time
from contextlib import suppress

CLONE_NEWNS, CLONE_NEWPID = 0x20000, 0x20000000
FITHAW = 0xC0045878
TERMINATION_TIMEOUT_SECONDS = 5


def list_ext4_mounts() -> set[str]:
    with open("/proc/self/mounts", encoding="unicode_escape") as lines:
        # The decoding turns the kernel's octal escapes into Latin-1, so a path may contain spaces.
        paths = (line.partition(" ")[2].rpartition(" ext4 ")[0] for line in lines)
        return {os.fsdecode(path.encode("latin-1")) for path in paths if path}


def thaw_file_system(path: str) -> None:
    # The ioctl fails with EINVAL if the file system is not frozen.
    with suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, FITHAW)
        finally:
            os.close(descriptor)


def reap_children() -> bool:
    """Return whether any child process remains."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return False
    return True


def run_init(command: list[str], launcher_descriptor: int) -> int:
    """Return the exit status of `command`. `launcher_descriptor` is readable once the launcher has ended."""
    os.setsid()
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "--types=proc", "proc", "/proc"], check=True)
    inherited_mounts = list_ext4_mounts()
    process = subprocess.Popen(command)
    select.select([launcher_descriptor, os.pidfd_open(process.pid)], [], [])
    process.terminate()
    with suppress(subprocess.TimeoutExpired):
        process.wait(TERMINATION_TIMEOUT_SECONDS)
    has_children = True
    while has_children:
        with suppress(ProcessLookupError):
            # In the init process, -1 names the other processes of this pid namespace.
            os.kill(-1, signal.SIGKILL)
        time.sleep(0.05)
        has_children = reap_children()
        for path in list_ext4_mounts() - inherited_mounts:
            thaw_file_system(path)
    return 1 if process.returncode is None else process.returncode


def main() -> int:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWPID) != 0:
        sys.exit(f"cannot create mount and pid namespaces: {os.strerror(ctypes.get_errno())}")
    launcher_descriptor = os.pidfd_open(os.getpid())
    if init_pid := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(init_pid, 0)[1])
    if os.getpid() != 1:
        sys.exit("expected to be the init process of a new pid namespace")
    return run_init(sys.argv[1:], launcher_descriptor)


if __name__ == "__main__":
    sys.exit(main())
