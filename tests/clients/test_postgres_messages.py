"""Message sequences that drivers do not send. A bad one costs its own connection at most."""

import contextlib
import random
import socket
import struct
from decimal import Decimal

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_for_readable
from harness.session import raises_sqlstate
from harness.wire import STARTUP, SYNC, RawSession, build_message, build_parse, list_sqlstates

BIND = build_message(b"B", b"\0\0" + bytes(6))


def build_execute(row_limit=0):
    return build_message(b"E", b"\0" + struct.pack("!I", row_limit))


def exchange_messages(cluster, request):
    """Send `request` and Terminate. Return the tags of the replies after the login, and the SQLSTATEs."""
    tags, sqlstates = "", []
    with socket.create_connection(("127.0.0.1", cluster.port), timeout=30) as client:
        client.sendall(request + build_message(b"X"))
        stream = client.makefile("rb")
        while header := stream.read(5):
            body = stream.read(struct.unpack("!I", header[1:])[0] - 4)
            tags += chr(header[0]).strip("RKSN")
            if header[:1] == b"E":
                sqlstates += list_sqlstates(body)
    return tags.removeprefix("Z"), sqlstates


@pytest.mark.parametrize(
    ("request_bytes", "sqlstate"),
    [
        (b"GET / HTTP/1.1\r\n\r\n", "08P01"),
        (build_message(b"", struct.pack("!I", 3 << 16) + b"\0"), "28000"),
        (STARTUP + b"Q\x3f\xff\xff\xf0", "08P01"),
        (STARTUP + b"Q\0\0\0\0", "08P01"),
        (STARTUP + build_message(b"?"), "08P01"),
        (STARTUP + build_message(b"P", b"\0SELECT 1\0\0\x09"), "08P01"),
        (STARTUP + build_message(b"B", b"\0\0\0\0\0\1\x7f\xff\xff\xff"), "08P01"),
    ],
)
def test_malformed_message_ends_only_its_connection(cluster, connection, request_bytes, sqlstate):
    assert exchange_messages(cluster, request_bytes) == ("E", [sqlstate])
    assert connection.execute("SELECT count(*) FROM shipments").fetchall() == [(2,)]


@pytest.mark.parametrize(
    "request_bytes",
    [build_message(b"Q", b"SELECT '\xff'\0"), build_parse(b"SELECT '\xff'") + BIND + build_execute() + SYNC],
)
def test_invalid_utf8_fails_its_transaction_and_keeps_the_session(cluster, request_bytes):
    begin, query = build_message(b"Q", b"BEGIN\0"), build_message(b"Q", b"SELECT 1\0")
    assert exchange_messages(cluster, STARTUP + begin + request_bytes + query) == (
        "CZEZEZ",
        ["22021", "25P02"],
    )


def test_data_for_a_refused_copy_is_ignored(cluster):
    copy = (
        build_message(b"Q", b"COPY numbers FROM STDIN\0") + build_message(b"d", b"1\n") + build_message(b"c")
    )
    assert exchange_messages(cluster, STARTUP + copy + build_message(b"Q", b"SELECT 1\0")) == (
        "EZTDCZ",
        ["42501"],
    )


def damage_bytes(generator, content):
    index = generator.randrange(len(content) + 1)
    replacement = generator.choice([b"", b"\0", b"\xff\xff", b"\x7f\xff\xff\xff", generator.randbytes(3)])
    return content[:index] + replacement + content[index + generator.choice([0, 1, len(replacement), 99]) :]


