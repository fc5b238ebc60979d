"""Message sequences that drivers do not send. A bad one costs its own connection at most."""

import socket
import struct

import pytest


def build_message(tag, body=b""):
    return tag + struct.pack("!I", len(body) + 4) + body


STARTUP = build_message(b"", struct.pack("!I", 3 << 16) + b"user\0analyst\0\0")
SYNC = build_message(b"S")
BIND = build_message(b"B", b"\0\0" + bytes(6))


def build_parse(sql):
    return build_message(b"P", b"\0" + sql + b"\0\0\0")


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
                sqlstates += [field[1:].decode() for field in body.split(b"\0") if field[:1] == b"C"]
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
        (STARTUP + build_message(b"Q", b"SELECT '\xff'\0"), "22021"),
    ],
)
def test_malformed_message_ends_only_its_connection(cluster, connection, request_bytes, sqlstate):
    assert exchange_messages(cluster, request_bytes) == ("E", [sqlstate])
    assert connection.execute("SELECT count(*) FROM shipments").fetchall() == [(2,)]


def test_row_limit_suspends_a_portal(cluster):
    request = build_parse(b"SELECT value FROM numbers LIMIT 5") + BIND + build_execute(2) * 3 + SYNC
    assert exchange_messages(cluster, STARTUP + request) == ("12DDsDDsDCZ", [])


def test_portal_ends_with_its_transaction(cluster):
    request = build_parse(b"SELECT value FROM numbers LIMIT 5") + BIND + (build_execute(2) + SYNC) * 2
    assert exchange_messages(cluster, STARTUP + request) == ("12DDsZEZ", ["34000"])


def test_described_columns_cannot_change_silently(cluster):
    def build_definition(value):
        return build_message(b"Q", b"CREATE OR REPLACE VIEW drifting AS SELECT " + value + b" AS value\0")

    prepare = build_message(b"P", b"s\0SELECT * FROM drifting\0\0\0") + build_message(b"D", b"Ss\0") + SYNC
    execute = build_message(b"B", b"\0s\0" + bytes(6)) + build_execute() + SYNC
    request = STARTUP + build_definition(b"1") + prepare + build_definition(b"'one'") + execute
    assert exchange_messages(cluster, request) == ("CZ1tTZCZ2EZ", ["0A000"])
