"""Local clusters on free ports.

`Cluster` starts each coordinator and worker as its own process, so a test can kill, pause or add them.
`SupervisedCluster` goes through `plimsoll cluster`, as a user does. Both are context managers:

    with Cluster(ClusterConfig(data=tables, worker_count=4), tmp_path) as cluster:
        assert cluster.fetch_rows("SELECT 1") == [(1,)]
        cluster.workers[0].kill()
"""

import os
import subprocess
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Self

import psycopg

from harness.cgroup import MemoryCgroup
from harness.process import Process, find_free_port, get_binary_path, read_peak_rss_bytes, wait_until

Row = tuple[Any, ...]


@dataclass(frozen=True)
class ClusterConfig:
    data: Path | str | None = None
    worker_count: int = 2
    thread_count: int = 2
    memory_cap_bytes: int = 200_000_000
    store: Path | str | None = None
    """Defaults to `store/` in the state directory."""
    creates_store: bool = True
    """Whether `plimsoll init` precedes the first start of a coordinator whose directory has no store."""
    cores: Collection[int] | None = None
    """The CPUs that every process is pinned to."""
    use_cgroups: bool = False
    """Whether each worker of a `Cluster` runs in a memory cgroup of its cap."""
    admin_password: str | None = None
    """Turns on authentication in a `Cluster`, whose methods then connect as `admin` by default."""
    clock_offset_seconds: int = 0
    """Added to the first coordinator's wall clock by libfaketime. Its monotonic clock is unchanged."""
    binary_directory: Path | None = None
    coordinator_arguments: Sequence[str] = ()
    worker_arguments: Sequence[str] = ()
    environment: Mapping[str, str] = field(default_factory=dict)


def format_options(**options: object) -> list[str]:
    """Format keyword arguments as command-line options, omitting those that are None."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items() if value is not None]


def build_faketime_environment(offset_seconds: int) -> dict[str, str]:
    return {
        # The dynamic linker expands $LIB.
        "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME": f"{offset_seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


class Endpoint:
    """A coordinator's PostgreSQL port."""

    port: int
    admin_password: str | None = None

    def get_conninfo(self, user: str | None = None) -> str:
        is_admin = self.admin_password and not user
        login = f"user=admin password={self.admin_password}" if is_admin else f"user={user or 'analyst'}"
        return f"host=127.0.0.1 port={self.port} {login} dbname=plimsoll"

    def connect(self, user: str | None = None, **options: Any) -> psycopg.Connection[Row]:
        return psycopg.connect(self.get_conninfo(user), autocommit=True, **options)

    def execute(self, sql: str) -> None:
        with self.connect() as connection:
            connection.execute(sql)

    def fetch_rows(self, sql: str) -> list[Row]:
        with self.connect() as connection:
            return connection.execute(sql).fetchall()

    def fetch_value(self, sql: str) -> Any:
        [(value,)] = self.fetch_rows(sql)
        return value

    def list_worker_pids(self) -> list[int]:
        return [pid for (pid,) in self.fetch_rows("SELECT pid FROM system.workers WHERE state = 'active'")]

    def wait_until_released(self) -> None:
        """Wait for the promised 30 s at most until no worker holds a reservation or a spill file."""
        sql = "SELECT 1 FROM system.workers WHERE state = 'active' AND reserved_bytes + spill_bytes > 0"
        wait_until(lambda: not self.fetch_rows(sql), "all reservations and spill files are released", 30)


class Coordinator(Process, Endpoint):
    def __init__(self, config: ClusterConfig, state_directory: Path, index: int) -> None:
        self.port, self.control_port, self.http_port, self.flight_port = (find_free_port() for _ in range(4))
        self.admin_password = config.admin_password
        password_path = state_directory / "admin-password"
        if config.admin_password:
            # An earlier coordinator may be reading the file, so it is replaced atomically.
            staging_path = password_path.with_suffix(".new")
            staging_path.write_text(config.admin_password)
            staging_path.replace(password_path)
        store = config.store or state_directory / "store"
        options = format_options(
            admin_password_file=password_path if config.admin_password else None,
            port=self.port,
            control_port=self.control_port,
            http_port=self.http_port,
            flight_port=self.flight_port,
            data=config.data,
            store=store,
        )
        environment = {"STATE_DIRECTORY": str(state_directory.absolute()), **config.environment}
        binary_path = get_binary_path("plimsoll", config.binary_directory)
        if config.creates_store and not str(store).startswith("s3://") and not Path(store, "format").exists():
            # If this fails, the coordinator reports why. edab888 has no such command, and needs none.
            subprocess.run(
                [binary_path, "init", f"--store={store}"], env=os.environ | environment, capture_output=True
            )
        if config.clock_offset_seconds:
            # Every coordinator loads the library, so that its overhead is the same on all.
            environment |= build_faketime_environment(config.clock_offset_seconds if index == 0 else 0)
        super().__init__(
            [
                str(binary_path),
                "coordinator",
                *options,
                *config.coordinator_arguments,
            ],
            state_directory / f"coordinator-{index}.log",
            environment=environment,
            cores=config.cores,
        )


