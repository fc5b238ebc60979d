"""Memory cgroups, v1 or v2, that limit one worker as a container would, and can throttle its CPU or disk.

A group is created below the caller's own. On cgroup v2 that works only where the memory controller is
delegated, so `HARNESS_CGROUP_PARENT` can name another parent directory.
"""

import os
import uuid
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")
CPU_PERIOD_MICROSECONDS = 100_000


def find_own_cgroup(controller: str) -> Path:
    entries = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    paths = {name: path.lstrip("/") for _, names, path in entries for name in names.split(",")}
    return CGROUP_ROOT / controller / paths[controller] if controller in paths else CGROUP_ROOT / paths[""]


def find_disk_number(directory: Path) -> str:
    """Return MAJOR:MINOR of the whole disk that holds `directory`: a partition cannot be throttled."""
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    return ((device.parent if (device / "partition").exists() else device) / "dev").read_text().strip()


class MemoryCgroup:
    """A new group that allows `limit_bytes` and no swap. Raises OSError where none can be created."""

    def __init__(self, limit_bytes: int) -> None:
        parent_directory = Path(os.environ.get("HARNESS_CGROUP_PARENT") or find_own_cgroup("memory"))
        self.directory = parent_directory / f"plimsoll-{uuid.uuid4().hex[:12]}"
        self.directory.mkdir()
        self.is_v2 = (self.directory / "cgroup.controllers").exists()
        limit_file, swap_file = (
            ("memory.max", "memory.swap.max")
            if self.is_v2
            else ("memory.limit_in_bytes", "memory.swappiness")
        )
        try:
            (self.directory / limit_file).write_text(str(limit_bytes))
            if (self.directory / swap_file).exists():
                (self.directory / swap_file).write_text("0")
        except OSError:
            self.remove()
            raise

    def wrap_command(self, command: list[str]) -> list[str]:
        """Return a command that joins the group before it executes `command`, under the same pid."""
        return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(self.directory / "cgroup.procs"), *command]

    def limit_cpu(self, core_count: float) -> AbstractContextManager[None]:
        quota, period = round(core_count * CPU_PERIOD_MICROSECONDS), CPU_PERIOD_MICROSECONDS
        if self.is_v2:
            return self.apply_v2_limit("cpu.max", f"{{0}} {period}", quota)
        return self.apply_v1_limits("cpu", {"cpu.cfs_period_us": period, "cpu.cfs_quota_us": quota})

    def limit_disk(self, directory: Path, bytes_per_second: int) -> AbstractContextManager[None]:
        """Limit reads, and separately writes, on the disk of `directory`."""
        disk = find_disk_number(directory)
        if self.is_v2:
            return self.apply_v2_limit("io.max", f"{disk} rbps={{0}} wbps={{0}}", bytes_per_second)
        file_names = ("blkio.throttle.read_bps_device", "blkio.throttle.write_bps_device")
        return self.apply_v1_limits("blkio", dict.fromkeys(file_names, f"{disk} {bytes_per_second}"))

    @contextmanager
    def apply_v2_limit(self, file_name: str, template: str, limit: int) -> Iterator[None]:
        (self.directory / file_name).write_text(template.format(limit))
        try:
            yield
        finally:
            (self.directory / file_name).write_text(template.format("max"))

    @contextmanager
    def apply_v1_limits(self, controller: str, limits: Mapping[str, object]) -> Iterator[None]:
        """Each v1 controller has its own hierarchy, so the processes join a temporary group in it."""

        def move_processes(source: Path, destination: Path) -> None:
            for pid in (source / "cgroup.procs").read_text().split():
                (destination / "cgroup.procs").write_text(pid)

        group = find_own_cgroup(controller) / self.directory.name
        group.mkdir()
        with ExitStack() as stack:
            stack.callback(group.rmdir)
            stack.callback(move_processes, group, group.parent)
            for file_name, limit in limits.items():
                (group / file_name).write_text(str(limit))
            move_processes(self.directory, group)
            yield

    def read_oom_kill_count(self) -> int:
        events = (self.directory / ("memory.events" if self.is_v2 else "memory.oom_control")).read_text()
        return int(dict(line.split() for line in events.splitlines())["oom_kill"])

    def remove(self) -> None:
        self.directory.rmdir()


def can_create_cgroups() -> bool:
    try:
        MemoryCgroup(1 << 30).remove()
    except OSError:
        return False
    return True
