"""Known issues with storage that have no script."""

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import Proxy


@pytest.mark.xfail(raises=psycopg.errors.IoError, strict=False, reason="a known issue that depends on timing")
def test_export_through_a_very_slow_buffering_proxy(minio, tmp_path):
    with Proxy(minio.port) as proxy:
        proxy.request_rate = 10_000
        config = ClusterConfig(
            worker_count=1,
            coordinator_arguments=[f"--export-location={minio.get_url('very_slow_exports')}"],
            environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
        )
        with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
            sql = "COPY (SELECT md5(n::text) FROM generate_series(1, 12000) n) TO 'digests.csv'"
            assert connection.execute(sql).rowcount == 12_000
