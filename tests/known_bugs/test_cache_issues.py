"""The partition cache's known issues."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import fetch_with_id


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a segment with a removed file is formed anew")
def test_a_new_column_is_shuffled_alone_after_a_file_is_removed(tmp_path):
    (directory := tmp_path / "data/facts").mkdir(parents=True)
    for index in range(20):
        ids = range(index, 200_000, 20)
        columns = {"id": ids, "label": [f"{value:0100}" for value in ids], "amount": ids}
        pq.write_table(pa.table(columns), directory / f"{index}.parquet")
    sql = "SELECT max(m) FROM (SELECT id, max(label || {}) AS m FROM facts GROUP BY id) labels"

    def measure_shuffled_bytes(operand):
        with cluster.connect(options="-cpartition_cache=force -cforce_distribution=hash") as connection:
            query_id, _ = fetch_with_id(connection, sql.format(operand))
        return cluster.fetch_value(f"SELECT shuffled_bytes FROM system.queries WHERE query_id = '{query_id}'")

    with Cluster(ClusterConfig(directory.parent, 4, 1), tmp_path / "state") as cluster:
        full_bytes = measure_shuffled_bytes("'x'")
        (directory / "0.parquet").unlink()
        assert measure_shuffled_bytes("amount::text") < 0.4 * full_bytes
