"""The partition cache's known issues."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import fetch_with_id


def measure_shuffled_bytes(cluster):
    with cluster.connect(options="-cpartition_cache=force -cforce_distribution=hash") as connection:
        query_id, _ = fetch_with_id(connection, "SELECT count(*) FROM facts a JOIN facts b USING (id)")
    return cluster.fetch_value(f"SELECT shuffled_bytes FROM system.queries WHERE query_id = '{query_id}'")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a segment with a removed file is filled anew")
def test_an_added_worker_moves_only_its_share_after_a_file_is_removed(tmp_path):
    directory = tmp_path / "data/facts"
    directory.mkdir(parents=True)
    for index in range(20):
        pq.write_table(pa.table({"id": range(index, 200_000, 20)}), directory / f"{index}.parquet")
    config = ClusterConfig(directory.parent, 4, 1, worker_arguments=["--reported-speed=1"])
    with Cluster(config, tmp_path / "state") as cluster:
        full_bytes = measure_shuffled_bytes(cluster)
        (directory / "0.parquet").unlink()
        cluster.wait_for_workers([cluster.add_worker()])
        assert measure_shuffled_bytes(cluster) < 0.4 * full_bytes
