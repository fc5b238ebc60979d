"""Faults that remove the claim on a temporary table's files."""

import os
from contextlib import suppress

import pytest
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until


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
