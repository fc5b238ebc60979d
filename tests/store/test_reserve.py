"""A full bucket keeps its reserve for the commits that free space, and those can use it."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket
from harness.process import wait_until

MINIO_REFUSAL = (400, "XMinioAdminBucketQuotaExceeded")
ROWS_SQL = "SELECT md5(random()::text) AS code FROM generate_series(1, {})"


@pytest.fixture
def bucket():
    with MemoryBucket() as bucket:
        yield bucket


@pytest.fixture
def cluster(bucket, tmp_path):
    config = ClusterConfig(
        store="s3://bucket/store",
        worker_count=1,
        environment=bucket.client_environment,
        coordinator_arguments=["--orphan-timeout=3s"],
    )
    with Cluster(config, tmp_path) as cluster:
        cluster.execute(f"CREATE TABLE archive AS {ROWS_SQL.format(20_000)}")
        wait_until(lambda: count_blocks(bucket) == 6, "the reserve is complete")
        yield cluster


def count_blocks(bucket):
    return len(bucket.list_keys("store/reserve/"))


def refuse_writes(bucket, block_count, prefix="store/", refusal=MINIO_REFUSAL):
    """Refuse the writes under `prefix` while the reserve has more than `block_count` blocks."""
    bucket.intercept_request = lambda method, key, _query: (
        refusal if method == "PUT" and key.startswith(prefix) and count_blocks(bucket) > block_count else None
    )


def test_table_is_dropped_although_only_the_probe_fits(bucket, cluster):
    refuse_writes(bucket, 5, "store/catalog/")
    cluster.execute("DROP TABLE archive")


def test_bucket_that_reports_its_quota_as_ceph_does_is_full(bucket, cluster):
    refuse_writes(bucket, 0, refusal=(403, "QuotaExceeded"))
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.wait_until_whole()
    cluster.execute("DROP TABLE archive")


@pytest.mark.parametrize("query", ["SELECT 1", ROWS_SQL.format(9_000)], ids=["one_row", "one_block"])
def test_truncation_that_frees_nothing_leaves_a_block_for_a_large_table(bucket, cluster, query):
    cluster.execute(f"CREATE TABLE staging AS {query}")
    refuse_writes(bucket, 0)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(cluster.execute, "TRUNCATE staging")
        wait_until(lambda: count_blocks(bucket) <= 1, "the truncation has used its part of the reserve")
        bucket.requests.clear()
        wait_until(
            lambda: future.done() or bucket.count_requests("PUT", "store/catalog/") > 2, "it is repeated"
        )
        assert count_blocks(bucket) == 1
        refuse_writes(bucket, 1)
        future.result()
    refuse_writes(bucket, 0)
    cluster.execute("DROP TABLE archive")


def test_many_small_writes_of_a_rollback_together_may_use_the_reserve(bucket, cluster):
    table_keys = bucket.list_keys("store/tables/")
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        for _ in range(8):
            connection.execute(f"INSERT INTO archive {ROWS_SQL.format(12_000)}")
        refuse_writes(bucket, 2)
        cluster.coordinators[0].kill()
        connection.close()
    cluster.coordinators[0].start()
    wait_until(
        lambda: bucket.list_keys("store/tables/") == table_keys, "the uncommitted files are deleted", 40
    )


def test_reserve_is_rewritten_in_the_pass_that_deletes_a_table(bucket, cluster):
    """Otherwise writers take the space of each dropped table, until no block is left."""
    refuse_writes(bucket, 5, "store/catalog/")
    cluster.execute("DROP TABLE archive")
    wait_until(lambda: not bucket.list_keys("store/tables/"), "the table's files are deleted", 60)
    bucket.requests.clear()
    wait_until(lambda: bucket.count_requests("LIST", "store/activity") >= 2, "the pass has ended", 60)
    assert count_blocks(bucket) == 6


def test_last_block_is_rewritten_soon_after_a_failed_refill(bucket, cluster):
    refuse_writes(bucket, 0, "store/catalog/")
    cluster.execute("DROP TABLE archive")
    refuse_writes(bucket, -1, "store/reserve/")
    wait_until(lambda: not bucket.list_keys("store/tables/"), "the table's files are deleted", 60)
    wait_until(lambda: "cannot refill" in cluster.coordinators[0].read_log(), "the refill fails")
    bucket.intercept_request = lambda *_: None
    bucket.requests.clear()
    wait_until(lambda: bucket.count_requests("LIST", "store/activity") >= 3, "a whole pass has ended", 60)
    assert count_blocks(bucket) == 6


@pytest.mark.parametrize("refused_prefix", ["manifests", "catalog", "activity"])
def test_dropped_table_is_deleted_while_a_collectors_write_is_refused(bucket, cluster, refused_prefix):
    table_keys = bucket.list_keys("store/tables/")
    with closing(cluster.connect()) as connection:
        connection.execute("CREATE TEMP TABLE kept AS SELECT 1")
        connection.execute("BEGIN; CREATE TABLE uncommitted AS SELECT 1")
        cluster.execute("DROP TABLE archive")
        cluster.coordinators[0].kill()
    with bucket.lock:
        bucket.put_object(f"store/results/{1:032x}.1/0000-000000.v1.arrows", b"part")
    refuse_writes(bucket, -1, f"store/{refused_prefix}/")
    cluster.coordinators[0].start()
    wait_until(lambda: not set(table_keys) & set(bucket.list_keys("store/tables/")), "it is deleted", 60)


@pytest.mark.parametrize("removal", ["DROP TABLE archive", "TRUNCATE archive", "DROP TABLE earlier"])
def test_temporary_table_fails_no_drop_on_a_full_store(bucket, cluster, removal):
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE earlier AS TABLE archive")
        connection.execute(f"BEGIN; CREATE TEMP TABLE kept AS TABLE archive LIMIT 5; {removal}")
        refuse_writes(bucket, 2)
        connection.execute("COMMIT")
        bucket.intercept_request = lambda *_: None
        assert connection.execute("SELECT count(*) FROM kept").fetchone() == (5,)


def test_deletion_in_a_full_bucket_leaves_the_reserve(bucket, cluster):
    with cluster.connect() as connection:
        connection.execute("BEGIN; DELETE FROM archive")
        refuse_writes(bucket, 0, "store/catalog/")
        bucket.requests.clear()
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(connection.execute, "COMMIT")
            wait_until(lambda: bucket.count_requests("PUT", "store/catalog/") > 2, "the commit is repeated")
            assert count_blocks(bucket) == 6
            bucket.intercept_request = lambda *_request: None
            future.result()
    assert cluster.fetch_value("SELECT count(*) FROM archive") == 0
