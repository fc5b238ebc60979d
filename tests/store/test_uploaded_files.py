"""The files of uploads and of temporary tables appear whole, and are deleted when nothing needs them."""

import hashlib

import pytest

from harness.process import read_peak_rss_bytes, wait_until
from harness.session import raises_sqlstate

LINES = "".join(hashlib.sha512(str(index).encode()).hexdigest() + "\n" for index in range(8000)).encode()


@pytest.mark.parametrize("ending", ["cancel", "fail", "disconnect"])
def test_interrupted_copy_leaves_nothing(start_cluster, store, ending):
    with start_cluster(worker_count=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE digests (digest text)")
        client = connection.pgconn
        client.nonblocking = 0
        client.exec_(b"COPY digests FROM STDIN")
        for _ in range(80):
            client.put_copy_data(LINES)
        if ending == "disconnect":
            connection.close()
        elif ending == "cancel":
            connection.cancel_safe()
        else:
            client.put_copy_end(b"the file is unreadable")
        sql = "SELECT sqlstate FROM system.queries WHERE sql LIKE 'COPY%'"
        sqlstate = wait_until(lambda: cluster.fetch_value(sql), "COPY ends")
        assert sqlstate.startswith("08" if ending == "disconnect" else "57014")
        if ending != "disconnect":
            assert client.exec_(b"SELECT 1").get_value(0, 0) == b"1"
        assert cluster.fetch_value("SELECT count(*) FROM digests") == 0
        store.wait_for_table_directories(set())


def test_copy_takes_bounded_memory(start_cluster):
    with start_cluster(worker_count=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE notes (note text)")
        initial_bytes = read_peak_rss_bytes(cluster.coordinators[0].pid)
        with connection.cursor().copy("COPY notes FROM STDIN") as copy:
            for _ in range(600):
                copy.write((b"x" * 999 + b"\n") * 1000)
        assert read_peak_rss_bytes(cluster.coordinators[0].pid) - initial_bytes < 250e6
        assert cluster.fetch_value("SELECT sum(length(note)) FROM notes") == 600_000 * 999


def test_executemany_writes_one_file(start_cluster, store):
    with start_cluster(worker_count=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE events (id int, label text)")
        rows = [(index, f"the label of event {index}" if index % 3 else None) for index in range(12_000)]
        with connection.transaction():
            connection.cursor().executemany("INSERT INTO events VALUES (%s, %s)", rows[:-100])
            connection.cursor().executemany("INSERT INTO events VALUES (%s + 0, lower(%s))", rows[-100:])
        assert cluster.fetch_rows("SELECT * FROM events ORDER BY id") == rows
        assert len(store.list_table_directories()) == 1


@pytest.mark.parametrize(
    "change", ["ALTER id SET NOT NULL", "ADD required int NOT NULL", "ADD state int DEFAULT 1"]
)
def test_concurrent_rows_cannot_evade_a_constraint_or_a_default(cluster, change):
    statements = ["INSERT INTO contested (id) VALUES (NULL)", f"ALTER TABLE contested {change}"]
    for uncommitted_sql, committed_sql in [statements, statements[::-1]]:
        with cluster.connect() as connection:
            connection.execute("CREATE OR REPLACE TABLE contested (id int)")
            connection.execute(f"BEGIN; {uncommitted_sql}")
            cluster.execute(committed_sql)
            with raises_sqlstate("40001"):
                connection.execute("COMMIT")


def test_temporary_table_lasts_as_long_as_its_session(start_cluster, store):
    with start_cluster(worker_count=1) as cluster:
        first, second = cluster.connect(), cluster.connect()
        first.execute("CREATE TEMP TABLE mine AS SELECT 1 AS id")
        first_directories = store.list_table_directories()
        second.execute("CREATE TEMP TABLE mine (id int); INSERT INTO mine VALUES (2)")
        assert cluster.fetch_rows("SELECT 1 FROM pg_class WHERE relname = 'mine'") == []
        store.wait_for_collection(cluster)
        assert [client.execute("TABLE mine").fetchall() for client in (first, second)] == [[(1,)], [(2,)]]
        second.close()
        store.wait_for_table_directories(first_directories)
        cluster.coordinators[0].kill()
        # Only the tables of a lost coordinator may stay for this time.
        cluster.coordinators[0].command.append("--result-retention=3s")
        cluster.coordinators[0].start()
        store.wait_for_table_directories(set())
        first.close()
