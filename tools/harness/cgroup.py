"""Memory cgroups, v1 or v2, that limit one worker as a container would.

A group is created below the caller's own. On cgroup v2 that works only where the memory controller is
delegated, so `HARNESS_CGROUP_PARENT` can name another parent directory.
"""

import os
import uuid
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")


def find_parent_directory() -> Path:
    if configured_parent := os.environ.get("HARNESS_CGROUP_PARENT"):
        return Path(configured_parent)
    entries = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    paths = {controllers: path.lstrip("/") for _, controllers, path in entries}
    return CGROUP_ROOT / "memory" / paths["memory"] if "memory" in paths else CGROUP_ROOT / paths[""]


class MemoryCgroup:
    """A new group that allows `limit_bytes` and no swap. Raises OSError where none can be created."""

    def __init__(self, limit_bytes: int) -> None:
        self.directory = find_parent_directory() / f"plimsoll-{uuid.uuid4().hex[:12]}"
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
