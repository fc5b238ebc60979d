"""A session's temporary tables outlast a silence of its coordinator."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Condition, Event

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket, RequestHandler
from harness.process import wait_until
from harness.store_documents import decode_document, encode_document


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


@pytest.mark.parametrize("first_sql", ["INSERT INTO fees VALUES (0)", "SELECT 1"], ids=["rows", "empty"])
def test_late_request_of_a_collector_removes_no_new_claim(bucket, bucket_cluster, monkeypatch, first_sql):
    """The withdrawal of a paused coordinator's activity takes effect during its next pause."""

    def find_activity_key():
        with bucket.lock:
            for key in bucket.list_keys("store/activity/"):
                activity = decode_document(bucket.objects[key].read_content())
                if activity["claimed_query_ids"] and not activity["is_abandoned"]:
                    return key

    def delay_withdrawal(handler, key, query, body):
        is_overwrite = key == activity_key and b'"is_abandoned":true' in body
        if is_overwrite or (handler.command == "POST" and activity_key.encode() in body):
            is_delayed.set()
            condition.wait_for(is_released.is_set, 120)
        return apply_request(handler, key, query, body)

    paused, other = bucket_cluster.coordinators
    is_delayed, is_released, condition = Event(), Event(), Condition(bucket.lock)
    apply_request = RequestHandler.apply_request
    with paused.connect() as connection, closing(paused.connect()) as writer:
        connection.execute(f"CREATE TEMP TABLE fees (amount int); {first_sql}")
        writer.execute("BEGIN; CREATE TABLE uncommitted AS SELECT 1 AS one")
        activity_key = wait_until(find_activity_key, "the activity is stored")
        paused.pause()
        monkeypatch.setattr(RequestHandler, "apply_request", delay_withdrawal)
        assert is_delayed.wait(60)
        paused.resume()
        bucket_cluster.wait_until_whole()
        earlier_keys = set(bucket.list_keys("store/tables/"))
        connection.execute("INSERT INTO fees VALUES (20)")
        inserted_keys = set(bucket.list_keys("store/tables/")) - earlier_keys
        paused.pause()
        with condition:
            is_released.set()
            condition.notify_all()
        # A marker's files go after one orphan timeout, and those of an unclaimed write after at most three.
        for _ in range(4):
            keys = set(bucket.list_keys("store/tables/"))
            other.execute("CREATE TABLE marker AS SELECT 1 AS one; DROP TABLE marker")
            wait_until(
                lambda keys=keys: set(bucket.list_keys("store/tables/")) <= keys, "it is collected", 60
            )
        paused.resume()
        bucket_cluster.wait_until_whole()
        assert connection.execute("SELECT sum(amount) FROM fees").fetchone() == (20,)
        assert inserted_keys <= set(bucket.list_keys("store/tables/"))


def test_failing_deletions_delay_no_renewal_of_the_activity(bucket, bucket_cluster):
    def count_activity_writes():
        return bucket.count_requests("PUT", "store/activity/")

    with bucket_cluster.connect() as connection, ThreadPoolExecutor() as executor:
        connection.execute("CREATE TEMP TABLE fees AS SELECT 1 AS amount")
        connection.execute("DROP TABLE fees")
        wait_until(
            lambda: not bucket.list_keys("store/tables/") + bucket.list_keys("store/activity/"),
            "nothing remains to be collected",
        )
        sql = "SELECT max(md5(a::text || b)) FROM generate_series(1, 100000) a, generate_series(1, 100000) b"
        outcome = executor.submit(fetch_sqlstate, connection, sql)
        try:
            wait_until(lambda: bucket.list_keys("store/activity/"), "the query is listed")
            bucket.intercept_request = lambda _method, _key, query: (
                (500, "InternalError") if "delete" in query else None
            )
            # A deletion's retries take 11 s, so renewals that wait for them cannot reach this count.
            expected_count = count_activity_writes() + 15
            wait_until(lambda: count_activity_writes() >= expected_count, "the activity is renewed", 60)
        finally:
            bucket.intercept_request = lambda *_: None
            connection.cancel_safe()
        assert outcome.result() == "57014"


def test_late_write_of_its_coordinator_removes_no_claim(tmp_path, monkeypatch):
    def delay_first_claim(handler, key, query, body):
        if b'"temporary_query_ids":["' in body:
            claim_keys.append(key)
            if len(claim_keys) == 1:
                condition.wait_for(is_released.is_set, 300)
        return apply_request(handler, key, query, body)

    claim_keys, is_released, apply_request = [], Event(), RequestHandler.apply_request
    with MemoryBucket() as bucket:
        condition = Condition(bucket.lock)
        config = ClusterConfig(
            worker_count=1,
            store="s3://bucket/store",
            environment=bucket.client_environment,
            coordinator_arguments=["--orphan-timeout=3s"],
        )
        with Cluster(config, tmp_path, 2) as cluster, cluster.connect() as connection:
            paused, other = cluster.coordinators
            connection.execute("CREATE TEMP TABLE fees AS SELECT 10 AS amount")
            monkeypatch.setattr(RequestHandler, "apply_request", delay_first_claim)
            wait_until(lambda: len(claim_keys) > 2, "the request has timed out, and renewals succeed", 120)
            connection.execute("INSERT INTO fees VALUES (20)")
            paused.pause()
            with condition:
                is_released.set()
                condition.notify_all()
            for _ in range(4):
                keys = set(bucket.list_keys("store/tables/"))
                other.execute("CREATE TABLE marker AS SELECT 1 AS one; DROP TABLE marker")
                wait_until(
                    lambda keys=keys: set(bucket.list_keys("store/tables/")) <= keys, "it is collected"
                )
            paused.resume()
            cluster.wait_until_whole()
            assert connection.execute("SELECT sum(amount) FROM fees").fetchall() == [(30,)]
            connection.close()
            wait_until(lambda: not bucket.list_keys("store/tables/"), "the files are collected")
