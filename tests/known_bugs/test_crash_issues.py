"""Known issues of queries whose workers crash. Each test is expected to fail."""

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background


@pytest.mark.xfail(raises=psycopg.errors.QueryCanceled, strict=True, reason="a known issue")
def test_short_query_runs_beside_a_quarantined_one_on_the_only_worker(data, tmp_path):
    with (
        Cluster(ClusterConfig(data, 1, 1), tmp_path) as cluster,
        cluster.connect("ann") as connection,
        run_in_background(connection, ENDLESS_QUERY) as (query_id, _),
    ):
        [worker] = cluster.workers

        def wait_for_status(condition):
            sql = f"SELECT {condition} FROM system.queries WHERE query_id = '{query_id}'"
            wait_until(lambda: cluster.fetch_value(sql), condition, 120)

        # The quarantine lasts for twice this CPU time.
        wait_for_status("cpu_ms > 6000")
        for attempt_count in range(2, 5):
            worker.kill()
            worker.start()
            wait_for_status(f"attempt_count = {attempt_count}")
        with cluster.connect("bob", options="-cstatement_timeout=5s") as other:
            assert other.execute("SELECT max(value % 7) FROM numbers").fetchall() == [(6,)]
