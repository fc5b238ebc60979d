"""Each request to the store fails in turn. The answer is right or an error, never older or fewer rows."""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import replace
from itertools import count
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.memory_bucket import MemoryBucket
from harness.process import wait_until
from harness.session import raises_sqlstate

FAILURES = [(404, "NoSuchBucket"), (400, "IncompleteBody")]
TOTAL_SQL = "SELECT sum(amount) FROM (TABLE fees UNION ALL TABLE exported_fees) AS all_fees"


@pytest.fixture
def bucket():
    with MemoryBucket() as bucket:
        yield bucket


def build_config(bucket):
    return ClusterConfig(store="s3://bucket/store", worker_count=1, environment=bucket.client_environment)


def replace_objects(bucket, objects):
    with bucket.lock:
        bucket.objects.clear()
        bucket.add_objects(objects.items())


def classify_request(method, key):
    return method, key.split("/")[1] if "/" in key else key


@contextmanager
def fail_requests(bucket, is_selected, failure):
    bucket.intercept_request = lambda method, key, _query: failure if is_selected(method, key) else None
    try:
        yield
    finally:
        bucket.intercept_request = lambda *_request: None


def try_fetch_value(endpoint, sql):
    try:
        return endpoint.fetch_value(sql)
    except psycopg.Error:
        return None


def create_tables(endpoint):
    endpoint.execute("""CREATE TABLE fees AS SELECT 1::bigint AS amount;
        COPY fees TO 'fees/0.parquet';
        CREATE EXTERNAL TABLE exported_fees LOCATION 's3://bucket/store/exports/fees'""")


@pytest.mark.parametrize("failure", FAILURES, ids=lambda failure: failure[1])
def test_query_after_a_commit_of_another_coordinator(bucket, tmp_path, failure):
    with Cluster(build_config(bucket), tmp_path, coordinator_count=2) as cluster:
        (writer, reader), totals = cluster.coordinators, count(3)

        def commit_unseen_row():
            reader.pause()
            writer.execute("INSERT INTO fees VALUES (1)")
            return next(totals)

        create_tables(writer)
        expected = commit_unseen_row()
        bucket.requests.clear()
        reader.resume()
        assert reader.fetch_value(TOTAL_SQL) == expected
        kinds = sorted({classify_request(*request) for request in bucket.requests})
        assert {("GET", "catalog"), ("GET", "tables"), ("LIST", "exports"), ("PUT", "manifests")} <= set(
            kinds
        )
        random.Random(1).shuffle(kinds)
        for kind in kinds:
            # Only the catalog is read in the background too, so that one failure may miss the query.
            for failure_count in [1, 1000] if kind == ("GET", "catalog") else [1]:
                expected, indexes = commit_unseen_row(), count()

                def is_selected(*request, kind=kind, indexes=indexes, failure_count=failure_count):
                    return classify_request(*request) == kind and next(indexes) < failure_count

                with fail_requests(bucket, is_selected, failure):
                    reader.resume()
                    assert try_fetch_value(reader, TOTAL_SQL) in {expected, None}, kind
                assert (
                    wait_until(lambda: try_fetch_value(reader, TOTAL_SQL), "the query succeeds") == expected
                ), kind


@pytest.mark.parametrize("failure", FAILURES, ids=lambda failure: failure[1])
def test_start(bucket, tmp_path, failure):
    config, sql = build_config(bucket), "SELECT name FROM system.relations ORDER BY 1"
    with Cluster(config, tmp_path) as cluster:
        create_tables(cluster)
        assert cluster.coordinators[0].stop() == 0
    bucket.requests.clear()
    with closing(Coordinator(config, tmp_path, 0)) as coordinator:
        wait_until(lambda: "coordinator ready" in coordinator.read_log(), "the coordinator is ready")
        kinds = sorted({classify_request(*request) for request in list(bucket.requests)})
    for index, kind in enumerate(kinds, 1):
        indexes = count()

        def is_selected(*request, kind=kind, indexes=indexes):
            return classify_request(*request) == kind and next(indexes) == 0

        with (
            fail_requests(bucket, is_selected, failure),
            closing(Coordinator(config, tmp_path, index)) as process,
        ):
            wait_until(
                lambda: "coordinator ready" in process.read_log() or not process.is_running(),
                "the start ends",
            )
            if process.is_running():
                assert process.fetch_rows(sql) == [("exported_fees",), ("fees",)], kind


