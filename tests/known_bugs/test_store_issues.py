"""Known issues of a store that loses objects or is full, or that an earlier release still serves."""

import os
import shutil
from contextlib import closing, suppress
from dataclasses import replace

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import (
    check_equal,
    check_within,
    deterministic_issue,
    fetch_rows_or_sqlstate,
    intermittent_issue,
)

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.memory_bucket import MemoryBucket
from harness.process import wait_until
from harness.session import run_in_background
from harness.store_documents import decode_document, encode_document


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
@deterministic_issue
def test_old_coordinator_refuses_a_dropped_user(tmp_path):
    config = ClusterConfig(worker_count=0, admin_password="admin-password")
    old_config = replace(
        config, binary_directory=os.environ["HARNESS_FORMAT_1_BINARY_DIRECTORY"], creates_store=False
    )
    with Cluster(old_config, tmp_path) as cluster:
        cluster.execute("CREATE USER alex PASSWORD 'alex-password'")
        cluster.add_coordinator(binary_directory=None).execute("DROP USER alex")

        def is_login_refused():
            try:
                cluster.connect("alex", password="alex-password").close()
            except psycopg.OperationalError:
                return True

        check_within(is_login_refused, "the old coordinator refuses the login", 10)


@pytest.fixture
def bucket():
    with MemoryBucket() as bucket:
        yield bucket


def build_config(bucket, *arguments):
    return ClusterConfig(
        worker_count=1,
        store="s3://bucket/store",
        environment=bucket.client_environment,
        coordinator_arguments=arguments,
    )


def lose_newest_writes(bucket, state_directory):
    """Confirm a table, and then give the bucket the objects that it had before."""
    with Cluster(build_config(bucket), state_directory) as cluster:
        cluster.execute("CREATE VIEW durable AS SELECT 1")
        wait_until(lambda: "store/probe" in bucket.objects, "the store is in use")
        with bucket.lock:
            durable_objects = dict(bucket.objects)
        cluster.execute("CREATE TABLE confirmed AS SELECT 1 AS one")
        version = f'"version":{len(bucket.list_keys("store/catalog/"))},'
        wait_until(
            lambda: any(version in path.read_text() for path in state_directory.glob(".stores/*/record")),
            "the commit is recorded",
        )
    bucket.objects.clear()
    bucket.add_objects(durable_objects.items())


def is_start_refused(config, state_directory):
    with closing(Coordinator(config, state_directory, 9)) as coordinator:
        wait_until(
            lambda: "coordinator ready" in coordinator.read_log() or not coordinator.is_running(),
            "the start ends",
            60,
        )
        return not coordinator.is_running()


@deterministic_issue
def test_table_outlasts_a_server_that_acknowledges_early(bucket, tmp_path):
    lose_newest_writes(bucket, tmp_path)
    assert is_start_refused(build_config(bucket), tmp_path)
    bucket.delete_object("store/probe")
    with Cluster(build_config(bucket), tmp_path) as cluster, cluster.connect() as connection:
        check_equal(fetch_rows_or_sqlstate(connection, "TABLE confirmed"), [(1,)])


@deterministic_issue
def test_loss_is_noticed_without_a_state_directory(bucket, tmp_path):
    lose_newest_writes(bucket, tmp_path)
    shutil.rmtree(tmp_path / ".stores")
    check_equal(is_start_refused(build_config(bucket), tmp_path), True)


@intermittent_issue
def test_full_bucket_ends_no_claim(bucket, tmp_path):
    config = build_config(bucket, "--orphan-timeout=3s")
    with Cluster(config, tmp_path, 2) as cluster, cluster.coordinators[0].connect() as connection:
        connection.execute("CREATE TABLE fees AS SELECT value FROM generate_series(1, 10) value")
        table_keys = bucket.list_keys("store/tables/")
        sql = """SELECT count(*) FROM fees, generate_series(1, 100000) a, generate_series(1, 100000) b
            WHERE md5(value::text || a || b) = ''"""
        with run_in_background(connection, sql):
            cluster.coordinators[1].execute("DROP TABLE fees")
            bucket.intercept_request = lambda method, *_: (
                (400, "XMinioAdminBucketQuotaExceeded") if method == "PUT" else None
            )
            with suppress(TimeoutError):
                wait_until(lambda: not bucket.list_keys("store/tables/"), "the files are collected", 30)
            check_equal(bucket.list_keys("store/tables/"), table_keys)


