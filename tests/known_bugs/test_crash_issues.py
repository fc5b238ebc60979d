"""Known issues of queries whose workers crash. Each test is expected to fail."""

from concurrent.futures import wait

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background


@pytest.fixture
def cluster(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"value": range(600_000)}), data / "numbers.parquet")
    with Cluster(ClusterConfig(data, 1), tmp_path) as cluster:
        yield cluster


def wait_for_attempt(cluster, query_id, future, attempt_count):
    """Wait until the query has started `attempt_count` times, or `future` is done."""
    sql = f"SELECT attempt_count >= {attempt_count} FROM system.queries WHERE query_id = '{query_id}'"
    wait_until(lambda: future.done() or cluster.fetch_value(sql), f"attempt {attempt_count} starts", 60)


@pytest.mark.xfail(raises=psycopg.errors.InsufficientResources, strict=True, reason="a known issue")
def test_query_survives_a_long_outage_of_the_only_worker(cluster):
    [worker] = cluster.workers
    with cluster.connect() as connection, run_in_background(connection, ENDLESS_QUERY) as (query_id, future):
        wait_for_attempt(cluster, query_id, future, 1)
        worker.kill()
        wait([future], timeout=35)
        worker.start()
        wait_for_attempt(cluster, query_id, future, 2)
        if future.done():
            raise future.exception()


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a known issue")
def test_query_fails_at_its_fourth_crash_beside_a_later_query(cluster):
    [worker] = cluster.workers
    with cluster.connect() as connection, run_in_background(connection, ENDLESS_QUERY) as (query_id, future):
        for attempt_count in range(1, 5):
            wait_for_attempt(cluster, query_id, future, attempt_count)
            if attempt_count == 4:
                cluster.execute("SELECT max(md5(repeat(value::text, 100))) FROM numbers")
            worker.kill()
            worker.start()
        wait_for_attempt(cluster, query_id, future, 5)
        assert future.done() and "failed 4 times" in str(future.exception())
