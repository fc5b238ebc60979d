"""Known issues of managed tables. Each test asserts PostgreSQL's behaviour, and is expected to fail."""

import pytest

from harness.cluster import Cluster, ClusterConfig


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_union_of_different_precisions_does_not_round_inserted_values(tmp_path):
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        cluster.execute("CREATE TABLE fees AS SELECT 1::numeric(5,2) AS fee UNION ALL SELECT 2::numeric(9,2)")
        cluster.execute("INSERT INTO fees VALUES (3.14159)")
        assert cluster.fetch_value("SELECT max(fee)::text FROM fees") == "3.14159"