@deterministic_issue
def test_added_nulls_leave_a_row_readable(tmp_path):
    config = ClusterConfig(worker_count=1, memory_cap_bytes=500_000_000)
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        length = (8 << 20) - 16
        connection.execute(f"CREATE TABLE notes AS SELECT repeat('x', {length}) AS body")
        if fetch_rows_or_sqlstate(connection, "ALTER TABLE notes ADD COLUMN author bigint") != "54000":
            rows = fetch_rows_or_sqlstate(connection, "SELECT length(body), author FROM notes")
            check_equal(rows, [(length, None)])


def append_transaction(store, edit_changes):
    """Commit what `edit_changes` returns for the changes of the last transaction."""
    path = max(store.glob("catalog/*"))
    last = decode_document(path.read_bytes())
    transaction = {"nonce": 1, "parent_nonce": last["nonce"], "changes": edit_changes(last["changes"])}
    (store / "staging").write_bytes(encode_document("catalog", transaction, 2))
    (store / "staging").rename(path.with_name(f"{int(path.name) + 1:020}"))


def remove_bindings(changes):
    del changes[-1]["relation"]["definition"]["bindings"]
    return changes


@deterministic_issue
def test_earlier_view_keeps_its_meaning_despite_an_absent_source(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"price": [500], "weight": [5]}), data / "archive.parquet")
    with Cluster(ClusterConfig(data, 1), tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE recent AS SELECT 100::bigint AS price, 1::bigint AS weight")
        connection.execute("CREATE VIEW parcels AS SELECT * FROM archive UNION ALL SELECT * FROM recent")
        append_transaction(tmp_path / "store", remove_bindings)
        (data / "archive.parquet").rename(tmp_path / "archive.parquet")
        fetch_rows_or_sqlstate(
            connection, "CREATE OR REPLACE TABLE recent AS SELECT weight, price FROM recent"
        )
        (tmp_path / "archive.parquet").rename(data / "archive.parquet")
        if (outcome := fetch_rows_or_sqlstate(connection, "SELECT sum(price) FROM parcels")) != "42703":
            check_equal(outcome, [(600,)])


@deterministic_issue
def test_earlier_view_keeps_its_column_list_over_a_nested_table(tmp_path):
    def remove_checks(changes):
        changes[-1]["relation"]["definition"]["renamed_columns"] = []
        changes[-1]["relation"]["definition"].pop("bindings", None)
        return changes

    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE base AS SELECT 1 AS weight, 2 AS price")
        connection.execute("CREATE VIEW named (grams, cents) AS (TABLE base) LIMIT 1")
        append_transaction(tmp_path / "store", remove_checks)
        connection.execute("CREATE OR REPLACE TABLE base AS SELECT price, weight FROM base")
        if (outcome := fetch_rows_or_sqlstate(connection, "SELECT cents FROM named")) != "42703":
            check_equal(outcome, [(2,)])


@deterministic_issue
def test_earlier_view_blocks_no_repair_of_its_table(tmp_path):
    lake = tmp_path / "lake"
    for name in ["damaged", "copy"]:
        (lake / name).mkdir(parents=True)
        pq.write_table(pa.table({"price": [500]}), lake / name / "0.parquet")
    config = ClusterConfig(worker_count=1, coordinator_arguments=[f"--external-location={lake}"])
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        connection.execute(f"CREATE EXTERNAL TABLE fees LOCATION '{lake}/damaged'")
        connection.execute("CREATE VIEW report AS SELECT sum(price) FROM fees")
        append_transaction(tmp_path / "store", remove_bindings)
        (lake / "damaged/0.parquet").write_bytes(b"PAR1" + bytes(100))
        repair = f"CREATE OR REPLACE EXTERNAL TABLE fees LOCATION '{lake}/copy'"
        check_equal(fetch_rows_or_sqlstate(connection, repair), None)


@deterministic_issue
def test_temporary_table_fails_no_drop_on_a_full_store(bucket, tmp_path):
    def count_blocks():
        return len(bucket.list_keys("store/reserve/"))

    def refuse_write(method, *_):
        return (400, "XMinioAdminBucketQuotaExceeded") if method == "PUT" and count_blocks() > 2 else None

    config = ClusterConfig(worker_count=1, store="s3://bucket/store", environment=bucket.client_environment)
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE archive AS SELECT md5(n::text) FROM generate_series(1, 100000) n")
        wait_until(lambda: count_blocks() == 6, "the reserve is complete")
        connection.execute("BEGIN; CREATE TEMP TABLE kept AS TABLE archive LIMIT 5; DROP TABLE archive")
        bucket.intercept_request = refuse_write
        check_equal(fetch_rows_or_sqlstate(connection, "COMMIT"), None)