def test_empty_bucket_of_the_same_name_gives_no_answer_and_takes_no_commit(bucket, tmp_path):
    with Cluster(build_config(bucket), tmp_path, coordinator_count=2) as cluster:
        writer, reader = cluster.coordinators
        writer.execute("CREATE VIEW rate AS SELECT 1")
        assert reader.fetch_value("TABLE rate") == 1
        reader.pause()
        writer.execute("CREATE OR REPLACE VIEW rate AS SELECT 2")
        writer.kill()
        with fail_requests(bucket, lambda method, _key: method in {"GET", "HEAD"}, (404, "NoSuchKey")):
            reader.resume()
            for sql in ["TABLE rate", "CREATE VIEW other AS SELECT 1"]:
                with raises_sqlstate("58030"):
                    reader.execute(sql)
        assert wait_until(lambda: try_fetch_value(reader, "TABLE rate"), "the query succeeds") == 2


def test_commit_that_outlasts_an_outage_is_not_confirmed_on_an_old_disk(bucket, tmp_path):
    with Cluster(build_config(bucket), tmp_path) as cluster, ThreadPoolExecutor(1) as executor:
        old_objects, real_objects, write_indexes = dict(bucket.objects), {}, count()
        cluster.execute("CREATE VIEW earlier AS SELECT 1")

        def swap_disks(method, key, _query):
            if method == "PUT" and key.startswith("store/catalog/") and next(write_indexes) == 0:
                real_objects.update(bucket.objects)
                replace_objects(bucket, old_objects)

        bucket.intercept_request = swap_disks
        bucket.requests.clear()
        future = executor.submit(cluster.execute, "CREATE VIEW later AS SELECT 1")
        wait_until(
            lambda: future.done() or bucket.count_requests("PUT", "store/catalog/") > 1,
            "the write is repeated",
        )
        replace_objects(bucket, real_objects)
        future.result()
        assert len(bucket.list_keys("store/catalog/")) == 2


def test_denied_read_of_a_table_does_not_complete_the_migration(bucket, tmp_path):
    directory = Path(__file__).with_name("released_store_edab888")
    for path in filter(Path.is_file, directory.rglob("*")):
        bucket.put_object(f"store/{path.relative_to(directory)}", path.read_bytes())
    with (
        fail_requests(
            bucket, lambda *request: classify_request(*request) == ("GET", "tables"), (403, "AccessDenied")
        ),
        closing(Coordinator(build_config(bucket), tmp_path, 0)) as process,
    ):
        wait_until(
            lambda: "coordinator ready" in process.read_log() or not process.is_running(), "the start ends"
        )
    with Cluster(build_config(bucket), tmp_path) as cluster, cluster.connect("admin") as connection:
        connection.execute("INSERT INTO series VALUES (1000)")
        assert cluster.fetch_value("SELECT sum(n) FROM series") == 6050


def test_table_of_one_file_is_not_empty_after_a_missing_bucket(bucket, tmp_path):
    with Cluster(build_config(bucket), tmp_path) as cluster:
        cluster.execute("""COPY (SELECT 1::bigint AS amount) TO 'one.parquet';
            CREATE EXTERNAL TABLE one (amount bigint) LOCATION 's3://bucket/store/exports/one.parquet'""")
        request, indexes = ("HEAD", "store/exports/one.parquet"), count()
        with fail_requests(bucket, lambda *other: other == request and next(indexes) == 0, FAILURES[0]):
            assert try_fetch_value(cluster, "SELECT count(*) FROM one") in {1, None}


