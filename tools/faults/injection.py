"""Basic faults. Each is a generator that injects it, yields its target, and repairs it when it is closed."""

import os
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from pathlib import Path

from faults.network import PrivateNetwork
from harness.minio import Minio
from harness.process import Process, run_command

Injection = Generator[Process | None, None, None]
Damage = Callable[[bytes], bytes]
BLOCK_BYTES = 4096
# Relative to a spill directory.
CACHE_PATH = "cache"
NODE_ID_PATH = f"{CACHE_PATH}/node-0/node_id"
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


def replace_disk(worker: Process, disk: Path, change_disk: Callable[[Path], object]) -> Injection:
    """Kill `worker`, and call `change_disk` on its `disk` before it returns."""
    with closing(kill_process(worker)) as killing:
        next(killing)
        try:
            yield worker
        finally:
            worker.popen.wait()
            change_disk(disk)


def delete_files(disk: Path) -> None:
    run_command("find", disk, "-mindepth", 1, "-delete")


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    # A running worker may delete files during the copy.
    with suppress(shutil.Error):
        shutil.copytree(source, destination)


def add_old_files(disk: Path) -> None:
    for index in range(5):
        (disk / f".tmpOld{index}").write_bytes(os.urandom(10_000))


def pause_process(process: Process) -> Injection:
    process.pause()
    try:
        yield process
    finally:
        process.resume()


def stop_process(process: Process) -> Injection:
    process.popen.terminate()
    try:
        yield process
    finally:
        if status := process.popen.wait(EXIT_TIMEOUT_SECONDS):
            raise RuntimeError(f"{process.log_path.stem} exited with status {status} after SIGTERM")
        process.start()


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


def overwrite_bytes(content: bytes) -> bytes:
    """Overwrite one byte in each block."""
    damaged = bytearray(content)
    damaged[100::BLOCK_BYTES] = b"\xa5" * len(damaged[100::BLOCK_BYTES])
    return bytes(damaged)


def zero_bytes(content: bytes) -> bytes:
    return bytes(len(content))


def rotate_blocks(content: bytes) -> bytes:
    """Each block stays intact, at another offset."""
    offset = len(content) // (2 * BLOCK_BYTES) * BLOCK_BYTES
    return content[offset:] + content[:offset]


@contextmanager
def pin_file(path: Path) -> Iterator[Path]:
    """Yield a path that keeps naming the file, as another process's descriptor in /proc does not."""
    descriptor = os.open(path, os.O_PATH)
    try:
        yield Path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)


def corrupt_files(paths: Iterable[Path], disk: Path, damage: Damage | None = overwrite_bytes) -> None:
    """Damage the start of each file that still exists on `disk`. Without `damage`, halve its length."""
    for path in paths:
        with suppress(OSError), pin_file(path) as pinned_path:
            if (status := pinned_path.stat()).st_dev == disk.stat().st_dev:
                with pinned_path.open("r+b", buffering=0) as file:
                    if damage:
                        os.pwrite(file.fileno(), damage(file.read(8 << 20)), 0)
                    else:
                        file.truncate(status.st_size // 2)


def list_open_files(
    process: Process, directory: Path, excluded_path: str = CACHE_PATH
) -> dict[Path, os.stat_result]:
    """Return the descriptors for files below `directory`, also unlinked ones, but not `excluded_path`."""
    statuses = {}
    try:
        candidates = list(Path(f"/proc/{process.pid}/fd").iterdir())
    except (FileNotFoundError, ProcessLookupError):
        return {}
    for descriptor in candidates:
        with suppress(OSError), pin_file(descriptor) as pinned_path:
            path, status = pinned_path.readlink(), pinned_path.stat()
            if (
                directory in path.parents
                and not path.is_relative_to(directory / excluded_path)
                and status.st_size
            ):
                statuses[descriptor] = status
    return statuses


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