def test_damaged_messages_give_no_internal_error(cluster, connection):
    """Fuzzes the bodies of valid sequences. Their lengths stay right, so that the server reads on."""
    messages = [
        (b"P", b"s\0SELECT $1, $2\0" + struct.pack("!H2I", 2, 23, 1700)),
        (b"D", b"Ss\0"),
        (b"B", b"p\0s\0" + struct.pack("!3H2iI5H2H", 1, 1, 2, 4, 7, 10, 1, 0, 0, 0, 5, 1, 1)),
        (b"D", b"Pp\0"),
        (b"E", b"p\0\0\0\0\1"),
        (b"C", b"Pp\0"),
        (b"S", b""),
        (b"Q", b"SET timezone = 2; FETCH 1 FROM p\0"),
    ]
    outcomes = set()
    for seed in range(900):
        generator, damaged = random.Random(seed), list(messages)
        for index in generator.sample(range(len(messages)), seed % 3):
            damaged[index] = (messages[index][0], damage_bytes(generator, messages[index][1]))
        tags, sqlstates = exchange_messages(
            cluster, STARTUP + b"".join(build_message(*pair) for pair in damaged)
        )
        assert seed % 3 or tags == "1tT2TDs3ZCEZ", seed
        assert not any(sqlstate.startswith("XX") for sqlstate in sqlstates), seed
        outcomes.update(sqlstates)
    assert outcomes >= {"08P01", "22P03", "26000", "42601"}
    assert connection.execute("SELECT count(*) FROM shipments").fetchall() == [(2,)]


