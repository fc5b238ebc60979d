"""A partitioned Delta table on a bucket that throttles, but keeps serving requests."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
from deltalake import write_deltalake
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.mock_bucket import MockBucket, RequestHandler

TABLE_COUNT = 4
FILE_COUNT = 60
REQUESTS_PER_SECOND = 10


class ThrottlingHandler(RequestHandler):
    """Serves `REQUESTS_PER_SECOND` requests by a token bucket, and answers the others with `SlowDown`."""

    lock, token_count, refill_time = threading.Lock(), 0.0, 0.0

    @classmethod
    def acquire_token(cls):
        with cls.lock:
            now = time.monotonic()
            token_count = cls.token_count + (now - cls.refill_time) * REQUESTS_PER_SECOND
            has_token = token_count >= 1
            cls.token_count, cls.refill_time = min(token_count, REQUESTS_PER_SECOND) - has_token, now
            return has_token

    def do_GET(self):
        if self.acquire_token():
            super().do_GET()
        else:
            self.send_body(503, b"<Error><Code>SlowDown</Code></Error>", {})


@intermittent_issue
def test_throttled_footers_fail_no_query(tmp_path):
    rows = pa.table({"id": range(FILE_COUNT), "day": range(FILE_COUNT)})
    for index in range(TABLE_COUNT):
        write_deltalake(tmp_path / f"data/t{index}", rows, partition_by=["day"])
    with MockBucket() as bucket:
        bucket.handle_error = lambda *_: None
        for path in filter(Path.is_file, (tmp_path / "data").rglob("*")):
            bucket.objects[str(path.relative_to(tmp_path))] = path.read_bytes()
        config = ClusterConfig(
            "s3://bucket/data",
            1,
            worker_arguments=["--spill-quota=100MB"],
            environment=bucket.client_environment,
        )
        with Cluster(config, tmp_path / "state") as cluster, ThreadPoolExecutor(TABLE_COUNT) as pool:

            def fetch_row(index):
                with cluster.connect() as connection:
                    return fetch_rows_or_sqlstate(connection, f"SELECT id FROM t{index} WHERE id % 60 = 7")

            for index in range(TABLE_COUNT):
                cluster.execute(f"SELECT id FROM t{index} WHERE day = 7")
            bucket.RequestHandlerClass = ThrottlingHandler
            check_equal(list(pool.map(fetch_row, range(TABLE_COUNT))), [[(7,)]] * TABLE_COUNT)
