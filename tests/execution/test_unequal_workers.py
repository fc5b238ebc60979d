"""A query runs on the workers that have the memory and the spill space for it."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import raises_sqlstate

USABLE_COUNT_SQL = "SELECT count(*) FROM system.workers WHERE state = 'active' AND weight > 0"
WAITING_COUNT_SQL = "SELECT count(*) FROM system.queries WHERE wait_reason LIKE '%with enough memory%'"


def write_page_table(directory, row_count):
    """Return a new data directory whose table `pages` has one Parquet page of `row_count` kB."""
    (data := directory / "data").mkdir()
    table = pa.table({"body": [f"{index:08}" * 125 for index in range(row_count)]})
    options = {"use_dictionary": False, "data_page_size": 1 << 30, "max_rows_per_page": row_count}
    pq.write_table(table, data / "pages.parquet", compression="gzip", **options)
    return data


def add_worker(cluster, thread_count, memory_cap_bytes):
    cluster.config = replace(cluster.config, thread_count=thread_count, memory_cap_bytes=memory_cap_bytes)
    cluster.wait_for_workers([worker := cluster.add_worker()])
    return worker


@pytest.mark.parametrize("distribution", ["off", "hash"])
@pytest.mark.parametrize(
    "sizes",
    [[(1, 158_000_000), (16, 252_000_000)], [(1, 200_000_000), (4, 135_000_000)]],
    ids=["smaller_pool", "fewer_threads"],
)
def test_page_moves_to_the_worker_that_holds_it(tmp_path, sizes, distribution):
    """The first worker has the larger pool, and the second more static scratch. Only one holds the page."""
    with Cluster(ClusterConfig(write_page_table(tmp_path, 98_000), 0), tmp_path) as cluster:
        for size in sizes:
            add_worker(cluster, *size)
        with cluster.connect(options=f"-cforce_distribution={distribution}") as connection:
            # Placement rotates over the workers.
            for _ in range(4):
                assert connection.execute("SELECT max(length(body)) FROM pages").fetchall() == [(1000,)]


def test_page_that_fits_nowhere_is_tried_at_most_once_for_each_size(tmp_path):
    with Cluster(ClusterConfig(write_page_table(tmp_path, 98_000), 2, 1, 150_000_000), tmp_path) as cluster:
        for _ in range(2):
            add_worker(cluster, 4, 135_000_000)
        with raises_sqlstate("53200", "but the worker has"):
            cluster.execute("SELECT max(length(body)) FROM pages")
        assert cluster.fetch_value("SELECT attempt_count FROM system.queries") == 2


def test_query_waits_for_the_only_worker_that_it_fits_on(tmp_path):
    data = write_page_table(tmp_path, 98_000)
    with (
        ThreadPoolExecutor() as executor,
        Cluster(ClusterConfig(data, 2, 1, 110_000_000), tmp_path) as cluster,
    ):
        cluster.config = replace(cluster.config, memory_cap_bytes=1_000_000_000)
        cluster.wait_for_workers([largest := cluster.add_worker()])
        largest.pause()
        lost_sql = "SELECT count(*) FROM system.workers WHERE state = 'lost'"
        wait_until(lambda: cluster.fetch_value(lost_sql), "the paused worker's lease expires")
        future = executor.submit(cluster.fetch_value, "SELECT max(length(body)) FROM pages")
        wait_until(lambda: future.done() or cluster.fetch_value(WAITING_COUNT_SQL), "the query waits")
        largest.resume()
        assert future.result() == 1000


def test_restarted_small_worker_does_not_replace_a_lost_large_one(tmp_path):
    data = write_page_table(tmp_path, 98_000)
    with ThreadPoolExecutor() as executor, Cluster(ClusterConfig(data, 0), tmp_path) as cluster:
        small, large = (add_worker(cluster, 1, cap_bytes) for cap_bytes in [110_000_000, 1_000_000_000])
        for worker in [small, large]:
            worker.kill()
            state_sql = f"SELECT state FROM system.workers WHERE pid = {worker.pid}"
            wait_until(lambda sql=state_sql: cluster.fetch_value(sql) == "lost", "the crash is noticed")
        small.start()
        cluster.wait_for_workers([small])
        future = executor.submit(cluster.fetch_value, "SELECT max(length(body)) FROM pages")
        wait_until(lambda: future.done() or cluster.fetch_value(WAITING_COUNT_SQL), "the query waits")
        large.start()
        assert future.result() == 1000


@pytest.mark.parametrize("quotas", [["1MB", "1MB"], ["2MB", "8MB"]], ids=["equal", "unequal"])
def test_query_avoids_two_workers_with_too_little_spill_space(tmp_path, quotas):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": pa.array(range(3_000_000))}), data / "numbers.parquet")
    with Cluster(ClusterConfig(data, 1, 1), tmp_path) as cluster:
        cluster.wait_for_workers([cluster.add_worker(f"--query-spill-quota={quota}") for quota in quotas])
        sql = "SELECT count(*) FROM (SELECT DISTINCT repeat(md5(value::text), 10) FROM numbers) AS digests"
        assert cluster.fetch_value(sql) == 3_000_000
        assert cluster.fetch_value(USABLE_COUNT_SQL) == 3


def test_query_that_exceeds_every_spill_quota_is_retried_at_most_once_for_each_size(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": pa.array(range(3_000_000))}), data / "numbers.parquet")
    with Cluster(ClusterConfig(data, 0, 1), tmp_path) as cluster:
        quotas = ["1MB", "1MB", "8MB", "9MB"]
        cluster.wait_for_workers([cluster.add_worker(f"--query-spill-quota={quota}") for quota in quotas])
        with raises_sqlstate("53400"):
            cluster.execute("SELECT count(DISTINCT repeat(md5(value::text), 10)) FROM numbers")
        assert cluster.fetch_value("SELECT attempt_count FROM system.queries") <= 2
        assert cluster.fetch_value(USABLE_COUNT_SQL) == 4


def test_result_quota_is_no_fault_of_a_worker_with_little_spill_space(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": pa.array(range(100_000))}), data / "numbers.parquet")
    config = ClusterConfig(data, 1, 1, coordinator_arguments=["--result-quota=10kB"])
    with Cluster(config, tmp_path) as cluster:
        cluster.wait_for_workers([cluster.add_worker("--query-spill-quota=1MB")])
        # Placement rotates over the workers.
        for _ in range(2):
            with raises_sqlstate("53400", "--result-quota"):
                cluster.execute("SELECT md5(value::text) FROM numbers")
        assert cluster.fetch_rows("SELECT attempt_count FROM system.queries") == [(1,)] * 2
