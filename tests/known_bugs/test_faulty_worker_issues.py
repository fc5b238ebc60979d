"""Faults of a few workers that fail a query although enough healthy ones remain."""

import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig


@intermittent_issue
def test_four_faulty_workers_fail_no_query(minio, tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": range(3_000_000)}), data / "numbers.parquet", row_group_size=50_000)
    config = ClusterConfig(minio.upload_directory(data, "data"), 6, 1, environment=minio.client_environment)
    with Cluster(config, tmp_path) as cluster:
        environment = {"AWS_SECRET_ACCESS_KEY": "incorrect"}
        cluster.wait_for_workers([cluster.add_worker(environment=environment) for _ in range(4)])
        with cluster.connect(options="-cforce_planned_workers=10") as connection:
            rows = fetch_rows_or_sqlstate(connection, "SELECT count(DISTINCT value) FROM numbers")
        check_equal(rows, [(3_000_000,)])
