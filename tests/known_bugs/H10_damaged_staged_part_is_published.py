"""A spill disk that corrupts data must restart the query (F4, F2), also if the data is a staged result part.

MinIO is the store. While one query runs, one byte is overwritten in one file that one worker has open in its spill
directory. The query spills nothing, so that file is a result part. `--control` overwrites nothing.
"""

import os
import sys
import tempfile
import traceback
from contextlib import suppress
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import run_plimsoll
from harness.session import run_in_background


def damage_open_file(pid: int, spill_directory: Path) -> bool:
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            # The descriptor's number can be reused, so the file is pinned before it is identified.
            pinned = os.open(path, os.O_PATH)
            try:
                if (
                    os.readlink(f"/proc/self/fd/{pinned}").startswith(f"{spill_directory}/")
                    and 4096 < os.fstat(pinned).st_size < 4 << 20
                ):
                    with open(f"/proc/self/fd/{pinned}", "r+b", buffering=0) as file:
                        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 4000)[0] ^ 0xFF]), 4000)
                    return True
            finally:
                os.close(pinned)
    return False


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.0005")
    with Minio(directory / "minio") as minio:
        config = ClusterConfig(
            data=directory / "data",
            worker_count=3,
            store=minio.get_url("store"),
            environment=minio.client_environment,
        )
        with Cluster(config, directory) as cluster, cluster.connect() as connection:
            with run_in_background(connection, "SELECT md5(parcel_id::text) FROM scan_events") as (_, future):
                while "--control" not in sys.argv and not any(
                    damage_open_file(worker.pid, directory / "spill") for worker in cluster.workers
                ):
                    assert not future.done(), "the query ended before a staged part was found"
                error = future.exception(60)
                print(
                    f"expected: SELECT 3000000\ngot: {f'{error.sqlstate} {error}' if error else future.result().statusmessage}"
                )
                print("attempts:", cluster.fetch_value("SELECT attempt_count FROM system.queries"))
                return int(error is not None)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
