"""Queries for which a worker uses memory, disk space or CPU time that it should not."""

from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig


@intermittent_issue
def test_deferred_rows_spill_no_copies_of_alternating_values(tmp_path):
    config = ClusterConfig(
        worker_count=1, worker_arguments=["--spill-quota=100MB", "--refusal-probability=1"]
    )
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        connection.execute(
            """CREATE TABLE manifests AS SELECT 0 AS key, repeat(n::text, 260000) AS body
                FROM generate_series(1, 2) n;
            CREATE TABLE parcels AS SELECT id, 0 AS key FROM generate_series(1, 15000) id"""
        )
        sql = """SELECT count(*), max(CASE WHEN id < 4 THEN length(body || body || body || body) END) > 0
            FROM manifests JOIN parcels USING (key)"""
        check_equal(fetch_rows_or_sqlstate(connection, sql), [(30_000, True)])
