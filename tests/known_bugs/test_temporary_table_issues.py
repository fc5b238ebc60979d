"""Faults that remove the claim on a temporary table's files."""

import os
from contextlib import suppress
from threading import Condition, Event

import pytest
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket, RequestHandler
from harness.process import wait_until


@intermittent_issue
def test_late_write_of_its_coordinator_removes_no_claim(tmp_path, monkeypatch):
    def delay_first_claim(handler, key, query, body):
        if b'"temporary_query_ids":["' in body and not is_delayed.is_set():
            is_delayed.set()
            condition.wait_for(is_released.is_set, 120)
        return apply_request(handler, key, query, body)

    is_delayed, is_released, apply_request = Event(), Event(), RequestHandler.apply_request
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
            assert is_delayed.wait(60)
            request_count = bucket.count_requests("PUT", "store/activity/")
            wait_until(
                lambda: bucket.count_requests("PUT", "store/activity/") > request_count + 4,
                "the request has timed out, and renewals succeed again",
            )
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
            check_equal(fetch_rows_or_sqlstate(connection, "SELECT sum(amount) FROM fees"), [(30,)])


@pytest.mark.skipif("HARNESS_PREVIOUS_BINARY_DIRECTORY" not in os.environ, reason="needs a build of 0.5.0")
@intermittent_issue
def test_temporary_table_outlasts_an_earlier_releases_collector(tmp_path):
    config = ClusterConfig(worker_count=1, coordinator_arguments=["--orphan-timeout=3s"])
    other_directory = os.environ["HARNESS_PREVIOUS_BINARY_DIRECTORY"]
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        [paused] = cluster.coordinators
        cluster.add_coordinator(binary_directory=other_directory)
        connection.execute("CREATE TEMP TABLE fees AS SELECT 10 AS amount")
        paused.pause()
        with suppress(TimeoutError):
            wait_until(lambda: not list(tmp_path.glob("store/tables/*")), "the files are collected", 20)
        paused.resume()
        wait_until(paused.list_worker_pids, "the worker is registered")
        check_equal(fetch_rows_or_sqlstate(connection, "TABLE fees"), [(10,)])