@pytest.mark.parametrize(
    "sql", ["INSERT INTO fees SELECT amount + 1 FROM fees", "COPY (SELECT 1 AS amount) TO 'fees.parquet'"]
)
def test_file_on_an_old_disk_is_not_confirmed(bucket, tmp_path, sql):
    with Cluster(build_config(bucket), tmp_path) as cluster, cluster.connect() as connection:
        cluster.execute("CREATE TABLE fees AS SELECT 1 AS amount")
        old_objects = dict(bucket.objects)
        cluster.execute("CREATE VIEW later AS SELECT 1")

        def swap_disks(method, key, _query):
            if method in ("PUT", "POST") and key.startswith(("store/tables/", "store/exports/")):
                replace_objects(bucket, old_objects)
                bucket.intercept_request = lambda *_: None

        connection.execute("BEGIN")
        bucket.intercept_request = swap_disks
        with pytest.raises(psycopg.Error, match="has lost the committed transaction"):
            connection.execute(sql)


def test_deletion_vector_on_an_old_disk_is_not_confirmed(bucket, tmp_path):
    with Cluster(build_config(bucket), tmp_path) as cluster, cluster.connect() as connection:
        cluster.execute("CREATE TABLE fees AS SELECT 1 AS amount")
        old_objects = dict(bucket.objects)

        def swap_disks(method, key, _query):
            if method == "PUT" and key.endswith(".deletions"):
                replace_objects(bucket, old_objects)

        bucket.intercept_request = swap_disks
        with pytest.raises(psycopg.Error, match="has lost the committed transaction"):
            connection.execute("BEGIN; DELETE FROM fees")


@pytest.mark.parametrize("failure", FAILURES, ids=lambda failure: failure[1])
def test_change_of_rows_takes_effect_once_or_fails(bucket, tmp_path, failure):
    sql = "UPDATE fees SET amount = amount + 1 WHERE id = 1 RETURNING amount"
    with Cluster(build_config(bucket), tmp_path) as cluster:
        cluster.execute("CREATE TABLE fees AS SELECT id, 0 AS amount FROM generate_series(1, 100) id")
        bucket.requests.clear()
        total = cluster.fetch_value(sql)
        kinds = sorted({classify_request(*request) for request in list(bucket.requests)})
        assert {("PUT", "catalog"), ("PUT", "tables"), ("PUT", "manifests")} <= set(kinds)
        # A statement writes a file, its checksums and a deletion vector.
        for kind, failed_index in [(kind, 0) for kind in kinds] + [(("PUT", "tables"), n) for n in (1, 2)]:
            indexes = count()

            def is_selected(*request, kind=kind, indexes=indexes, failed_index=failed_index):
                return classify_request(*request) == kind and next(indexes) == failed_index

            with fail_requests(bucket, is_selected, failure):
                amount = try_fetch_value(cluster, sql)
            totals_sql = "SELECT ARRAY[count(*), sum(amount)] FROM fees"
            totals = wait_until(lambda sql=totals_sql: try_fetch_value(cluster, sql), "the query succeeds")
            assert totals in ([[100, total + 1]] if amount else [[100, total], [100, total + 1]]), kind
            total = totals[1]


def test_collector_deletes_no_table_of_a_disk_that_is_swapped_in(bucket, tmp_path):
    config = replace(build_config(bucket), coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, tmp_path) as cluster:
        cluster.execute("CREATE TABLE fees AS SELECT 1 AS amount")
        backup, table_keys = dict(bucket.objects), bucket.list_keys("store/tables/")

        def swap_disks(method, key, _query):
            if method == "LIST" and key == table_keys[0].rpartition("/")[0] + "/":
                replace_objects(bucket, backup)
                bucket.intercept_request = lambda *_: None

        bucket.intercept_request = swap_disks
        cluster.execute("DROP TABLE fees")
        wait_until(
            lambda: "has lost the committed" in cluster.coordinators[0].read_log(), "the disk is noticed", 60
        )
        assert bucket.list_keys("store/tables/") == table_keys
