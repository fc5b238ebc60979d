"""On a slow link, an upload that has waited for a cancelled one fails 45 s after that wait began.

A worker uploads at 150 kB a second, so the second query waits for about 27 s, and its part takes 22 s.

--control   does not cancel the first query
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import wait_until
from harness.proxy import add_worker_with_s3_proxy
from harness.session import run_in_background

IS_DETERMINISTIC = False
SQL = "CREATE TABLE {} AS SELECT md5(n::text) FROM generate_series(1, {}) n"
RETRY_SQL = "SELECT retry_reason FROM system.queries WHERE retry_reason IS NOT NULL"


def run_case(directory: Path) -> int:
    with Minio(directory / "minio") as minio:
        config = ClusterConfig(
            worker_count=0, store=minio.get_url("store"), environment=minio.client_environment
        )
        with (
            Cluster(config, directory) as cluster,
            add_worker_with_s3_proxy(cluster, minio.port) as proxy,
            cluster.connect("ann") as first,
            cluster.connect("bob") as second,
        ):
            proxy.request_rate = 150_000
            with run_in_background(first, SQL.format("first", 150_000)):
                time.sleep(3)
                with run_in_background(second, SQL.format("second", 100_000)) as (_, future):
                    time.sleep(24)
                    if "--control" not in sys.argv:
                        first.cancel_safe()
                    wait_until(lambda: future.done() or cluster.fetch_rows(RETRY_SQL), "the upload ends", 120)
                    reasons = cluster.fetch_rows(RETRY_SQL)
                    print(f"expected: no retry\ngot: {reasons}")
                    return int(bool(reasons))


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
