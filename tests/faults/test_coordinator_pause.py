"""A coordinator does not blame its storage for its own pause."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import HoldingProxy


def test_request_to_s3_outlasts_a_pause(minio, tmp_path):
    query_id = "5" * 32
    with HoldingProxy(minio.port, query_id.encode()) as proxy, ThreadPoolExecutor() as executor:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(worker_count=0, store=minio.get_url(tmp_path.name), environment=environment)
        with Cluster(config, tmp_path) as cluster:
            future = executor.submit(cluster.execute, f"SELECT * FROM query_result('{query_id}')")
            assert proxy.has_request.wait(30)
            cluster.coordinators[0].pause()
            # Longer than the timeout on silence, and than the time in which a request is repeated.
            time.sleep(12)
            cluster.coordinators[0].resume()
            time.sleep(1)
            proxy.heal()
            assert future.exception().sqlstate == "42704"
