"""A join whose build side exceeds memory caches the rows in demand if its inputs are in a similar order."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_same_rows, connect_duckdb

ORDER_COUNT, ITEM_COUNT, PAYLOAD_COUNT = 800_000, 8_000_000, 12


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("tables"), np.random.default_rng(0)
    keys = np.arange(ORDER_COUNT)
    keys[::1000] = rng.integers(0, ORDER_COUNT, ORDER_COUNT // 1000)
    payloads = {f"p{index}": rng.integers(0, 1 << 62, ORDER_COUNT) for index in range(PAYLOAD_COUNT)}
    pq.write_table(pa.table({"key": keys, **payloads}), directory / "orders.parquet", row_group_size=50_000)
    item_keys = np.arange(ITEM_COUNT) * ORDER_COUNT // ITEM_COUNT - rng.integers(0, 20_000, ITEM_COUNT)
    for name, keys in [("items", item_keys), ("shuffled_items", rng.permutation(item_keys))]:
        columns = {
            "key": pa.array(keys, mask=rng.random(ITEM_COUNT) < 0.01),
            "id": rng.integers(0, 1 << 62, ITEM_COUNT),
        }
        pq.write_table(pa.table(columns), directory / f"{name}.parquet", row_group_size=100_000)
    return directory


@pytest.fixture(scope="module", params=[1, 2])
def thread_count(request):
    return request.param


@pytest.fixture(scope="module")
def cluster(tables, thread_count, tmp_path_factory):
    with Cluster(
        ClusterConfig(
            data=tables,
            worker_count=1,
            thread_count=thread_count,
            memory_cap_bytes=128 << 20,
            worker_arguments=["--audit-memory=256KiB"],
        ),
        tmp_path_factory.mktemp("state"),
    ) as cluster:
        yield cluster


@pytest.mark.parametrize("join", ["items i JOIN", "items i LEFT JOIN", "shuffled_items i JOIN"])
def test_cache_is_exact_and_is_used_only_for_similar_orders(cluster, tables, thread_count, join):
    maxima = ", ".join(f"max(p{index})" for index in range(PAYLOAD_COUNT))
    sql = f"SELECT id % 97, count(*), sum(o.key), {maxima} FROM {join} orders o ON i.key = o.key GROUP BY 1"
    assert_same_rows(cluster.fetch_rows(sql), connect_duckdb(tables).execute(sql).fetchall())
    plan = "\n".join(line for (line,) in cluster.fetch_rows(f"EXPLAIN ANALYZE {sql}"))
    hit_count = sum(map(int, re.findall(r"cache hits: (\d+)", plan)))
    assert "split position" in plan and "spilled" in plan
    if "shuffled" in join:
        assert hit_count == 0, plan
    else:
        assert hit_count > ITEM_COUNT * (0.9 if thread_count == 1 else 0.5), plan
