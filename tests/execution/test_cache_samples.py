"""A segment's hot keys do not depend on the speed of the storage."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import Proxy


def test_hot_key_is_found_on_storage_that_is_too_slow_for_the_planners_samples(minio, tmp_path):
    ids = np.random.default_rng(1).integers(0, 10_000, 10_000)
    ids[::5] = 7
    (tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": ids}), tmp_path / "data/facts.parquet")
    url = minio.upload_directory(tmp_path / "data", "slow")
    with Proxy(minio.port, delay_seconds=2.1) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        with Cluster(ClusterConfig(url, environment=environment), tmp_path / "state") as cluster:
            with cluster.connect(options="-cpartition_cache=force") as connection:
                rows = connection.execute("SELECT id, count(*) FROM facts GROUP BY id").fetchall()
            assert dict(rows)[7] == np.count_nonzero(ids == 7)
            assert cluster.fetch_rows("SELECT hot_key_count FROM system.partition_cache") == [(1,)]
