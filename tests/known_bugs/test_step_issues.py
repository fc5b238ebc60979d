"""The known issues of plans that run in steps."""

import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until

ROW_COUNT = 300_000


@intermittent_issue
def test_an_underestimated_output_streams_from_the_cache(tmp_path):
    """Each worker's output has about 100 MB, and is estimated at under 10 MB."""
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": pa.arange(0, ROW_COUNT)}), data / "facts.parquet", row_group_size=50_000)
    sql = "SELECT repeat(md5(id::text), 20) AS note, count(*) AS row_count FROM facts GROUP BY id"
    arguments = ["--reported-speed=1", "--query-spill-quota=30MB"]
    config = ClusterConfig(data, thread_count=1, memory_cap_bytes=120_000_000, worker_arguments=arguments)
    with (
        Cluster(config, tmp_path) as cluster,
        cluster.connect(options="-cpartition_cache=force") as connection,
    ):
        buckets_sql = "SELECT count(*) FROM system.workers WHERE bucket_count > 0"
        wait_until(lambda: cluster.fetch_value(buckets_sql) == 2, "both workers have buckets")
        check_equal(fetch_rows_or_sqlstate(connection, f"CREATE TABLE notes AS {sql}"), None)
        check_equal(cluster.fetch_rows("SELECT retry_reason FROM system.queries WHERE attempt_count > 1"), [])
