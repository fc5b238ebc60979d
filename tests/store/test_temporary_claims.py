"""A session's temporary tables outlast a silence of its coordinator."""

from harness.process import wait_until


def test_temporary_table_outlasts_a_pause_of_its_coordinator(start_cluster, store):
    with start_cluster(coordinator_count=2, worker_count=1) as cluster, cluster.connect() as connection:
        paused, other = cluster.coordinators
        connection.execute("CREATE TEMP TABLE fees AS SELECT 10 AS amount")
        connection.execute("INSERT INTO fees VALUES (20)")
        query_ids = sorted(directory.split(".")[0] for directory in store.list_table_directories())
        claim = '"temporary_query_ids":["{}","{}"]'.format(*query_ids)
        wait_until(lambda: store.is_claimed(claim), "the table is claimed")
        paused.pause()
        for _ in range(2):
            store.wait_for_collection(other)
        paused.resume()
        cluster.wait_until_whole()
        assert connection.execute("SELECT sum(amount) FROM fees").fetchone() == (30,)
        connection.close()
        store.wait_for_table_directories(set())
