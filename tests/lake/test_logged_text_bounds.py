"""A footer's bounds of long strings, which may be truncated, are compared with those in a table's log."""

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog


@pytest.mark.parametrize("digits", ["15", "59", "45", "56"])
def test_last_character_of_a_footer_contradicts_the_log(tmp_path, digits):
    values, logged_value = [f"PARCEL-000000000{digit}" for digit in digits], "PARCEL-0000000005"
    log = DeltaLog(tmp_path / "data/t")
    log.commit_schema({"code": "string"})
    statistics = {"numRecords": 2, "minValues": {"code": logged_value}, "maxValues": {"code": logged_value}}
    log.commit_actions(log.write_file("0.parquet", {"code": values}, stats=statistics))
    with Cluster(ClusterConfig(tmp_path / "data", 1), tmp_path / "state") as cluster:
        counts = [cluster.fetch_value(f"SELECT count(*) FROM t WHERE code = '{value}'") for value in values]
    assert counts == [1, 1]
