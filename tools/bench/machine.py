"""Preparation and measurement of the machine."""

import mmap
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BLOCK_BYTES = 1 << 20
STREAM_COUNT = 4
STREAM_BYTES = 256 << 20


def load_into_page_cache(data_directory: Path) -> None:
    """Read every file here, so that its pages are not charged to a worker's cgroup."""
    buffer = bytearray(BLOCK_BYTES)
    for path in data_directory.rglob("*.parquet"):
        with path.open("rb", buffering=0) as file:
            while file.readinto(buffer):
                pass


def describe_disk_speed(directory: Path) -> str:
    """Time direct I/O in `directory`."""
    block = mmap.mmap(-1, BLOCK_BYTES)
    block.write(os.urandom(BLOCK_BYTES))

    def measure_rate(transfer: Callable[[int, list[mmap.mmap], int], int], parent: str) -> float:
        def run_stream(index: int) -> None:
            descriptor = os.open(f"{parent}/{index}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
            for offset in range(0, STREAM_BYTES, BLOCK_BYTES):
                transfer(descriptor, [block], offset)
            os.close(descriptor)

        start_time = time.monotonic()
        with ThreadPoolExecutor(STREAM_COUNT) as executor:
            list(executor.map(run_stream, range(STREAM_COUNT)))
        return STREAM_COUNT * STREAM_BYTES / (time.monotonic() - start_time) / 1e9

    with tempfile.TemporaryDirectory(dir=directory) as parent:
        try:
            write_rate, read_rate = measure_rate(os.pwritev, parent), measure_rate(os.preadv, parent)
        except OSError as error:
            return f"not measured ({error})"
    return f"{write_rate:.2f} GB/s written, {read_rate:.2f} GB/s read ({STREAM_COUNT} direct 1 MiB streams)"
