"""A client has the error of its cancelled query within the promised 2 s, also while a worker is paused."""

import time

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import raises_sqlstate, run_in_background
from harness.workload import ENDLESS_SQL


@pytest.mark.parametrize("is_worker_paused", [False, True])
@pytest.mark.parametrize("method", ["cancel request", "statement"])
def test_client_has_its_error_within_two_seconds(freight, tmp_path, method, is_worker_paused):
    with (
        Cluster(ClusterConfig(data=freight, thread_count=1), tmp_path) as cluster,
        cluster.connect() as connection,
        cluster.connect() as other_connection,
        run_in_background(connection, ENDLESS_SQL) as (query_id, future),
    ):
        cpu_sql = f"SELECT cpu_ms FROM system.queries WHERE query_id = '{query_id}'"
        wait_until(lambda: cluster.fetch_value(cpu_sql), "the query computes")
        if is_worker_paused:
            cluster.workers[0].pause()
        start_time = time.monotonic()
        if method == "statement":
            other_connection.execute(f"CANCEL QUERY '{query_id}'")
        else:
            connection.cancel_safe()
        with raises_sqlstate("57014"):
            future.result(30)
        assert time.monotonic() - start_time <= 2
