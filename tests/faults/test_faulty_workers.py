"""Several workers with storage faults fail no query while healthy ones remain."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import replace_with_file
from harness.session import raises_sqlstate

ROW_COUNT = 3_000_000
SQL = "SELECT count(DISTINCT value) FROM numbers"
WRONG_CREDENTIALS = {"AWS_SECRET_ACCESS_KEY": "incorrect"}
SPILLING_ARGUMENTS = ["--refusal-probability=1", "--partition-cache-size=0"]


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    data = tmp_path_factory.mktemp("data")
    pq.write_table(pa.table({"value": range(ROW_COUNT)}), data / "numbers.parquet", row_group_size=50_000)
    return data


@pytest.fixture(scope="module")
def data_url(data, minio):
    return minio.upload_directory(data, "faulty_workers")


def fetch_count(cluster):
    with cluster.connect(options=f"-cforce_planned_workers={len(cluster.workers)}") as connection:
        return connection.execute(SQL).fetchone()[0]


@pytest.mark.parametrize("faulty_count", [4, 18])
def test_workers_with_wrong_credentials_fail_no_query(data_url, minio, tmp_path, faulty_count):
    with Cluster(ClusterConfig(data_url, 6, 1, environment=minio.client_environment), tmp_path) as cluster:
        cluster.wait_for_workers(
            [cluster.add_worker(environment=WRONG_CREDENTIALS) for _ in range(faulty_count)]
        )
        assert [fetch_count(cluster) for _ in range(2)] == [ROW_COUNT] * 2


def test_wrong_credentials_of_all_workers_fail_a_query_and_exclude_no_worker(data_url, minio, tmp_path):
    with Cluster(ClusterConfig(data_url, 0, 1, environment=minio.client_environment), tmp_path) as cluster:
        cluster.wait_for_workers([cluster.add_worker(environment=WRONG_CREDENTIALS) for _ in range(8)])
        with raises_sqlstate("42501", "403"):
            fetch_count(cluster)
        assert cluster.fetch_value("SELECT count(*) FROM system.workers WHERE weight > 0") == 8


def test_failed_and_full_spill_disks_and_a_small_quota_fail_no_query(data, tmp_path):
    with Cluster(ClusterConfig(data, 0, 1, worker_arguments=SPILLING_ARGUMENTS), tmp_path) as cluster:
        for worker_quota, query_quota in [("1GB", "1GB")] * 9 + [("4kB", "1GB")] * 3 + [("1GB", "4kB")]:
            cluster.add_worker(f"--spill-quota={worker_quota}", f"--query-spill-quota={query_quota}")
        cluster.wait_for_workers(cluster.workers)
        for index in range(3):
            replace_with_file(tmp_path / f"spill/worker-{index}")
        assert [fetch_count(cluster) for _ in range(2)] == [ROW_COUNT] * 2
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") > 3
