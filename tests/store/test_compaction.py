"""Small files are merged in the background, unnoticed by queries, transactions and backups."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background

TABLE_SQL = "CREATE TABLE events (id int NOT NULL, amount numeric, duration interval)"
# With fewer files, no merge starts.
MIN_FILE_COUNT = 8


def insert_rows(endpoint, ids):
    with endpoint.connect() as connection:
        for row_id in ids:
            connection.execute(f"INSERT INTO events VALUES ({row_id}, {row_id}.50, '{row_id} days')")


def wait_for_merge(endpoint):
    sql = "SELECT count(*) FROM system.queries WHERE sql LIKE '-- merge%' AND state = 'finished'"
    wait_until(lambda: endpoint.fetch_value(sql), "files are merged")


def test_merges_of_two_coordinators_keep_each_row_once(start_cluster, store):
    with start_cluster("--merged-file-retention=0s", coordinator_count=2) as cluster:
        cluster.execute(TABLE_SQL)
        insert_rows(cluster, [0])
        cluster.execute("ALTER TABLE events ADD later int; ALTER TABLE events ALTER later SET DEFAULT 1")
        with ThreadPoolExecutor() as executor:
            list(executor.map(insert_rows, cluster.coordinators, [range(1, 50), range(50, 100)]))

        def is_compact():
            rows = cluster.fetch_rows(
                "SELECT id, amount::text, extract(day FROM duration), later FROM events ORDER BY 1"
            )
            assert rows == [(index, f"{index}.50", index, 1 if index else None) for index in range(100)]
            return len(store.list_table_directories()) < MIN_FILE_COUNT

        wait_until(is_compact, "merged files are deleted")


@pytest.mark.parametrize("sql", ["TRUNCATE events", "DROP TABLE events"])
def test_merge_conflicts_with_no_transaction(start_cluster, store, sql):
    # The merge cannot run before there is a worker.
    with start_cluster(worker_count=0) as cluster, cluster.connect() as connection:
        cluster.execute(TABLE_SQL)
        insert_rows(cluster, range(MIN_FILE_COUNT))
        connection.execute(f"BEGIN; {sql}")
        cluster.add_worker()
        wait_for_merge(cluster)
        connection.execute("COMMIT")
        store.wait_for_table_directories(set())


def test_backup_that_began_before_a_merge_is_complete(start_cluster, store, create_store, tmp_path_factory):
    backup = create_store()
    with start_cluster(worker_count=1) as cluster:
        cluster.execute(TABLE_SQL)
        insert_rows(cluster, range(MIN_FILE_COUNT - 1))
        for key in ["format", *store.list_keys("catalog")]:
            backup.write_object(key, store.read_object(key))
        table_keys = store.list_keys("tables")
        insert_rows(cluster, [MIN_FILE_COUNT])
        wait_for_merge(cluster)
        store.wait_for_collection(cluster)
        for key in table_keys:
            backup.write_object(key, store.read_object(key))
    config = ClusterConfig(store=backup.url, environment=backup.environment, worker_count=1)
    with Cluster(config, tmp_path_factory.mktemp("restored")) as restored:
        assert restored.fetch_value("SELECT sum(id) FROM events") == sum(range(MIN_FILE_COUNT - 1))


def test_merge_of_removed_files_reports_no_corruption(start_cluster, store):
    with start_cluster(worker_count=1, coordinator_count=2) as cluster:
        (first, second), [worker] = cluster.coordinators, cluster.workers
        first.execute(TABLE_SQL)
        worker.pause()
        insert_rows(first, range(MIN_FILE_COUNT))
        sql = "SELECT count(*) FROM system.queries WHERE sql LIKE '-- merge%' AND wait_reason LIKE '%worker%'"
        wait_until(lambda: first.fetch_value(sql), "the merge waits for the worker")
        first.pause()
        second.execute("TRUNCATE events")
        store.wait_for_table_directories(set())
        worker.resume()
        first.resume()
        wait_until(lambda: "cannot merge" in first.read_log(), "the merge fails", 60)
        assert "is corrupted" not in first.read_log()


def test_files_are_merged_with_a_retention_beyond_the_range_of_the_clock(tmp_path):
    config = ClusterConfig(
        worker_count=1, coordinator_arguments=["--merged-file-retention=500000000000years"]
    )
    with Cluster(config, tmp_path) as cluster:
        cluster.execute(TABLE_SQL)
        insert_rows(cluster, range(2 * MIN_FILE_COUNT))
        wait_for_merge(cluster)
        assert cluster.fetch_value("SELECT count(*) FROM events") == 2 * MIN_FILE_COUNT


def test_merge_that_is_refused_is_tried_four_times(data, tmp_path):
    arguments = ["--max-queued-queries=1", "--max-running-queries-per-user=1"]
    with (
        Cluster(ClusterConfig(data, 1, coordinator_arguments=arguments), tmp_path) as cluster,
        ExitStack() as stack,
    ):
        cluster.execute(TABLE_SQL)
        for condition in ["attempt_count > 0", "wait_reason LIKE '%user%'"]:
            connection = stack.enter_context(cluster.connect("ann", options="-csharing=off"))
            query_id, _ = stack.enter_context(run_in_background(connection, ENDLESS_QUERY))
            sql = f"SELECT {condition} FROM system.queries WHERE query_id = '{query_id}'"
            wait_until(lambda sql=sql: cluster.fetch_value(sql), condition)
        insert_rows(cluster, range(MIN_FILE_COUNT))
        wait_until(lambda: "cannot merge" in cluster.coordinators[0].read_log(), "the attempts end", 90)
        assert (
            cluster.fetch_rows("SELECT sqlstate FROM system.queries WHERE sql LIKE '-- merge%'")
            == [("53000",)] * 4
        )
