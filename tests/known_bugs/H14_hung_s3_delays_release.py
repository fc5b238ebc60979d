"""Reservations and spill files must be released within 30 s after a cancellation (B6, F12), also while S3 hangs.

MinIO is the store, and is paused while eight queries write their results. All are cancelled 3 s later. The workers
and their disks are healthy. `--control` leaves MinIO running, and cancels at once.
"""

import json
import os
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.request import urlopen

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import run_plimsoll, wait_until
from harness.session import run_in_background


def count_spill_files(cluster: Cluster) -> int:
    file_count = 0
    for worker in cluster.workers:
        for path in Path(f"/proc/{worker.pid}/fd").iterdir():
            with suppress(OSError):
                file_count += os.readlink(path).startswith(f"{cluster.state_directory}/spill/")
    return file_count


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.001")
    with Minio(directory / "minio") as minio:
        config = ClusterConfig(
            data=directory / "data",
            store=minio.get_url("store"),
            memory_cap_bytes=500_000_000,
            environment=minio.client_environment,
        )
        with Cluster(config, directory) as cluster:
            with ExitStack() as stack:
                connections = [
                    stack.enter_context(cluster.connect(f"analyst{index}", options="-csharing=off"))
                    for index in range(8)
                ]
                for index, connection in enumerate(connections):
                    stack.enter_context(
                        run_in_background(
                            connection, f"EXPLAIN ANALYZE SELECT * FROM scan_events WHERE depot_id <> {index}"
                        )
                    )
                wait_until(lambda: count_spill_files(cluster), "a result part is staged")
                time.sleep(0.2)
                if "--control" not in sys.argv:
                    minio.pause()
                    time.sleep(3)
            start_time = time.monotonic()

            def read_usage() -> tuple[int, int]:
                # A SQL statement would wait for the catalog in the hung store.
                with urlopen(f"http://127.0.0.1:{cluster.coordinators[0].http_port}/api/workers") as response:
                    return sum(
                        worker["reserved_bytes"] for worker in json.load(response)["workers"]
                    ), count_spill_files(cluster)

            while any(usage := read_usage()) and time.monotonic() < start_time + 100:
                time.sleep(0.5)
            seconds = time.monotonic() - start_time
            print(
                f"expected: (reserved bytes, open spill files) = (0, 0) within 30 s\ngot after {seconds:.1f} s: {usage}"
            )
            return int(seconds > 30)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
