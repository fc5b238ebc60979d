"""Background merges erase deleted rows, and go unnoticed by queries, transactions and backups."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, raises_sqlstate, run_in_background

TABLE_SQL = "CREATE TABLE events (id int NOT NULL, amount numeric, duration interval)"
# With fewer files, no merge starts.
MIN_FILE_COUNT = 8


def insert_rows(endpoint, ids):
    with endpoint.connect() as connection:
        for row_id in ids:
            connection.execute(f"INSERT INTO events VALUES ({row_id}, {row_id}.50, '{row_id} days')")


def count_merges(endpoint, condition="state = 'finished'"):
    return endpoint.fetch_value(
        f"SELECT count(*) FROM system.queries WHERE sql LIKE '-- merge%' AND {condition}"
    )


def wait_for_merge(endpoint, previous_count=0):
    wait_until(lambda: count_merges(endpoint) > previous_count, "files are merged")


def add_small_files(endpoint):
    """One commit adds enough files for a merge, which therefore includes all of the table's tiny files."""
    endpoint.execute("INSERT INTO events VALUES (-1); SELECT 1; " * MIN_FILE_COUNT)


def merge_files(endpoint):
    previous_count = count_merges(endpoint)
    add_small_files(endpoint)
    wait_for_merge(endpoint, previous_count)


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


def create_numbered_rows(endpoint):
    """Each of the two files is tiny."""
    endpoint.execute("""CREATE TABLE events AS SELECT id, 0 AS version FROM generate_series(0, 499) id;
        INSERT INTO events SELECT id, 0 FROM generate_series(500, 999) id""")


def fetch_versions(connection):
    return connection.execute("SELECT id, version FROM events WHERE id >= 0 ORDER BY id").fetchall()


def test_uncommitted_deletions_follow_their_rows_through_merges(start_cluster, store):
    arguments = ["--merged-file-retention=0s", "--result-retention=3s"]
    with (
        start_cluster(*arguments, coordinator_count=2) as cluster,
        cluster.connect() as early,
        cluster.connect() as late,
        cluster.connect() as before_merge,
        cluster.connect() as after_merge,
    ):
        merger = cluster.coordinators[1]
        create_numbered_rows(merger)
        early.execute("BEGIN; DELETE FROM events WHERE id % 50 = 1")
        late.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        before_merge.execute("BEGIN; DELETE FROM events WHERE id = 502")
        after_merge.execute("BEGIN; DELETE FROM events WHERE id = 503")
        for remainder in (2, 3):
            merger.execute(f"UPDATE events SET version = 1 WHERE id % 50 = {remainder}")
            merge_files(merger)
        store.wait_for_collection(merger)
        expected_rows = [(index, int(index % 50 in (2, 3))) for index in range(1000) if index % 50 != 1]
        assert fetch_versions(early) == expected_rows
        for connection in (before_merge, after_merge):
            with raises_sqlstate("40001", "has updated or deleted a row"):
                connection.execute("COMMIT")
        early.execute("COMMIT")
        late.execute("DELETE FROM events WHERE id % 50 = 4; COMMIT")
        assert fetch_versions(late) == [row for row in expected_rows if row[0] % 50 != 4]


def test_merge_keeps_the_deletions_that_commit_while_it_runs(start_cluster):
    with start_cluster() as cluster, cluster.connect() as connection:
        cluster.execute("CREATE TABLE events (id int)")
        with connection.transaction():
            for remainder in range(MIN_FILE_COUNT - 1):
                connection.execute(
                    f"INSERT INTO events SELECT * FROM numbers WHERE value % 7 = {remainder} LIMIT 1e6"
                )
        connection.execute("BEGIN; UPDATE events SET id = id + 1000000 WHERE id % 11 = 0")
        for worker in cluster.workers:
            worker.kill()
        previous_count = count_merges(cluster)
        add_small_files(cluster)
        wait_until(
            lambda: count_merges(cluster, "state IN ('queued', 'running')"), "a merge has its snapshot"
        )
        connection.execute("COMMIT")
        for worker in cluster.workers:
            worker.start()
        wait_for_merge(cluster, previous_count)
        ids = [row_id for (row_id,) in connection.execute("SELECT id FROM events WHERE id >= 0 ORDER BY 1")]
        assert ids == sorted(index + 1_000_000 * (index % 11 == 0) for index in range(300_000))


