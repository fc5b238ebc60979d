"""Losses of workers that fail a query which has caused none of them."""

import time
from contextlib import contextmanager

from known_issues import check_equal, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background


@contextmanager
def run_query(cluster, user_name):
    with (
        cluster.connect(user_name, options="-csharing=off") as connection,
        run_in_background(connection, ENDLESS_QUERY) as started,
    ):
        yield started


@intermittent_issue
def test_resubmitted_query_that_kills_a_worker_fails_no_neighbour(data, tmp_path):
    """A kill in each attempt of bob's query stands for the kernel's. Its client resubmits it after four."""
    with Cluster(ClusterConfig(data, 1, 1), tmp_path) as cluster, run_query(cluster, "ann") as (_, neighbour):
        [worker], deadline = cluster.workers, time.monotonic() + 30
        while not neighbour.done() and time.monotonic() < deadline:
            with run_query(cluster, "bob") as (query_id, future):
                for attempt_count in range(1, 5):
                    sql = f"""SELECT attempt_count >= {attempt_count} FROM system.queries
                        WHERE query_id = '{query_id}'"""
                    wait_until(
                        lambda sql=sql, it=future: it.done() or cluster.fetch_value(sql), "an attempt", 120
                    )
                    worker.kill()
                    worker.start()
        check_equal(neighbour.done(), False)
