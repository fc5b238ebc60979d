"""The README's known issues with storage that have no script."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import Proxy


@pytest.mark.xfail(raises=psycopg.errors.IoError, strict=True, reason="a known issue")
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


@pytest.mark.xfail(raises=psycopg.errors.DatatypeMismatch, strict=True, reason="a known issue")
def test_unsampled_file_widens_a_column(tmp_path):
    for day in range(100):
        rows = pa.table({"day": [day], "x": pa.array([0.5], pa.float64() if day == 37 else pa.float32())})
        pq.write_to_dataset(rows, tmp_path / "data/readings", partition_cols=["day"])
    with Cluster(ClusterConfig(data=tmp_path / "data", worker_count=1), tmp_path / "state") as cluster:
        assert cluster.fetch_value("SELECT sum(x) FROM readings") == 50