def test_queued_query_outlasts_merges_of_vectors_and_files(start_cluster, store):
    arguments = ["--merged-file-retention=0s", "--max-running-queries-per-user=1"]
    with (
        start_cluster(*arguments, coordinator_count=2, worker_count=1) as cluster,
        cluster.connect("reader") as blocker,
        cluster.connect("reader") as reader,
    ):
        writer = cluster.coordinators[1]
        create_numbered_rows(writer)
        writer.execute("DELETE FROM events WHERE id = 1")
        with run_in_background(blocker, ENDLESS_QUERY) as (blocker_id, _):
            wait_for_query(cluster, blocker_id, "cpu_ms > 0")
            with run_in_background(reader, "SELECT sum(id) FROM events") as (reader_id, future):
                wait_for_query(cluster, reader_id, "state = 'queued'")
                read_keys = set(store.list_keys("tables"))
                replace_vectors_and_files(writer)
                store.wait_for_collection(writer)
                assert read_keys <= set(store.list_keys("tables"))
                blocker.cancel_safe()
                assert future.result(60).fetchall() == [(sum(range(1000)) - 1,)]
        wait_until(lambda: read_keys.isdisjoint(store.list_keys("tables")), "the replaced files are deleted")
        assert cluster.fetch_value("SELECT sum(id) FROM events") == sum(range(8, 1000, 2))


def wait_for_query(endpoint, query_id, condition):
    sql = f"SELECT 1 FROM system.queries WHERE query_id = '{query_id}' AND {condition}"
    wait_until(lambda: endpoint.fetch_rows(sql), condition)


def replace_vectors_and_files(endpoint):
    endpoint.execute(";".join(f"DELETE FROM events WHERE id = {row_id}" for row_id in range(2, 7)))
    wait_for_merge(endpoint)
    assert count_merges(endpoint, "sql LIKE '%vectors%'") == 1
    assert endpoint.fetch_value("SELECT sum(id) FROM events") == sum(range(7, 1000))
    endpoint.execute("DELETE FROM events WHERE id % 2 = 1")
    wait_for_merge(endpoint, 1)


def test_backup_outlasts_merges_of_vectors_and_files(start_cluster, store, create_store, tmp_path_factory):
    backup = create_store()
    with start_cluster(worker_count=1) as cluster:
        create_numbered_rows(cluster)
        cluster.execute("DELETE FROM events WHERE id = 1")
        for key in ["format", *store.list_keys("catalog")]:
            backup.write_object(key, store.read_object(key))
        table_keys = store.list_keys("tables")
        replace_vectors_and_files(cluster)
        store.wait_for_collection(cluster)
        for key in table_keys:
            backup.write_object(key, store.read_object(key))
    config = ClusterConfig(store=backup.url, environment=backup.environment, worker_count=1)
    with Cluster(config, tmp_path_factory.mktemp("restored")) as restored:
        assert restored.fetch_value("SELECT sum(id) FROM events") == sum(range(1000)) - 1


def test_erased_row_leaves_the_store_although_its_coordinator_is_gone(start_cluster, store):
    def is_stored():
        try:
            files = [store.read_object(key) for key in store.list_keys("tables") if key.endswith(".parquet")]
            keys = store.list_keys("results") + store.list_keys("manifests")
            return any(b"person 777" in store.read_object(key) for key in keys) or any(
                "person 777" in pq.read_table(pa.BufferReader(file))["name"].to_pylist() for file in files
            )
        except (OSError, pa.ArrowInvalid):
            # An object was being written or deleted.
            return True

    with start_cluster(worker_count=1) as cluster:
        cluster.execute(
            "CREATE TABLE people AS SELECT n, 'person ' || n AS name FROM generate_series(1, 999) n"
        )
        assert cluster.fetch_rows("DELETE FROM people WHERE n = 777 RETURNING name") == [("person 777",)]
    assert is_stored()
    arguments = ["--deleted-row-retention=1s", "--merged-file-retention=1s", "--result-retention=3s"]
    with start_cluster(*arguments, worker_count=1) as cluster:
        wait_until(lambda: not is_stored(), "no object has the row")
        assert cluster.fetch_value("SELECT sum(n) FROM people") == sum(range(1000)) - 777
