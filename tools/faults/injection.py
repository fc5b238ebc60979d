"""Basic faults. Each is a generator that injects it, yields its target, and repairs it when it is closed."""

import os
import tempfile
import threading
import time
from collections.abc import Callable, Generator, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, suppress
from pathlib import Path

from faults.network import PrivateNetwork
from harness.minio import Minio
from harness.process import Process, run_command

Injection = Generator[Process | None, None, None]
CORRUPTION_INTERVAL_BYTES = 4096
# Longer than a worker's default `--drain-timeout`.
EXIT_TIMEOUT_SECONDS = 120


def hold_context(context: AbstractContextManager[object], target: Process | None) -> Injection:
    with context:
        yield target


def kill_process(process: Process) -> Injection:
    # The exit is awaited only at the repair, because a frozen store delays it.
    process.popen.kill()
    try:
        yield process
    finally:
        process.popen.wait()
        process.start()


def pause_process(process: Process) -> Injection:
    process.pause()
    try:
        yield process
    finally:
        process.resume()


def drain_worker(worker: Process) -> Injection:
    worker.popen.terminate()
    try:
        yield worker
    finally:
        if status := worker.popen.wait(EXIT_TIMEOUT_SECONDS):
            raise RuntimeError(f"{worker.log_path.stem} exited with status {status} after SIGTERM")
        worker.start()


def restart_with_wrong_credentials(worker: Process) -> Injection:
    environment = worker.environment
    worker.kill()
    worker.environment = {**environment, "AWS_SECRET_ACCESS_KEY": "wrong"}
    worker.start()
    try:
        yield worker
    finally:
        worker.kill()
        worker.environment = environment
        worker.start()


def slow_process(process: Process) -> Injection:
    """Let `process` run for a fifth of the time."""

    def pause_briefly() -> None:
        for _ in pause_process(process):
            time.sleep(0.2)

    return repeat_action(pause_briefly, process)


def cut_process(
    network: PrivateNetwork,
    process: Process,
    peers: Sequence[Process],
    sent: bool = True,
    received: bool = True,
    verdict: str = "drop",
) -> Injection:
    peers = [peer for peer in peers if peer != process]
    links = [(process, peer) for peer in peers if sent] + [(peer, process) for peer in peers if received]
    rules = [f"{network.match_link(sender, receiver)} {verdict}" for sender, receiver in links]
    return hold_context(network.apply_rules(rules), process)


def fill_disk(directory: Path, target: Process | None) -> Injection:
    with tempfile.TemporaryFile(dir=directory) as filler:

        def take_free_space() -> None:
            status = os.fstatvfs(filler.fileno())
            with suppress(OSError):
                size = os.fstat(filler.fileno()).st_size
                os.posix_fallocate(filler.fileno(), size, status.f_bavail * status.f_frsize)

        take_free_space()
        yield from repeat_action(take_free_space, target)


def freeze_disk(directory: Path, target: Process | None) -> Injection:
    run_command("fsfreeze", "--freeze", directory)
    try:
        yield target
    finally:
        run_command("fsfreeze", "--unfreeze", directory)


def repeat_action(
    action: Callable[[], None], target: Process | None, interval_seconds: float = 0.05
) -> Injection:
    is_repaired = threading.Event()

    def run_action() -> None:
        while not is_repaired.wait(interval_seconds):
            action()

    with ThreadPoolExecutor(1) as executor:
        repetition = executor.submit(run_action)
        try:
            yield target
        finally:
            is_repaired.set()
            # A fault or monitor that has stopped must fail the run.
            repetition.result()


def corrupt_files(paths: Iterable[Path], disk: Path) -> None:
    """Overwrite one byte in every few thousand of each file that still exists on `disk`."""
    for path in paths:
        with suppress(OSError):
            # A path in /proc can come to name another file, so pin the file before checking its device.
            descriptor = os.open(path, os.O_PATH)
            try:
                status = os.fstat(descriptor)
                if status.st_dev == disk.stat().st_dev:
                    with open(f"/proc/self/fd/{descriptor}", "r+b", buffering=0) as file:
                        # One write, because each system call waits for the GIL behind all clients.
                        content = bytearray(file.read(8 << 20))
                        for offset in range(100, len(content), CORRUPTION_INTERVAL_BYTES):
                            content[offset] = 0xA5
                        os.pwrite(file.fileno(), content, 0)
            finally:
                os.close(descriptor)


def list_open_files(process: Process, directory: Path) -> list[Path]:
    """Return the process's descriptors for files below `directory`, unlinked ones included."""
    descriptors = []
    try:
        candidates = list(Path(f"/proc/{process.pid}/fd").iterdir())
    except (FileNotFoundError, ProcessLookupError):
        return []
    for descriptor in candidates:
        with suppress(OSError):
            if directory in descriptor.readlink().parents and descriptor.stat().st_size > 0:
                descriptors.append(descriptor)
    return descriptors


def kill_minio(minio: Minio) -> Injection:
    try:
        yield from kill_process(minio)
    finally:
        minio.wait_until_ready()


def corrupt_results(store: Path, corrupted_query_ids: set[str]) -> Injection:
    """Corrupt the parts that appear from now on, before or after their publication."""
    results = store / "results"
    old_directories = set(results.glob("*"))

    def corrupt_new_parts() -> None:
        for directory in set(results.glob("*")) - old_directories:
            corrupted_query_ids.add(directory.stem)
            with suppress(OSError):
                corrupt_files(directory.iterdir(), store)

    return repeat_action(corrupt_new_parts, None)
