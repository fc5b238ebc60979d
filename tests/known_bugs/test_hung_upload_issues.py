"""Writers on a worker whose uploads hang."""

from contextlib import ExitStack

from known_issues import check_within, intermittent_issue

from harness.session import run_in_background
from harness.upload_proxy import UploadProxy, start_proxied_worker


@intermittent_issue
def test_more_writers_than_scratch_are_retried_within_a_minute(minio, tmp_path):
    proxy = UploadProxy(minio.port, 1 << 20)
    sql = "SELECT md5(a || '-' || b) FROM generate_series(1, 1000) a, generate_series(1, 300) b"
    with (
        start_proxied_worker(minio, proxy, tmp_path, thread_count=1, memory_cap_bytes=110_000_000) as cluster,
        ExitStack() as stack,
    ):
        for index in range(7):
            connection = stack.enter_context(cluster.connect(f"user{index}"))
            stack.enter_context(run_in_background(connection, f"CREATE TABLE digests_{index} AS {sql}"))
        assert proxy.has_hung.wait(30)
        count_sql = "SELECT count(retry_reason) FROM system.queries"
        check_within(lambda: cluster.fetch_value(count_sql) == 7, "every query is retried", 60)