class Cluster(Endpoint):
    """Separate processes. Its `Endpoint` methods use the first coordinator."""

    def __init__(self, config: ClusterConfig, state_directory: Path, coordinator_count: int = 1) -> None:
        self.config = config
        self.admin_password = config.admin_password
        self.state_directory = state_directory
        self.coordinators: list[Coordinator] = []
        self.workers: list[Process] = []
        state_directory.mkdir(parents=True, exist_ok=True)
        with ExitStack() as on_failure:
            on_failure.callback(self.close)
            for _ in range(coordinator_count):
                self.add_coordinator()
            self.port = self.coordinators[0].port
            for _ in range(config.worker_count):
                self.add_worker()
            self.wait_for_workers(self.workers)
            on_failure.pop_all()

    @property
    def processes(self) -> list[Process]:
        return [*self.coordinators, *self.workers]

    def add_coordinator(self, **overrides: Any) -> Coordinator:
        """Start a coordinator with `overrides` of the configuration. Only workers added later join it."""
        coordinator = Coordinator(
            replace(self.config, **overrides), self.state_directory, len(self.coordinators)
        )
        self.coordinators.append(coordinator)
        coordinator.wait_for_port(coordinator.port)
        return coordinator

    def add_worker(
        self,
        *arguments: str,
        coordinator_ports: Iterable[int] | None = None,
        environment: Mapping[str, str] | None = None,
    ) -> Process:
        """Start a worker without waiting for it. `coordinator_ports` can route it through a proxy."""
        config, name = self.config, f"worker-{len(self.workers)}"
        ports = coordinator_ports or [coordinator.control_port for coordinator in self.coordinators]
        options = format_options(
            coordinator=",".join(f"127.0.0.1:{port}" for port in ports),
            memory_cap=config.memory_cap_bytes,
            threads=config.thread_count,
            spill_dir=self.state_directory / "spill" / name,
        )
        worker = Process(
            [
                str(get_binary_path("plimsoll-worker", config.binary_directory)),
                *options,
                *config.worker_arguments,
                *arguments,
            ],
            self.state_directory / f"{name}.log",
            environment={
                # Tests take every file in a spill directory for a spill file. Old releases ignore a variable.
                "PLIMSOLL_CACHE_DIR": str(self.state_directory / "cache" / name),
                **config.environment,
                **(environment or {}),
            },
            cores=config.cores,
            cgroup=MemoryCgroup(config.memory_cap_bytes) if config.use_cgroups else None,
        )
        self.workers.append(worker)
        return worker

    def wait_for_workers(self, workers: Sequence[Process]) -> None:
        """Wait until every running coordinator lists each of `workers` as active."""

        def are_registered() -> bool:
            for worker in workers:
                worker.require_running()
            pids = {worker.pid for worker in workers}
            running = [coordinator for coordinator in self.coordinators if coordinator.is_running()]
            return all(pids.issubset(coordinator.list_worker_pids()) for coordinator in running)

        wait_until(are_registered, f"{len(workers)} workers are registered")

    def wait_until_whole(self) -> None:
        for coordinator in self.coordinators:
            coordinator.wait_for_port(coordinator.port)
        self.wait_for_workers(self.workers)

    def read_peak_rss_bytes(self) -> list[int]:
        """Return the VmHWM of each running worker."""
        return [read_peak_rss_bytes(worker.pid) for worker in self.workers if worker.is_running()]

    def check_memory_cap(self) -> None:
        """Raise AssertionError if a worker passed its cap, or was killed by its cgroup."""
        cap_bytes = self.config.memory_cap_bytes
        if (peak_bytes := max(self.read_peak_rss_bytes(), default=0)) > cap_bytes:
            raise AssertionError(f"a worker's VmHWM of {peak_bytes} bytes exceeds the cap of {cap_bytes}")
        for worker in self.workers:
            if worker.cgroup and worker.cgroup.read_oom_kill_count():
                raise AssertionError(
                    f"{worker.log_path.stem} was killed at its cgroup's limit of {cap_bytes}"
                )

    def close(self) -> None:
        for process in (*self.workers, *self.coordinators):
            process.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()


class SupervisedCluster(Process, Endpoint):
    """One `plimsoll cluster` process. Its workers take further options from `config.environment`."""

    def __init__(self, config: ClusterConfig, state_directory: Path) -> None:
        self.port = find_free_port()
        state_directory.mkdir(parents=True, exist_ok=True)
        options = format_options(
            port=self.port,
            state_dir=state_directory,
            workers=config.worker_count,
            threads=config.thread_count,
            memory_cap=config.memory_cap_bytes,
            data=config.data,
            store=config.store,
        )
        super().__init__(
            [
                str(get_binary_path("plimsoll", config.binary_directory)),
                "cluster",
                *options,
                *config.coordinator_arguments,
            ],
            state_directory / "cluster.log",
            environment={"STATE_DIRECTORY": str(state_directory.absolute()), **config.environment},
            cores=config.cores,
        )

    def __enter__(self) -> Self:
        with ExitStack() as on_failure:
            on_failure.callback(self.close)
            self.wait_for_port(self.port)
            on_failure.pop_all()
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()
