"""A query that needs the spill quota of all workers, and a worker that is away for a moment."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until

ROW_COUNT = 6_000_000
# Each of two workers spills about 50 MB, and a single worker over 200 MB.
SQL = "SELECT count(DISTINCT md5(id::text) || md5((id + 1)::text) || md5((-id)::text)) FROM scans"


@intermittent_issue
def test_restarted_worker_costs_no_spill_quota(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": pa.arange(0, ROW_COUNT)}), data / "scans.parquet", row_group_size=100_000)
    config = ClusterConfig(data, thread_count=1, worker_arguments=["--query-spill-quota=130MB"])
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection, ThreadPoolExecutor() as pool:
        future = pool.submit(fetch_rows_or_sqlstate, connection, SQL)
        sql = "SELECT 1 FROM system.queries WHERE state = 'running' AND cpu_ms > 0"
        wait_until(lambda: cluster.fetch_rows(sql), "the query runs")
        cluster.workers[0].kill()
        sql = "SELECT 1 FROM system.queries WHERE state = 'running' AND attempt_count = 2"
        wait_until(lambda: future.done() or cluster.fetch_rows(sql), "the query runs again")
        cluster.workers[0].start()
        cluster.wait_for_workers(cluster.workers)
        check_equal(future.result(), [(ROW_COUNT,)])
