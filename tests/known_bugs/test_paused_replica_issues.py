"""Waits for the pieces of a paused worker."""

import time

from known_issues import check_at_most, intermittent_issue

from harness.cluster import Cluster, ClusterConfig


@intermittent_issue
def test_query_does_not_wait_for_small_pieces_of_paused_workers(data, tmp_path):
    """Two paused workers stand for one that has the only replica of a recent commit."""
    sql = "SELECT count(*) FROM numbers a JOIN numbers b USING (value)"
    with (
        Cluster(ClusterConfig(data, 4, 1), tmp_path) as cluster,
        cluster.connect(options="-cpartition_cache=force -cforce_distribution=hash") as connection,
    ):
        assert connection.execute(sql).fetchall() == [(300_000,)]
        for worker in cluster.workers[:2]:
            worker.pause()
        start_time = time.monotonic()
        assert connection.execute(sql).fetchall() == [(300_000,)]
        check_at_most(time.monotonic() - start_time, 7)
