"""Throttling, transient errors and outages of the credentials' source fail no statement."""

import io
import itertools
import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket, StoredObject
from harness.process import wait_until
from harness.session import raises_sqlstate

SMALL_SQL = "SELECT sum(a) FROM small"
LARGE_SQL = "SELECT max(a % 7 + b % 7) FROM large"
CHUNK_BYTES = 8 << 20


def encode_table(**columns):
    pq.write_table(pa.table(columns), file := io.BytesIO(), compression="none", use_dictionary=False)
    return file.getvalue()


@pytest.fixture
def bucket():
    with MemoryBucket() as bucket:
        bucket.put_object("tables/small/0.parquet", encode_table(a=[1, 2]))
        yield bucket


def add_large_table(bucket, file_count):
    content = pa.py_buffer(random.Random(0).randbytes(CHUNK_BYTES))
    values = pa.Array.from_buffers(pa.int64(), CHUNK_BYTES // 8, [None, content])
    file = encode_table(a=values, b=values)
    for index in range(file_count):
        bucket.put_object(f"tables/large/{index}.parquet", file)


def start_bucket_cluster(bucket, directory, **options):
    options.setdefault("environment", bucket.client_environment)
    return Cluster(ClusterConfig(data="s3://bucket/tables", **options), directory)


class RateLimit:
    """A token bucket, which answers as S3 does past its limit."""

    def __init__(self, rate):
        self.rate, self.token_count, self.refill_time = rate, rate, time.monotonic()
        self.served_count = self.refused_count = 0

    def intercept_request(self, *_request):
        now = time.monotonic()
        self.token_count = min(self.rate, self.token_count + (now - self.refill_time) * self.rate)
        self.refill_time = now
        if self.token_count < 1:
            self.refused_count += 1
            return 503, "SlowDown"
        self.token_count -= 1
        self.served_count += 1
        return None


def test_throttled_scan_backs_off_and_fails_no_query(bucket, tmp_path):
    add_large_table(bucket, 80)
    options = {"thread_count": 32, "memory_cap_bytes": 2 * 10**9}
    with start_bucket_cluster(bucket, tmp_path, **options) as cluster, ThreadPoolExecutor() as executor:
        # This caches the footers.
        cluster.fetch_rows("SELECT count(*) FROM large WHERE a IS NULL")
        limit = RateLimit(20)
        bucket.intercept_request = limit.intercept_request
        scan = executor.submit(cluster.fetch_value, LARGE_SQL)
        wait_until(lambda: limit.refused_count, "the scan is throttled")
        small_count = 0
        while not scan.done():
            assert cluster.fetch_value(SMALL_SQL) == 3
            small_count += 1
            time.sleep(1)
        assert scan.result() == 12
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1
        assert small_count >= 4
        assert limit.refused_count < 2 * limit.served_count


def test_large_worker_reads_large_ranges(bucket, tmp_path):
    add_large_table(bucket, 4)
    with start_bucket_cluster(bucket, tmp_path, thread_count=32, memory_cap_bytes=2 * 10**9) as cluster:
        cluster.fetch_rows("SELECT count(*) FROM large WHERE a IS NULL")
        bucket.requests.clear()
        assert cluster.fetch_value(LARGE_SQL) == 12
        assert bucket.count_requests("GET", "tables/large/") <= 24


@pytest.mark.parametrize("worker_count", [1, 2])
def test_bucket_that_refuses_every_request_fails_a_query_within_a_minute(bucket, tmp_path, worker_count):
    """The query has one split, so its workers notice the outage in turn."""
    with start_bucket_cluster(bucket, tmp_path, worker_count=worker_count) as cluster:
        assert cluster.fetch_value(SMALL_SQL) == 3
        bucket.intercept_request = lambda method, *_: (503, "SlowDown") if method == "GET" else None
        start_time = time.monotonic()
        with raises_sqlstate("58030"):
            cluster.execute(SMALL_SQL)
        assert time.monotonic() - start_time < 60
        bucket.intercept_request = lambda *_: None
        assert cluster.fetch_value(SMALL_SQL) == 3


@pytest.mark.parametrize("code", ["RequestTimeout", "ThrottlingException", "KMS.ThrottlingException"])
def test_transient_error_with_status_400_is_retried(bucket, tmp_path, code):
    failed_requests = set()

    def fail_once(method, key, query):
        request = (method, key, query.get("partNumber"), "uploadId" in query)
        if method == "HEAD" or request in failed_requests:
            return None
        failed_requests.add(request)
        return 400, code

    with start_bucket_cluster(bucket, tmp_path, store="s3://bucket/store") as cluster:
        bucket.intercept_request = fail_once
        assert cluster.fetch_value(SMALL_SQL) == 3
        cluster.execute("COPY (SELECT a FROM small) TO 'rows.parquet'")
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 1
    [key] = (key for key in bucket.objects if key.endswith("rows.parquet"))
    assert pq.read_table(io.BytesIO(bucket.objects[key].read_content())).to_pydict() == {"a": [1, 2]}
    assert ("PUT", key, "1", True) in failed_requests


def test_other_error_with_status_400_is_final(bucket, tmp_path):
    with start_bucket_cluster(bucket, tmp_path) as cluster:
        bucket.intercept_request = lambda method, *_: (400, "InvalidArgument") if method == "GET" else None
        with raises_sqlstate("58030", "InvalidArgument"):
            cluster.execute(SMALL_SQL)
        assert bucket.count_requests("GET", "tables/small/") == 1


def test_denied_commit_is_no_unknown_outcome(bucket, tmp_path):
    def fail_commits(method, key, _query):
        return next(errors) if method == "PUT" and key.startswith("store/catalog/") else None

    with start_bucket_cluster(bucket, tmp_path, store="s3://bucket/store") as cluster:
        errors, bucket.intercept_request = itertools.repeat((403, "AccessDenied")), fail_commits
        with raises_sqlstate("42501", "403"):
            cluster.execute("CREATE VIEW one AS SELECT 1")
        # The first request may have taken effect.
        errors = itertools.chain([(500, "InternalError")], errors)
        with raises_sqlstate("40003"):
            cluster.execute("CREATE VIEW one AS SELECT 1")


def test_conflict_at_the_end_of_an_export_asks_for_a_retry(bucket, tmp_path):
    errors, sql = [(409, "ConditionalRequestConflict")], "COPY (SELECT a FROM small) TO 'rows.parquet'"

    def fail_completion(method, _key, query):
        return errors.pop() if errors and method == "POST" and "uploadId" in query else None

    with start_bucket_cluster(bucket, tmp_path, store="s3://bucket/store") as cluster:
        bucket.intercept_request = fail_completion
        with raises_sqlstate("40001", "was not written"):
            cluster.execute(sql)
        errors += [(409, "ConditionalRequestConflict"), (500, "InternalError")]
        cluster.execute(sql)
        assert not errors


def test_directory_bucket_is_refused(bucket, tmp_path):
    url = "s3://tables--use1-az4--x-s3"
    with (
        start_bucket_cluster(
            bucket, tmp_path, coordinator_arguments=[f"--external-location={url}"]
        ) as cluster,
        raises_sqlstate("0A000", "directory bucket"),
    ):
        cluster.execute(f"CREATE EXTERNAL TABLE numbers LOCATION '{url}/numbers'")


def test_valid_credentials_outlast_an_outage_of_their_source(bucket, tmp_path, monkeypatch):
    # Any other source would take precedence over the agent on loopback.
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)

    def build_credentials():
        expiry = (datetime.now(UTC) + lifetime).isoformat()
        fields = {"AccessKeyId": "key", "SecretAccessKey": "secret", "Token": "token", "Expiration": expiry}
        return json.dumps(fields).encode()

    (token_path := tmp_path / "token").write_text("token")
    with MemoryBucket() as agent:
        agent.add_objects([("credentials", StoredObject(build_credentials, 0))])
        environment = {name: value for name, value in bucket.client_environment.items() if "KEY" not in name}
        environment |= {
            "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"http://127.0.0.1:{agent.server_port}/credentials",
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(token_path),
        }
        options = {"environment": environment, "store": "s3://bucket/store", "worker_count": 1}

        lifetime = timedelta(hours=1)
        with start_bucket_cluster(bucket, tmp_path / "shared", **options) as cluster:
            for index in range(3):
                cluster.execute(f"COPY (SELECT a FROM small) TO '{index}.parquet'")
            assert len(agent.requests) == len([*cluster.coordinators, *cluster.workers])

        # These are due for renewal at once.
        lifetime = timedelta(minutes=4)
        with start_bucket_cluster(bucket, tmp_path / "outage", **options) as cluster:
            assert cluster.fetch_value(SMALL_SQL) == 3
            agent.intercept_request = lambda *_: (500, "InternalError")
            time.sleep(2)
            with cluster.connect(options="-cstatement_timeout=10s") as connection:
                assert connection.execute(SMALL_SQL).fetchall() == [(3,)]
                assert connection.execute("COPY (SELECT a FROM small) TO 'last.parquet'").rowcount == 2
