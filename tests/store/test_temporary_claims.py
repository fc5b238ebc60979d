"""A session's temporary tables outlast a silence of its coordinator."""


def test_temporary_table_outlasts_a_pause_right_after_its_commit(start_cluster, store):
    with start_cluster(coordinator_count=2, worker_count=1) as cluster, cluster.connect() as connection:
        paused, other = cluster.coordinators
        connection.execute("CREATE TEMP TABLE fees AS SELECT 10 AS amount")
        connection.execute("INSERT INTO fees VALUES (20)")
        paused.pause()
        for _ in range(2):
            store.wait_for_collection(other)
        paused.resume()
        cluster.wait_until_whole()
        assert connection.execute("SELECT sum(amount) FROM fees").fetchone() == (30,)
        connection.close()
        store.wait_for_table_directories(set())
