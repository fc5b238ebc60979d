"""Clients that hold much cannot take the coordinator past its default budget, or keep others from running."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_peak_rss_bytes
from harness.session import fetch_with_id, raises_sqlstate
from harness.wire import SYNC, RawSession, build_flight_descriptor, build_message, build_parse

BUDGET_BYTES = 1 << 30
LONG_ROW_BYTES, LONG_ROW_COUNT = 4_000_000, 8
LONG_ROWS_SQL = (
    f"SELECT repeat(md5(value::text), {LONG_ROW_BYTES // 32}) AS line FROM numbers "
    f"WHERE value < {LONG_ROW_COUNT}"
)


@pytest.fixture
def cluster(data, tmp_path):
    with Cluster(ClusterConfig(data=data), tmp_path) as cluster:
        yield cluster
    shutil.rmtree(tmp_path / "store")


@pytest.fixture
def resources(cluster):
    with ExitStack() as stack:
        yield stack


def open_sessions(cluster, resources, count):
    return [resources.enter_context(closing(RawSession(cluster.port))) for _ in range(count)]


def check_budget_and_other_sessions(cluster):
    with cluster.connect() as connection:
        assert connection.execute("SELECT 1", prepare=True).fetchall() == [(1,)]
        rows = connection.execute("SELECT value FROM numbers ORDER BY 1").fetchall()
        assert rows == [(value,) for value in range(300_000)]
    assert read_peak_rss_bytes(cluster.coordinators[0].pid) < BUDGET_BYTES


def test_readers_of_a_large_history_stay_within_the_budget(cluster, resources):
    sessions = open_sessions(cluster, resources, 32)
    for _ in range(1000):
        assert not sessions[0].exchange_messages(
            build_message(b"Q", b"EXPLAIN /*%b*/ SELECT 1\0" % (b"x" * 64_000))
        )
    for sql in (b"count(*) FROM system.queries", b"* FROM system.queries ORDER BY submitted_at LIMIT 1"):
        requests = [build_message(b"Q", b"SELECT %b\0" % sql)] * len(sessions)
        with ThreadPoolExecutor(len(sessions)) as executor:
            assert not any(
                executor.map(lambda session, request: session.exchange_messages(request), sessions, requests)
            )
    assert read_peak_rss_bytes(cluster.coordinators[0].pid) < BUDGET_BYTES


def test_large_history_is_read_on_the_workers(cluster):
    texts = {f"SELECT '{index}{'x' * 60_000}' = value::text FROM numbers LIMIT 1" for index in range(900)}
    with cluster.connect() as connection:
        for sql in texts:
            connection.execute(sql)

    def check_history(source):
        with cluster.connect(options="-cstatement_timeout=120s") as connection:
            sql = f"SELECT sql FROM {source} WHERE sql LIKE '%LIMIT 1' AND state = 'finished'"
            assert sorted(connection.execute(sql).fetchall()) == sorted((sql,) for sql in texts)

    # The second result is too large for the coordinator, which hands the query on.
    for source in ("system.queries JOIN numbers ON value = attempt_count", "system.queries"):
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(check_history, [source] * 8))


def test_statements_that_are_planned_together_wait_for_memory(cluster):
    """Each needs a large part of the planning memory, which the length of its text does not show."""
    sql = """SELECT count(*) FROM generate_series(1, 1000000) AS series (n)
        WHERE n < 9 AND n = (SELECT count(*) FROM numbers WHERE value = 1)"""
    with ThreadPoolExecutor(6) as executor:
        assert list(executor.map(cluster.fetch_value, [sql] * 6)) == [1] * 6


def test_idle_cursors_resume_at_their_position(cluster, connection, resources):
    query_id, expected = fetch_with_id(connection, "SELECT value, lpad(value::text, 60) FROM numbers")
    connections = [resources.enter_context(cluster.connect()) for _ in range(2)]
    cursors = [(session, index) for session in connections for index in range(60)]
    for session, index in cursors:
        session.execute(f"DECLARE c{index} CURSOR WITH HOLD FOR SELECT * FROM query_result('{query_id}')")
        assert session.execute(f"FETCH 1 FROM c{index}").fetchall() == expected[:1]
    check_budget_and_other_sessions(cluster)
    for session, index in cursors:
        skipped_count = 1 + index * 4_000
        assert session.execute(f"MOVE {skipped_count} FROM c{index}").rowcount == skipped_count
        rows = session.execute(f"FETCH 5000 FROM c{index}").fetchall()
        assert rows == expected[1 + skipped_count : 5001 + skipped_count]


def test_cursors_over_results_of_the_coordinator(cluster, resources):
    for session in [resources.enter_context(cluster.connect()) for _ in range(3)]:
        for index in range(60):
            sql = "SELECT repeat(n::text, 1000000) FROM (VALUES (1), (2), (3), (4), (5), (6), (7)) t(n)"
            session.execute(f"DECLARE c{index} CURSOR WITH HOLD FOR {sql}")
        assert session.execute("FETCH 1 FROM c59").fetchall() == [("1" * 1_000_000,)]
    check_budget_and_other_sessions(cluster)


def test_clients_that_stop_reading_within_a_row(cluster, connection, resources):
    query_id, expected = fetch_with_id(connection, LONG_ROWS_SQL)
    sessions = open_sessions(cluster, resources, 80)
    for session in sessions:
        session.socket.sendall(build_message(b"Q", f"SELECT * FROM query_result('{query_id}')\0".encode()))
    for session in sessions:
        assert next(session.read_replies())[0] == b"T"
    check_budget_and_other_sessions(cluster)
    for session in sessions[::10]:
        *rows, tag, _ = (body for _, body in session.read_replies())
        assert ([(row[6:].decode(),) for row in rows], tag) == (expected, b"SELECT %d\0" % LONG_ROW_COUNT)


def test_flight_clients_that_stop_reading(cluster, resources):
    def connect():
        # Otherwise gRPC shares one connection, and enlarges its window until it holds the whole result.
        options = [("grpc.use_local_subchannel_pool", 1), ("grpc.http2.bdp_probe", 0)]
        url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
        return resources.enter_context(flight.connect(url, generic_options=options))

    client = connect()
    ticket = client.get_flight_info(build_flight_descriptor(LONG_ROWS_SQL)).endpoints[0].ticket
    readers = [connect().do_get(ticket) for _ in range(80)]
    for reader in readers:
        resources.callback(reader.cancel)
    expected = client.do_get(ticket).read_all()
    assert [len(line.as_py()) for line in expected["line"].unique()] == [LONG_ROW_BYTES] * LONG_ROW_COUNT
    check_budget_and_other_sessions(cluster)
    assert all(reader.read_all() == expected for reader in readers[::10])


def test_incomplete_messages_are_refused_and_their_sessions_continue(cluster, resources):
    bind = build_message(b"B", b"\0\0\0\0\0\1" + (4_000_000).to_bytes(4) + b"x" * 4_000_000 + b"\0\0")
    sessions = open_sessions(cluster, resources, 300)
    for session in sessions:
        session.socket.sendall(build_parse(b"SELECT $1") + bind[:-1])
    check_budget_and_other_sessions(cluster)
    assert {tuple(session.exchange_messages(bind[-1:] + SYNC)) for session in sessions} == {(), ("53200",)}
    assert all(session.exchange_messages(bind + SYNC) == [] for session in sessions[::30])


def test_portals_are_refused_until_others_are_closed(cluster, resources):
    parameter = b"\0\0\0\0\0\1" + (4_000_000).to_bytes(4) + b"x" * 4_000_000 + b"\0\0"
    sessions = open_sessions(cluster, resources, 5)
    binds = b"".join(build_message(b"B", b"p%d" % index + parameter) for index in range(60))
    for session in sessions:
        session.exchange_messages(build_message(b"Q", b"BEGIN\0"))
        assert session.exchange_messages(build_parse(b"SELECT $1") + binds + SYNC) == ["53200"]
    check_budget_and_other_sessions(cluster)
    for session in sessions:
        assert session.exchange_messages(build_message(b"Q", b"ROLLBACK\0")) == []
    request = build_parse(b"SELECT $1") + build_message(b"B", b"p" + parameter) + SYNC
    assert sessions[0].exchange_messages(request) == []


def test_prepared_statements_hold_only_their_text(cluster, resources):
    sql = b"SELECT 1 IN (%s)" % b",".join([b"1"] * 50_000)
    [session] = open_sessions(cluster, resources, 1)
    for index in range(75):
        assert session.exchange_messages(build_parse(sql, b"s%d" % index) + SYNC) == []
    check_budget_and_other_sessions(cluster)


def test_concurrent_large_statements_wait_for_memory(cluster):
    sql = f"SELECT count(*) FROM numbers WHERE value IN ({','.join(map(str, range(60_000)))})"
    with ThreadPoolExecutor(24) as executor:
        assert list(executor.map(cluster.fetch_value, [sql] * 24)) == [60_000] * 24
    check_budget_and_other_sessions(cluster)


def test_parquet_export_of_long_values_in_many_columns(cluster, tmp_path):
    template = "CASE WHEN value = {0} THEN repeat(md5(value::text), 100000) END AS c{0}"
    columns = ", ".join(map(template.format, range(120)))
    cluster.execute(f"COPY (SELECT {columns} FROM numbers WHERE value < 120) TO 'long.parquet'")
    values = pq.read_table(tmp_path / "store/exports/long.parquet", columns=["c119"])["c119"].to_pylist()
    assert [len(value) for value in values if value] == [3_200_000]
    check_budget_and_other_sessions(cluster)


def test_export_with_many_wide_row_groups_fits_in_the_smallest_budget(tmp_path):
    data, flags = tmp_path / "data", pa.array(["no", "yes"] * 20_000)
    data.mkdir()
    pq.write_table(pa.table({f"flag_{index}": flags for index in range(1500)}), data / "flags.parquet")
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--memory-budget=640MiB"])
    with Cluster(config, tmp_path) as cluster:
        cluster.execute("COPY flags TO 'wide.parquet'")
        assert read_peak_rss_bytes(cluster.coordinators[0].pid) < 640 << 20
    column = pq.read_table(tmp_path / "store/exports/wide.parquet", columns=["flag_1499"])[0]
    assert sorted(column.to_pylist()) == sorted(flags.to_pylist())


def test_export_whose_estimate_exceeds_the_pool_does_not_wait_for_its_own_statement(tmp_path):
    data, flags = tmp_path / "data", pa.array(["no", "yes"] * 10_500)
    data.mkdir()
    pq.write_table(pa.table({f"flag_{index}": flags for index in range(1500)}), data / "flags.parquet")
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--memory-budget=640MiB"])
    with Cluster(config, tmp_path) as cluster:
        cluster.execute("COPY flags TO 'wide.parquet'")
        assert read_peak_rss_bytes(cluster.coordinators[0].pid) < 640 << 20
    assert pq.read_metadata(tmp_path / "store/exports/wide.parquet").num_rows == 21_000


@pytest.mark.parametrize(
    "template",
    [
        'BEGIN; SAVEPOINT "{text}"',
        "BEGIN; CREATE VIEW v{index} AS SELECT '{text}' AS line",
        "CREATE TEMPORARY VIEW v{index} AS SELECT '{text}' AS line",
    ],
)
def test_open_transaction_is_charged(cluster, template):
    with cluster.connect() as connection, raises_sqlstate("53200"):
        for index in range(150):
            connection.execute(template.format(text="x" * 1_000_000, index=index))
    check_budget_and_other_sessions(cluster)


def test_snapshot_of_a_transaction_is_charged(tmp_path):
    """Each name of the directory retains its list of files."""
    (directory := tmp_path / "tables/wide").mkdir(parents=True)
    pq.write_table(pa.table({"n": [1]}), first_path := directory / "0.parquet")
    for index in range(5000):
        shutil.copy(first_path, directory / f"{index:0200}.parquet")
    config = ClusterConfig(
        data=directory.parent, worker_count=1, coordinator_arguments=["--memory-budget=640MiB"]
    )
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        names = [f"wide_{index}" for index in range(64)]
        for name in names:
            connection.execute(f"CREATE EXTERNAL TABLE {name} (n bigint, {name} int) LOCATION 'wide'")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        with raises_sqlstate("53200"):
            for name in names:
                connection.execute(f"SELECT n FROM {name} LIMIT 0")
        connection.execute("ROLLBACK")
        assert connection.execute("SELECT n FROM wide LIMIT 1").fetchall() == [(1,)]


def test_transaction_is_not_charged_for_the_text_of_its_inserts(cluster):
    with cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE lines (line text)")
        for _ in range(150):
            connection.execute(f"INSERT INTO lines VALUES (/* {'x' * 1_000_000} */ 'a') RETURNING line")
        connection.execute("COMMIT")
    assert cluster.fetch_value("SELECT count(*) FROM lines") == 150


@pytest.mark.parametrize(
    "template", ['SAVEPOINT "{}"', "ALTER USER reader PASSWORD '{}'"], ids=["savepoint", "password"]
)
def test_open_transactions_of_a_reader_stay_within_the_budget(tmp_path, template):
    password, arguments = "a-long-password", ["--memory-budget=640MiB"]
    config = ClusterConfig(worker_count=1, admin_password=password, coordinator_arguments=arguments)
    with Cluster(config, tmp_path) as cluster, ExitStack() as stack:
        cluster.execute(f"CREATE USER reader PASSWORD '{password}'")
        for _ in range(2):
            client = cluster.connect("reader", password=password, prepare_threshold=None)
            stack.enter_context(closing(client)).execute("BEGIN")
            with raises_sqlstate("53200"):
                for _ in range(520):
                    client.execute(template.format("a" * 1_000_000))
        # The margin is for the program and its buffers.
        assert read_peak_rss_bytes(cluster.coordinators[0].pid) <= (640 + 256) << 20
