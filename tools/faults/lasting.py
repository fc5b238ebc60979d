"""Faults of workers that last, or recur, for as long as a load runs. `scripts/bench --fault` selects one."""

import itertools
import os
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass

from faults.injection import Injection, cut_process, kill_process, pause_process, stop_process
from faults.network import PrivateNetwork
from faults.noise import iterate_speeds
from harness.cluster import Cluster
from harness.process import Process, wait_until

NOISE_PERIOD_SECONDS = 3


@dataclass(frozen=True)
class Fault:
    name: str
    value: float
    """In the unit of its `FaultKind`."""
    delay_seconds: float


@dataclass(frozen=True)
class FaultEvent:
    time: float
    description: str


class FaultDriver:
    """Applies one fault. A fault of a single worker targets the last one."""

    def __init__(self, fault: Fault, cluster: Cluster, network: PrivateNetwork | None) -> None:
        self.fault, self.cluster, self.network = fault, cluster, network
        self.target = cluster.workers[-1]
        self.has_load_ended = threading.Event()
        self.events: list[FaultEvent] = []

    @contextmanager
    def apply_fault(self) -> Iterator[list[FaultEvent]]:
        """Inject the fault from another thread after its delay. On exit, repair it."""

        def inject_after_delay() -> None:
            if not self.has_load_ended.wait(self.fault.delay_seconds):
                FAULT_KINDS[self.fault.name].inject(self)

        with ThreadPoolExecutor(1) as executor:
            outcome = executor.submit(inject_after_delay)
            try:
                if self.fault.delay_seconds == 0:
                    wait_until(lambda: self.events or outcome.done(), f"{self.fault.name} is injected")
                    if outcome.done():
                        outcome.result()
                yield self.events
            finally:
                self.has_load_ended.set()
        outcome.result()
        self.wait_until_connected()

    def wait_until_connected(self) -> None:
        """Unlike `Cluster.wait_for_workers`, this accepts a worker that the scheduler still excludes."""
        rows = {(worker.pid,) for worker in self.cluster.workers}
        sql = "SELECT pid FROM system.workers WHERE state <> 'lost'"
        wait_until(
            lambda: all(
                rows.issubset(coordinator.fetch_rows(sql)) for coordinator in self.cluster.coordinators
            ),
            f"all workers are connected after the fault {self.fault.name}",
        )

    def record_event(self, action: str, worker: Process) -> None:
        self.events.append(FaultEvent(time.monotonic(), f"{action} {worker.log_path.stem}"))

    def wait_for_load(self) -> None:
        self.record_event(self.fault.name, self.target)
        self.has_load_ended.wait()

    def hold_injection(self, injection: Injection) -> None:
        with closing(injection):
            next(injection)
            self.wait_for_load()

    def stop_each_second(self) -> None:
        self.record_event(self.fault.name, self.target)
        while not self.has_load_ended.wait(self.fault.value):
            for _ in pause_process(self.target):
                self.has_load_ended.wait(1 - self.fault.value)

    def limit_cpu(self) -> None:
        assert self.target.cgroup
        with self.target.cgroup.limit_cpu(self.fault.value * self.cluster.config.thread_count):
            self.wait_for_load()

    def vary_cpu_quotas(self) -> None:
        """Limit each worker to a changing fraction of its threads, or of its share of the cores."""
        workers = self.cluster.workers
        core_count = min(
            self.cluster.config.thread_count, len(os.sched_getaffinity(self.target.pid)) / len(workers)
        )
        for speeds in iterate_speeds(len(workers), seed=0):
            with ExitStack() as quotas:
                for worker, speed in zip(workers, speeds, strict=True):
                    assert worker.cgroup
                    quotas.enter_context(worker.cgroup.limit_cpu(speed * core_count))
                if not self.events:
                    self.events.append(FaultEvent(time.monotonic(), self.fault.name))
                if self.has_load_ended.wait(NOISE_PERIOD_SECONDS):
                    return

    def limit_disk(self) -> None:
        assert self.target.cgroup
        with self.target.cgroup.limit_disk(self.cluster.state_directory, round(self.fault.value * 1e6)):
            self.wait_for_load()

    def limit_link(self) -> None:
        assert self.network
        with self.network.limit_rate(self.target, self.fault.value * 1e6):
            self.wait_for_load()

    def cut_target(self, peers: list[Process]) -> None:
        assert self.network
        self.hold_injection(cut_process(self.network, self.target, peers))

    def rotate_injections(self, **injectors: Callable[[Process], Injection]) -> None:
        """Apply the next of `injectors` to the next worker for the first half of each period."""
        start_times = itertools.count(time.monotonic(), self.fault.value)
        steps = zip(start_times, itertools.cycle(self.cluster.workers), itertools.cycle(injectors))
        for start_time, worker, action in steps:
            if self.has_load_ended.wait(start_time - time.monotonic()):
                return
            for _ in injectors[action](worker):
                self.record_event(action, worker)
                self.has_load_ended.wait(self.fault.value / 2)

    def restart_workers(self) -> None:
        for worker in self.cluster.workers:
            if self.has_load_ended.is_set():
                return
            self.record_event("drain", worker)
            list(stop_process(worker))
            self.wait_until_connected()


@dataclass(frozen=True)
class FaultKind:
    inject: Callable[[FaultDriver], None]
    unit: str | None = None
    """Of `Fault.value`; None if the fault takes no value."""
    is_slowdown: bool = False
    """A slowdown starts with the load. Any other fault starts once queries are running."""
    needs_network: bool = False
    needs_cgroups: bool = False


FAULT_KINDS = {
    "cpu-stop": FaultKind(FaultDriver.stop_each_second, "FRACTION", is_slowdown=True),
    "cpu-quota": FaultKind(FaultDriver.limit_cpu, "FRACTION", is_slowdown=True, needs_cgroups=True),
    "link": FaultKind(FaultDriver.limit_link, "MB_PER_SECOND", is_slowdown=True, needs_network=True),
    "disk": FaultKind(FaultDriver.limit_disk, "MB_PER_SECOND", is_slowdown=True, needs_cgroups=True),
    "noise": FaultKind(FaultDriver.vary_cpu_quotas, is_slowdown=True, needs_cgroups=True),
    "kill": FaultKind(lambda driver: driver.hold_injection(kill_process(driver.target))),
    "pause": FaultKind(lambda driver: driver.hold_injection(pause_process(driver.target))),
    "cut": FaultKind(lambda driver: driver.cut_target(driver.cluster.processes), needs_network=True),
    "cut-pair": FaultKind(lambda driver: driver.cut_target(driver.cluster.workers[:1]), needs_network=True),
    "kill-every": FaultKind(lambda driver: driver.rotate_injections(kill=kill_process), "SECONDS"),
    "pause-every": FaultKind(lambda driver: driver.rotate_injections(pause=pause_process), "SECONDS"),
    "kill-or-pause-every": FaultKind(
        lambda driver: driver.rotate_injections(kill=kill_process, pause=pause_process), "SECONDS"
    ),
    "rolling-restart": FaultKind(FaultDriver.restart_workers),
}
