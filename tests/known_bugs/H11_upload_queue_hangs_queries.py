"""Within 60 s after a worker is cut off from the S3 store, each query must have restarted or failed (B5, F1).

One of two workers reaches MinIO through a TCP proxy, which is stopped. Twenty queries then start, and about
half write a result part on that worker. `--control` submits four, which restart within about 25 s.
"""

import socket
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import run_plimsoll
from harness.proxy import add_worker_with_s3_proxy
from harness.session import run_in_background

SQL = "SELECT route_id, depot_id % {modulus}, count(*) FROM scan_events JOIN parcels USING (parcel_id) GROUP BY 1, 2"
STATUS_SQL = "SELECT count(*) FROM system.queries WHERE state = 'running' AND retry_reason IS NULL AND elapsed_ms - queued_ms > {milliseconds}"


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.0003")
    with Minio(directory / "minio") as minio:
        config = ClusterConfig(
            data=directory / "data",
            worker_count=1,
            thread_count=8,
            memory_cap_bytes=1_000_000_000,
            store=minio.get_url("store"),
            environment=minio.client_environment,
        )
        with Cluster(config, directory) as cluster, ExitStack() as stack:
            add_worker_with_s3_proxy(cluster, minio.port).listener.shutdown(socket.SHUT_RDWR)
            for index in range(4 if "--control" in sys.argv else 20):
                stack.enter_context(
                    run_in_background(
                        stack.enter_context(cluster.connect(f"analyst{index}")), SQL.format(modulus=index + 5)
                    )
                )
            time.sleep(2)
            deadline = time.monotonic() + 70
            while cluster.fetch_value(STATUS_SQL.format(milliseconds=0)) and time.monotonic() < deadline:
                time.sleep(1)
            query_count = cluster.fetch_value(STATUS_SQL.format(milliseconds=60_000))
            print(f"expected: 0 queries in their first attempt for over 60 s\ngot: {query_count}")
            return int(query_count > 0)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
