"""A cluster with passwords, whose `--data` has `salaries` and `offices`."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.roles import PASSWORD, RoleSessions


@pytest.fixture
def config(tmp_path):
    directory = tmp_path / "data"
    (directory / "Salaries").mkdir(parents=True)
    salaries = pa.table({"office_id": [1, 1, 2], "amount": [7001, 7002, 7003]})
    pq.write_table(salaries, directory / "Salaries/part.parquet")
    pq.write_table(pa.table({"office_id": [1, 2]}), directory / "offices.parquet")
    return ClusterConfig(data=directory, worker_count=1, admin_password=PASSWORD)


@pytest.fixture
def cluster(config, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        yield cluster


@pytest.fixture
def sessions(cluster):
    with RoleSessions(cluster.connect) as sessions:
        yield sessions
