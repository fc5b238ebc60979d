"""A coordinator whose reads wait for a throttled bucket does not renew its activity."""

import io
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket

REQUESTS_PER_SECOND = 15
THROTTLE_SECONDS = 120


@intermittent_issue
def test_transaction_outlasts_throttled_listings(tmp_path):
    def limit_rate(*_request):
        nonlocal token_count, last_time
        now = time.monotonic()
        token_count = min(REQUESTS_PER_SECOND, token_count + (now - last_time) * REQUESTS_PER_SECOND)
        last_time = now
        if token_count < 1:
            return 503, "SlowDown"
        token_count -= 1

    token_count, last_time, content = 0, time.monotonic(), io.BytesIO()
    pq.write_table(pa.table({"amount": [1]}), content)
    with MemoryBucket() as bucket:
        for index in range(3000):
            bucket.put_object(f"data/t{index % 30}/day={index}/0.parquet", content.getvalue())
        config = ClusterConfig(
            "s3://bucket/data", 1, store="s3://bucket/store", environment=bucket.client_environment
        )
        with (
            Cluster(config, tmp_path, 2) as cluster,
            cluster.connect() as connection,
            ThreadPoolExecutor(30) as executor,
        ):
            connection.execute("BEGIN; CREATE TABLE fees AS SELECT 1 AS amount")
            bucket.intercept_request = limit_rate
            for index in range(30):
                executor.submit(cluster.fetch_rows, f"SELECT sum(amount) FROM t{index}")
            time.sleep(THROTTLE_SECONDS)
            bucket.intercept_request = lambda *_: None
            check_equal(fetch_rows_or_sqlstate(connection, "COMMIT"), None)
