"""Measures how long processes wait for a CPU, so that a time limit also holds on a loaded machine."""

import os
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Event

from harness.process import read_thread_files

SAMPLE_SECONDS = 0.05


def read_wait_seconds(pids: Iterable[int]) -> dict[str, float]:
    """Return the time that each thread has spent on a run queue, by its id."""
    wait_seconds = {}
    for pid in pids:
        with suppress(FileNotFoundError, ProcessLookupError):
            for stat, schedstat in read_thread_files(pid, "stat", "schedstat"):
                wait_seconds[stat.split()[0]] = int(schedstat.split()[1]) / 1e9
    return wait_seconds


class CpuWaits:
    """The waits of this process, for a CPU or for Python's lock, and those of `list_pids()` for a CPU."""

    def __init__(self, list_pids: Callable[[], Iterable[int]]) -> None:
        self.list_pids = list_pids
        self.intervals: list[tuple[float, float]] = []

    @contextmanager
    def sample_waits(self) -> Iterator[None]:
        is_stopped = Event()
        with ThreadPoolExecutor(1) as executor:
            sampling = executor.submit(self.sample_until, is_stopped)
            try:
                yield
            finally:
                is_stopped.set()
                sampling.result()

    def sample_until(self, is_stopped: Event) -> None:
        previous = read_wait_seconds([os.getpid(), *self.list_pids()])
        previous_time, is_last = time.monotonic(), False
        while not is_last:
            is_last = is_stopped.wait(SAMPLE_SECONDS)
            current, now = read_wait_seconds([os.getpid(), *self.list_pids()]), time.monotonic()
            queue_seconds = sum(
                seconds - previous.get(thread, seconds) for thread, seconds in current.items()
            )
            # The kernel reports a wait when it ends, so it may have begun before the previous sample.
            self.intervals.append((now - max(queue_seconds, now - previous_time - SAMPLE_SECONDS), now))
            previous, previous_time = current, now

    def compute_unblocked_seconds(self, start_time: float, end_time: float) -> float:
        """Return the part of an interval in which no thread waited."""
        seconds = 0.0
        for wait_start, wait_end in [*sorted(self.intervals), (end_time, end_time)]:
            seconds += max(0, min(wait_start, end_time) - start_time)
            start_time = max(start_time, wait_end)
        return seconds
