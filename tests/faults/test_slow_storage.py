"""Storage that is slow, or that only some workers have lost, fails no query and no start of a worker."""

import random
import socket
import time

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket
from harness.mounts import hang_directory, require_mount_namespace, restart_in_namespace
from harness.parquet_bytes import encode_parquet
from harness.process import wait_until
from harness.proxy import Proxy
from harness.session import run_in_background

# The retry policy judges an outage 55 to 59 s after its start.
OUTAGE_DEADLINE_SECONDS = 59


def test_slow_scan_outlasts_the_deadline_of_an_outage_on_other_workers(tmp_path):
    rng = random.Random(1)
    values = [rng.getrandbits(40) for _ in range(60_000)]
    with MemoryBucket() as bucket, socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        bucket.put_object("tables/scans/0.parquet", content := encode_parquet(grams=values))
        config = ClusterConfig("s3://bucket/tables", 0, 1, environment=bucket.client_environment)
        with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
            endpoint = {"AWS_ENDPOINT": f"http://127.0.0.1:{refusing.getsockname()[1]}"}
            cluster.wait_for_workers([cluster.add_worker(environment=endpoint) for _ in range(2)])
            start_time = time.monotonic()
            with run_in_background(connection, "SELECT sum(grams) FROM scans") as (_, future):
                sql = "SELECT 1 FROM system.queries WHERE wait_reason LIKE '%its storage%'"
                wait_until(lambda: cluster.fetch_rows(sql), "both workers have an outage", 50)
                with Proxy(bucket.server_port) as proxy:
                    remaining_seconds = start_time + OUTAGE_DEADLINE_SECONDS + 5 - time.monotonic()
                    proxy.reply_rate = int(len(content) / remaining_seconds)
                    cluster.add_worker(environment={"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"})
                    assert future.result(120).fetchall() == [(sum(values),)]


def test_worker_starts_although_its_cache_disk_hangs(data, tmp_path):
    require_mount_namespace("/dev/fuse")
    with Cluster(ClusterConfig(data, 1), tmp_path) as cluster:
        [coordinator], [worker] = cluster.coordinators, cluster.workers
        restart_in_namespace(cluster, coordinator)
        worker.kill()
        with hang_directory(coordinator, tmp_path / "cache/worker-0"):
            worker.command[:0] = ["nsenter", f"--target={coordinator.pid}", "--mount"]
            worker.start()
            wait_until(lambda: worker.pid in cluster.list_worker_pids(), "the worker registers", 40)
            assert cluster.fetch_value("SELECT max(value) FROM numbers") == 299_999
