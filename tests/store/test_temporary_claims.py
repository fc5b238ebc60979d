"""A session's temporary tables outlast a silence of its coordinator."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket
from harness.process import wait_until
from harness.store_documents import encode_document


def test_temporary_table_outlasts_a_pause_right_after_its_commit(start_cluster, store):
    with start_cluster(coordinator_count=2, worker_count=1) as cluster, cluster.connect() as connection:
        paused, other = cluster.coordinators
        connection.execute("CREATE TEMP TABLE fees AS SELECT 10 AS amount")
        connection.execute("INSERT INTO fees VALUES (20)")
        paused.pause()
        for _ in range(2):
            store.wait_for_collection(other)
        paused.resume()
        cluster.wait_until_whole()
        assert connection.execute("SELECT sum(amount) FROM fees").fetchone() == (30,)
        connection.close()
        store.wait_for_table_directories(set())


@pytest.fixture
def bucket():
    with MemoryBucket() as bucket:
        yield bucket


@pytest.fixture
def bucket_cluster(bucket, tmp_path):
    config = ClusterConfig(
        worker_count=1,
        store="s3://bucket/store",
        environment=bucket.client_environment,
        coordinator_arguments=["--orphan-timeout=3s"],
    )
    with Cluster(config, tmp_path, 2) as cluster:
        yield cluster


def test_temporary_table_is_not_confirmed_before_its_claim_is_stored(bucket, bucket_cluster):
    bucket.intercept_request = lambda method, key, _: (
        (400, "InvalidRequest") if method == "PUT" and key.startswith("store/activity/") else None
    )
    with bucket_cluster.connect() as connection, ThreadPoolExecutor() as executor:
        creation = executor.submit(
            fetch_sqlstate, connection, "CREATE TEMP TABLE fees AS SELECT 10 AS amount"
        )
        wait_until(lambda: bucket.list_keys("store/tables/"), "the table is written")
        wait_until(lambda: not bucket.list_keys("store/tables/"), "the other coordinator collects it", 60)
        bucket.intercept_request = lambda *_: None
        assert creation.result(60) in ("40001", "58030")
        assert fetch_sqlstate(connection, "TABLE fees") == "42P01"


def fetch_sqlstate(connection, sql):
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate


def test_claim_that_is_stored_while_a_collector_ends_the_write_keeps_its_files(bucket, bucket_cluster):
    def store_claim(method, key, _query):
        if method == "PUT" and key.startswith("store/catalog/"):
            claims = {"written_at": 1, "queries": [], "temporary_query_ids": [query_id], "is_abandoned": True}
            bucket.put_object(f"store/activity/{1:016x}", encode_document("history", claims))
            has_claim.set()

    has_claim = Event()
    with bucket_cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TEMP TABLE fees AS SELECT 10 AS amount")
        keys = bucket.list_keys("store/tables/")
        query_id = keys[0].split("/")[2].partition(".")[0]
        bucket.intercept_request = store_claim
        connection.execute("ROLLBACK")
    assert has_claim.wait(60)
    bucket_cluster.execute("CREATE TABLE marker AS SELECT 1 AS one; DROP TABLE marker")
    wait_until(lambda: set(bucket.list_keys("store/tables/")) <= set(keys), "a later table is collected", 60)
    assert bucket.list_keys("store/tables/") == keys
