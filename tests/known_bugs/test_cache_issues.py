"""The partition cache's known issues."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import fetch_with_id


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="costs ignore run-time pruning of row groups")
def test_a_join_with_a_narrow_range_of_keys_does_not_read_the_whole_cache(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": pa.arange(0, 10_000_000)}), data / "facts.parquet", row_group_size=100_000)
    pq.write_table(pa.table({"id": range(1000)}), data / "keys.parquet")
    sql = "SELECT max(n) FROM (SELECT id, count(*) AS n FROM facts GROUP BY id) counts"
    read_bytes = []
    with Cluster(ClusterConfig(data, 4, 1), tmp_path / "state") as cluster:
        for mode, statement in [("force", sql), ("on", f"{sql} JOIN keys USING (id)")]:
            with cluster.connect(options=f"-cpartition_cache={mode}") as connection:
                query_id, _ = fetch_with_id(connection, statement)
            usage_sql = f"SELECT partition_cache_read_bytes FROM system.queries WHERE query_id = '{query_id}'"
            read_bytes.append(cluster.fetch_value(usage_sql))
    assert read_bytes[1] < read_bytes[0] / 2
