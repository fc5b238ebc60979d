"""PostgreSQL and Flight SQL messages, for tests that control what a client sends and when it reads."""

import socket
import struct
from collections.abc import Iterator

from pyarrow import flight


def build_message(tag: bytes, body: bytes = b"") -> bytes:
    return tag + struct.pack("!I", len(body) + 4) + body


STARTUP = build_message(b"", struct.pack("!I", 3 << 16) + b"user\0analyst\0\0")
SYNC = build_message(b"S")


def build_parse(sql: bytes, name: bytes = b"") -> bytes:
    return build_message(b"P", name + b"\0" + sql + b"\0\0\0")


def list_sqlstates(error_body: bytes) -> list[str]:
    return [field[1:].decode() for field in error_body.split(b"\0") if field[:1] == b"C"]


class RawSession:
    """A logged-in PostgreSQL connection."""

    def __init__(self, port: int) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=60)
        self.stream = self.socket.makefile("rb")
        self.login_sqlstates = self.exchange_messages(STARTUP)

    def read_replies(self) -> Iterator[tuple[bytes, bytes]]:
        """Yield each tag and body until ReadyForQuery, or the end of the connection."""
        while header := self.stream.read(5):
            yield header[:1], self.stream.read(struct.unpack("!I", header[1:])[0] - 4)
            if header[:1] == b"Z":
                return

    def exchange_messages(self, request: bytes) -> list[str]:
        """Return the SQLSTATEs of the errors among the replies."""
        self.socket.sendall(request)
        return [code for tag, body in self.read_replies() if tag == b"E" for code in list_sqlstates(body)]

    def close(self) -> None:
        self.stream.close()
        self.socket.close()


def encode_protobuf_field(number: int, content: bytes) -> bytes:
    header, length = [number << 3 | 2], len(content)
    while length > 0x7F:
        header.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes([*header, length]) + content


def build_flight_descriptor(sql: str) -> flight.FlightDescriptor:
    type_url = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
    command = encode_protobuf_field(2, encode_protobuf_field(1, sql.encode()))
    return flight.FlightDescriptor.for_command(encode_protobuf_field(1, type_url) + command)


def fetch_first_sasl_reply(port: int, user_name: bytes, first_message: bytes, length: int) -> bytes:
    """Return the reply to a SASLInitialResponse that announces `length` bytes, or no bytes."""
    startup = build_message(b"", struct.pack("!I", 3 << 16) + b"user\0" + user_name + b"\0\0")
    response = build_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", length) + first_message)
    with socket.create_connection(("127.0.0.1", port), 60) as client, client.makefile("rb") as stream:
        for request in [startup, response]:
            client.sendall(request)
            header = stream.read(5)
            reply = header and stream.read(struct.unpack("!I", header[1:])[0] - 4)
    return reply
