"""An upload times out if the sockets' buffers hold it and drain at much less than 128 KiB a second.

A worker sends a part of several hundred kB through a loopback proxy at 10 kB a second. `--control` sends it at 200 kB a second.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import wait_until
from harness.proxy import add_worker_with_s3_proxy
from harness.session import run_in_background

IS_DETERMINISTIC = False
RETRY_SQL = "SELECT retry_reason FROM system.queries WHERE retry_reason IS NOT NULL"


def run_case(directory: Path) -> int:
    with Minio(directory / "minio") as minio:
        config = ClusterConfig(
            worker_count=0, store=minio.get_url("store"), environment=minio.client_environment
        )
        with (
            Cluster(config, directory) as cluster,
            add_worker_with_s3_proxy(cluster, minio.port) as proxy,
            cluster.connect() as connection,
        ):
            proxy.request_rate = 200_000 if "--control" in sys.argv else 10_000
            sql = "CREATE TABLE digests AS SELECT md5(n::text) FROM generate_series(1, 20000) n"
            with run_in_background(connection, sql) as (_, future):
                wait_until(lambda: future.done() or cluster.fetch_rows(RETRY_SQL), "the upload ends", 120)
                reasons = cluster.fetch_rows(RETRY_SQL)
                print(f"expected: no retry\ngot: {reasons or future.result().statusmessage}")
                return int(bool(reasons))


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