@pytest.mark.parametrize(
    ("port_name", "opening"),
    [
        ("port", STARTUP),
        ("control_port", b"PLIMSOLL"),
        ("http_port", b"GET /api/queries HTTP/1.1\r\nHost: localhost\r\n"),
        ("flight_port", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"),
    ],
)
def test_random_bytes_on_a_port_end_only_their_connection(cluster, connection, port_name, opening):
    address = ("127.0.0.1", getattr(cluster.coordinators[0], port_name))
    for seed in range(200):
        generator = random.Random(seed)
        with socket.create_connection(address, timeout=30) as client, contextlib.suppress(ConnectionError):
            # A cluster port speaks first. Its greeting is the one that it expects.
            prefix = client.recv(10) if port_name == "control_port" else opening
            assert prefix.startswith(opening)
            prefix = prefix if seed % 2 else damage_bytes(generator, prefix)
            length = generator.choice([3, 100, 5 << 20 if seed < 10 else 20_000])
            client.sendall(prefix + struct.pack("!I", length) + generator.randbytes(length))
    assert connection.execute("SELECT count(*) FROM shipments").fetchall() == [(2,)]
    assert len(cluster.list_worker_pids()) == 2


def test_login_during_a_shutdown_is_told_to_try_another_host(tmp_path):
    with Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster:
        coordinator = cluster.coordinators[0]
        with socket.create_connection(("127.0.0.1", cluster.port), timeout=30) as client:
            # The refusal of TLS shows that the connection was accepted.
            client.sendall(build_message(b"", struct.pack("!I", 80877103)))
            assert client.recv(1) == b"N"
            client.sendall(STARTUP[:-1])
            with cluster.connect() as idle_connection:
                coordinator.popen.terminate()
                assert wait_for_readable([idle_connection], 30)
            client.sendall(STARTUP[-1:])
            assert b"C57P03\0" in client.makefile("rb").read()


def test_row_limit_suspends_a_portal(cluster):
    request = build_parse(b"SELECT value FROM numbers LIMIT 5") + BIND + build_execute(2) * 3 + SYNC
    assert exchange_messages(cluster, STARTUP + request) == ("12DDsDDsDCZ", [])


def test_portal_ends_with_its_transaction(cluster):
    request = build_parse(b"SELECT value FROM numbers LIMIT 5") + BIND + (build_execute(2) + SYNC) * 2
    assert exchange_messages(cluster, STARTUP + request) == ("12DDsZEZ", ["34000"])


@pytest.mark.parametrize(
    "columns",
    [b"'one' AS a, 2 AS b, 1.5 AS c", b"2 AS b, 1 AS a, 1.5 AS c", b"1 AS a, 2 AS b, 1.25 AS c"],
)
@pytest.mark.parametrize("target", ["statement", "portal", "cursor"])
def test_described_columns_cannot_change_silently(cluster, target, columns):
    def build_definition(columns):
        sql = b"CREATE OR REPLACE VIEW drifting AS SELECT " + columns
        return build_message(b"Q", sql + b"; CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR TABLE drifting\0")

    bind = build_message(b"B", b"\0s\0" + bytes(6))
    request = STARTUP + build_definition(b"1 AS a, 2 AS b, 1.5 AS c")
    request += build_parse(b"FETCH c" if target == "cursor" else b"TABLE drifting", b"s")
    request += (
        bind + build_message(b"D", b"P\0") + build_execute()
        if target == "portal"
        else build_message(b"D", b"Ss\0")
    )
    execute = bind + build_execute() + SYNC
    tags, sqlstates = exchange_messages(cluster, request + execute + build_definition(columns) + execute)
    assert (tags.endswith("2DCZCCCZ2EZ"), sqlstates) == (True, ["0A000"]), tags


def test_described_columns_cannot_change_before_the_first_execution(cluster):
    def build_definition(value):
        return build_message(b"Q", b"CREATE OR REPLACE VIEW unexecuted AS SELECT " + value + b" AS value\0")

    prepare = build_message(b"P", b"s\0SELECT * FROM unexecuted\0\0\0") + build_message(b"D", b"Ss\0") + SYNC
    execute = build_message(b"B", b"\0s\0" + bytes(6)) + build_execute() + SYNC
    request = STARTUP + build_definition(b"1") + prepare + build_definition(b"'one'") + execute
    assert exchange_messages(cluster, request) == ("CZ1tTZCZ2EZ", ["0A000"])


def test_parameter_values_do_not_change_the_described_columns(cluster):
    request = STARTUP + build_message(b"P", b"s\0SELECT $1, $2\0" + struct.pack("!H2I", 2, 25, 1700))
    values = struct.pack("!HHi1si4sH", 0, 2, 1, b"a", 4, b"1.25", 0)
    request += build_message(b"D", b"Ss\0") + build_message(b"B", b"\0s\0" + values) + build_execute() + SYNC
    assert exchange_messages(cluster, request) == ("1tT2DCZ", [])


@pytest.mark.parametrize(
    ("sql", "expected_scale"),
    [
        ("SELECT 0.75 * %s", None),
        ("WITH t AS (SELECT 0.75 * %s AS price) SELECT price FROM t", None),
        ("SELECT 0.75 UNION VALUES (%s)", None),
        ("SELECT * FROM unnest(ARRAY[%s])", None),
        ("SELECT price FROM (SELECT 0.75 AS price WHERE %s > 1) t", 2),
        ("SELECT price, price * %s FROM (SELECT 0.75 AS price) t", 2),
    ],
)
def test_scale_is_described_unless_a_parameter_may_decide_it(connection, sql, expected_scale):
    assert connection.execute(sql, [Decimal("1.1")]).description[0].scale == expected_scale


@pytest.mark.parametrize(
    ("items", "expected_scales"), [("a, b * %s, *", [2, None, 2, 1]), ("a, *, b * %s", [2, None, None, None])]
)
def test_scales_beside_a_parameter_and_a_wildcard(connection, items, expected_scales):
    cursor = connection.execute(f"SELECT {items} FROM (SELECT 0.75 AS a, 0.5 AS b) t", [Decimal("1.1")])
    assert [column.scale for column in cursor.description] == expected_scales


def test_described_scale_cannot_change_in_a_statement_with_parameters(cluster):
    def build_definition(value):
        return build_message(b"Q", b"CREATE OR REPLACE VIEW rescaled AS SELECT " + value + b" AS price\0")

    prepare = build_parse(b"SELECT price FROM rescaled WHERE price > $1", b"s") + build_message(b"D", b"Ss\0")
    execute = (
        build_message(b"B", b"\0s\0" + struct.pack("!HHi1sH", 0, 1, 1, b"1", 0)) + build_execute() + SYNC
    )
    request = STARTUP + build_definition(b"1.5") + prepare + execute + build_definition(b"1.25") + execute
    assert exchange_messages(cluster, request) == ("CZ1tT2DCZCZ2EZ", ["0A000"])


def test_commit_fails_rather_than_discard_the_rows_of_its_tag(cluster):
    with contextlib.closing(RawSession(cluster.port)) as session:
        parse = build_parse(b"CREATE TABLE IF NOT EXISTS contended AS SELECT 1")
        session.socket.sendall(parse + BIND + build_execute() + build_message(b"H"))
        assert (b"C", b"SELECT 1\0") in session.read_replies()
        cluster.execute("CREATE TABLE contended AS SELECT 2")
        assert session.exchange_messages(SYNC) == ["40001"]


def test_concurrent_conditional_tables_do_not_conflict(cluster):
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(RawSession(cluster.port))) for _ in range(4)]
        for index in range(10):
            parse = build_parse(b"CREATE TABLE IF NOT EXISTS raced_%d AS SELECT 1" % index)
            for session in sessions:
                session.socket.sendall(parse + BIND + build_execute() + SYNC)
            assert [session.exchange_messages(b"") for session in sessions] == [[]] * 4


