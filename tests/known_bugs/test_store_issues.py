"""Known issues of a store that loses objects or is full, or that an earlier release still serves."""

import os
import shutil
from contextlib import closing, suppress
from dataclasses import replace

import psycopg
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


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
@intermittent_issue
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
