"""Faults of one process's view of a directory. The process needs a mount namespace of its own."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.process import Process


@contextmanager
def cover_directory(
    process: Process, directory: Path, *mount_arguments: object, descriptors: tuple[int, ...] = ()
) -> Iterator[None]:
    """Mount a file system over `directory` for `process` alone."""
    prefix = ["nsenter", "--mount", f"--target={process.pid}"]
    options = ["--no-canonicalize", "--internal-only"]
    command = [*prefix, "mount", *options, *map(str, mount_arguments), str(directory)]
    subprocess.run(command, pass_fds=descriptors, check=True)
    try:
        yield
    finally:
        subprocess.run([*prefix, "umount", *options, "--lazy", str(directory)], check=True)


@contextmanager
def hide_directory(process: Process, directory: Path) -> Iterator[None]:
    """Show an empty directory, as the mount point of a missing mount is."""
    with cover_directory(process, directory, "--types=tmpfs", "empty"):
        yield


@contextmanager
def make_directory_read_only(process: Process, directory: Path) -> Iterator[None]:
    with cover_directory(process, directory, "--options=bind,ro", directory):
        yield


@contextmanager
def hang_directory(process: Process, directory: Path) -> Iterator[None]:
    """A FUSE mount with no server never answers. The blocked calls fail once its descriptor is closed."""
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"--options=fd={descriptor},rootmode=40000,user_id=0,group_id=0,allow_other"
    try:
        with cover_directory(process, directory, "--types=fuse", options, "hung", descriptors=(descriptor,)):
            yield
    finally:
        os.close(descriptor)
