"""Known issues of clusters whose workers have unequal resources. Each test is expected to fail."""

from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until


@pytest.mark.xfail(raises=psycopg.errors.OutOfMemory, strict=True, reason="a known issue")
def test_query_waits_for_the_only_worker_that_it_fits_on(tmp_path):
    (data := tmp_path / "data").mkdir()
    table = pa.table({"body": [f"{index:08}" * 125 for index in range(98_000)]})
    options = {"use_dictionary": False, "data_page_size": 1 << 30, "max_rows_per_page": len(table)}
    pq.write_table(table, data / "pages.parquet", compression="gzip", **options)
    with (
        Cluster(ClusterConfig(data, 2, 1, 110_000_000), tmp_path) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        cluster.config = replace(cluster.config, memory_cap_bytes=1_000_000_000)
        cluster.wait_for_workers([largest := cluster.add_worker()])
        largest.pause()
        usable_sql = "SELECT count(*) FROM system.workers WHERE state = 'active' AND weight > 0"
        wait_until(lambda: cluster.fetch_value(usable_sql) == 2, "the paused worker is left out")
        future = executor.submit(cluster.fetch_value, "SELECT max(length(body)) FROM pages")
        wait([future], timeout=60)
        largest.resume()
        assert future.result() == 1000


@pytest.mark.xfail(raises=psycopg.errors.ConfigurationLimitExceeded, strict=True, reason="a known issue")
def test_query_avoids_two_workers_with_too_little_spill_space(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": pa.array(range(3_000_000))}), data / "numbers.parquet")
    with Cluster(ClusterConfig(data, 2, 1), tmp_path) as cluster:
        cluster.wait_for_workers([cluster.add_worker("--query-spill-quota=1MB") for _ in range(2)])
        sql = "SELECT count(*) FROM (SELECT DISTINCT repeat(md5(value::text), 10) FROM numbers) AS digests"
        assert cluster.fetch_value(sql) == 3_000_000
