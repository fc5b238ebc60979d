"""Known faults in how files become tables."""

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.parquet_bytes import encode_parquet


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a skipped, unsampled file is never examined")
def test_filter_finds_a_stored_value_in_another_values_directory(tmp_path):
    for day in range(100, 140):
        (directory := tmp_path / f"data/scans/day={day}").mkdir(parents=True)
        (directory / "a").write_bytes(encode_parquet(day=[7 if day == 102 else day]))
    with Cluster(ClusterConfig(data=tmp_path / "data", worker_count=1), tmp_path / "state") as cluster:
        assert cluster.fetch_value("SELECT count(*) FROM scans WHERE day = 7") == 1
