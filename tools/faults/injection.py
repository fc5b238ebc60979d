"""The faults. Each is a generator that injects it, yields its target, and repairs it when it is closed."""

import os
import random
import threading
import time
from collections.abc import Callable, Generator, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

from faults.network import PrivateNetwork
from faults.testbed import Testbed
from harness.process import Process, run_command

Injection = Generator[Process | None, None, None]
CORRUPTION_INTERVAL_BYTES = 4096
# Longer than a worker's default `--drain-timeout`.
EXIT_TIMEOUT_SECONDS = 120


def kill_process(process: Process) -> Injection:
    process.kill()
    try:
        yield process
    finally:
        process.start()


def pause_process(process: Process) -> Injection:
    process.pause()
    try:
        yield process
    finally:
        process.resume()


def drain_worker(worker: Process) -> Injection:
    if status := worker.stop(EXIT_TIMEOUT_SECONDS):
        raise RuntimeError(f"{worker.log_path.stem} exited with status {status} after SIGTERM")
    try:
        yield worker
    finally:
        worker.start()


def slow_process(process: Process) -> Injection:
    """Let `process` run for a fifth of the time."""

    def pause_briefly() -> None:
        for _ in pause_process(process):
            time.sleep(0.2)

    return repeat_action(pause_briefly, process)


def cut_process(
    network: PrivateNetwork, process: Process, peers: list[Process], sent: bool = True, received: bool = True
) -> Injection:
    peers = [peer for peer in peers if peer != process]
    network.cut_links(
        [(process, peer) for peer in peers if sent] + [(peer, process) for peer in peers if received]
    )
    try:
        yield process
    finally:
        network.cut_links([])


def freeze_disk(directory: Path, target: Process | None) -> Injection:
    run_command("fsfreeze", "--freeze", directory)
    try:
        yield target
    finally:
        run_command("fsfreeze", "--unfreeze", directory)


def repeat_action(action: Callable[[], None], target: Process | None) -> Injection:
    is_repaired = threading.Event()

    def run_action() -> None:
        while not is_repaired.wait(0.05):
            action()

    thread = threading.Thread(target=run_action)
    thread.start()
    try:
        yield target
    finally:
        is_repaired.set()
        thread.join()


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
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(OSError):
            if directory in descriptor.readlink().parents and descriptor.stat().st_size > 0:
                descriptors.append(descriptor)
    return descriptors


class Injector:
    def __init__(self, testbed: Testbed, rng: random.Random) -> None:
        self.testbed, self.rng = testbed, rng
        self.corrupted_query_ids: set[str] = set()
        self.faults: dict[str, Callable[[], Injection]] = {
            "kill worker": lambda: kill_process(self.choose_worker()),
            "pause worker": lambda: pause_process(self.choose_worker()),
            "drain worker": lambda: drain_worker(self.choose_worker()),
            "slow worker": lambda: slow_process(self.choose_worker()),
            "cut worker off": partial(self.cut_worker, sent=True, received=True),
            "cut what a worker sends": partial(self.cut_worker, sent=True, received=False),
            "cut what a worker receives": partial(self.cut_worker, sent=False, received=True),
            "cut two workers apart": partial(self.cut_worker, sent=True, received=True, is_pairwise=True),
            "fill spill disk": self.fill_spill_disk,
            "slow spill disk": self.slow_spill_disk,
            "hang spill disk": self.hang_spill_disk,
            "corrupt spill files": self.corrupt_spill_files,
            "kill coordinator": lambda: kill_process(rng.choice(testbed.cluster.coordinators)),
            "pause coordinator": lambda: pause_process(rng.choice(testbed.cluster.coordinators)),
            "corrupt results": self.corrupt_results,
            "hang store": lambda: freeze_disk(testbed.store, None),
        }

    def shuffle_workers(self) -> list[Process]:
        """Put the busy workers first: a fault of one that an earlier fault has excluded affects no query."""
        cluster = self.testbed.cluster
        busy_rows = cluster.fetch_rows("SELECT pid FROM system.workers WHERE reserved_bytes > 0")
        workers = self.rng.sample(cluster.workers, len(cluster.workers))
        return sorted(workers, key=lambda worker: (worker.pid,) not in busy_rows)

    def choose_worker(self) -> Process:
        return self.shuffle_workers()[0]

    def cut_worker(self, *, sent: bool, received: bool, is_pairwise: bool = False) -> Injection:
        worker, other_worker = self.shuffle_workers()[:2]
        peers = [other_worker] if is_pairwise else self.testbed.cluster.processes
        return cut_process(self.testbed.network, worker, peers, sent, received)

    def fill_spill_disk(self) -> Injection:
        worker = self.choose_worker()
        path = self.testbed.spill_disks[worker] / "filler"
        with path.open("wb") as filler:
            path.unlink()

            def take_free_space() -> None:
                status = os.fstatvfs(filler.fileno())
                with suppress(OSError):
                    size = os.fstat(filler.fileno()).st_size
                    os.posix_fallocate(filler.fileno(), size, status.f_bavail * status.f_frsize)

            yield from repeat_action(take_free_space, worker)

    def slow_spill_disk(self) -> Injection:
        worker = self.choose_worker()

        def stall_briefly() -> None:
            for _ in freeze_disk(self.testbed.spill_disks[worker], worker):
                time.sleep(0.3)

        return repeat_action(stall_briefly, worker)

    def hang_spill_disk(self) -> Injection:
        worker = self.choose_worker()
        return freeze_disk(self.testbed.spill_disks[worker], worker)

    def corrupt_spill_files(self) -> Injection:
        worker = self.choose_worker()
        disk = self.testbed.spill_disks[worker]
        return repeat_action(lambda: corrupt_files(list_open_files(worker, disk), disk), worker)

    def corrupt_results(self) -> Injection:
        """Corrupt the parts that appear from now on, before or after their publication."""
        results = self.testbed.store / "results"
        old_directories = set(results.glob("*"))

        def corrupt_new_parts() -> None:
            for directory in set(results.glob("*")) - old_directories:
                self.corrupted_query_ids.add(directory.stem)
                with suppress(OSError):
                    corrupt_files(directory.iterdir(), self.testbed.store)

        return repeat_action(corrupt_new_parts, None)
