"""Crashes of workers that fail a query which has caused none of them."""

from concurrent.futures import wait

from known_issues import check_equal, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background


@intermittent_issue
def test_unrelated_crash_fails_no_quarantined_query(data, tmp_path):
    with (
        Cluster(ClusterConfig(data, 1, 1), tmp_path) as cluster,
        cluster.connect() as connection,
        run_in_background(connection, ENDLESS_QUERY) as (query_id, future),
    ):
        [worker] = cluster.workers
        for attempt_count in range(1, 5):
            sql = f"SELECT attempt_count >= {attempt_count} FROM system.queries WHERE query_id = '{query_id}'"
            wait_until(lambda sql=sql: cluster.fetch_value(sql), f"attempt {attempt_count} starts", 120)
            worker.kill()
            worker.start()
        check_equal(wait([future], timeout=5).done, set())