def test_error_in_a_pipeline_does_not_undo_discard_all(connection):
    connection.execute("SET TIME ZONE 'Asia/Tokyo'")
    with raises_sqlstate("22012"), connection.pipeline():
        connection.execute("DISCARD ALL")
        connection.execute("SELECT 1 / 0")
    assert connection.execute("SHOW TimeZone").fetchall() == [("UTC",)]


def test_discard_all_is_refused_after_another_statement_of_a_pipeline(connection):
    with raises_sqlstate("25001"), connection.pipeline():
        connection.execute("CREATE VIEW uncommitted AS SELECT 1 AS one")
        connection.execute("DISCARD ALL")
    with raises_sqlstate("42P01"):
        connection.execute("SELECT * FROM uncommitted")


@pytest.mark.parametrize("sql", [b"DEALLOCATE ALL", b"DISCARD ALL"])
def test_unnamed_statement_is_not_deallocated(connection, sql):
    connection.pgconn.prepare(b"deallocation", sql)
    connection.pgconn.prepare(b"", b"SELECT 7")
    assert connection.pgconn.exec_prepared(b"deallocation", []).command_status == sql
    assert connection.pgconn.exec_prepared(b"", []).get_value(0, 0) == b"7"
    assert b"does not exist" in connection.pgconn.exec_prepared(b"deallocation", []).error_message


def test_last_tag_of_a_message_follows_its_commit(cluster):
    ticket = cluster.state_directory / f"store/commit_queue/{0:020}-{0:016x}"
    ticket.parent.mkdir(exist_ok=True)
    ticket.touch()
    request = build_message(
        b"Q", b"CREATE VIEW uncommitted AS SELECT 1; SET LOCAL statement_timeout = '1s'\0"
    )
    outcome = exchange_messages(cluster, STARTUP + request)
    ticket.unlink()
    assert outcome == ("CEZ", ["57014"])


@pytest.mark.parametrize(("new_value", "sqlstates"), [("2::int8", []), ("1.5::float8", ["0A000"])])
def test_binary_copy_has_the_types_with_which_its_query_was_described(cluster, new_value, sqlstates):
    """ADBC's PostgreSQL driver sends these messages."""
    cluster.execute("CREATE OR REPLACE VIEW copied AS SELECT 1::int8 AS amount")
    with contextlib.closing(RawSession(cluster.port)) as session:
        assert not session.exchange_messages(build_parse(b"TABLE copied") + SYNC)
        assert not session.exchange_messages(build_message(b"D", b"S\0") + SYNC)
        cluster.execute(f"CREATE OR REPLACE VIEW copied AS SELECT {new_value} AS amount")
        request = build_parse(b"COPY (TABLE copied) TO STDOUT (FORMAT binary)") + BIND
        request += build_message(b"D", b"P\0") + build_execute() + SYNC
        assert session.exchange_messages(request) == sqlstates
        assert session.exchange_messages(request) == []
