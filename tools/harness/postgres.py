"""A scratch PostgreSQL 15 server on loopback, from Debian's package.

`python -m harness.postgres COMMAND...` runs a command with that server's connection string in `POSTGRES_URL`.
"""

import os
import secrets
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import psycopg
from psycopg.pq import DiagnosticField

from harness.cluster import Row
from harness.process import find_free_port

PG_CTL_PATH = "/usr/lib/postgresql/15/bin/pg_ctl"
SETTINGS = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "fsync=off",
    "jit=off",
    "statement_timeout=10s",
]


@contextmanager
def run_postgres() -> Iterator[str]:
    """Start a server with the C.UTF-8 locale, and yield its connection string."""
    # The server refuses to run as root.
    user = "postgres" if os.geteuid() == 0 else None
    port, password = find_free_port(), secrets.token_hex(16)
    with tempfile.TemporaryDirectory() as directory:

        def run_pg_ctl(*arguments: str) -> None:
            command = [PG_CTL_PATH, "--silent", "--pgdata=data", *arguments]
            subprocess.run(command, cwd=directory, user=user, check=True)

        Path(directory, "password").write_text(password)
        if user:
            shutil.chown(directory, user)
        run_pg_ctl(
            "init",
            "--options=--no-sync --locale=C.UTF-8 --username=postgres --auth=password --pwfile=password",
        )
        run_pg_ctl(
            "start", "--log=log", *(f"--options=-c {setting}" for setting in [f"port={port}", *SETTINGS])
        )
        try:
            yield f"host=127.0.0.1 port={port} user=postgres password={password}"
        finally:
            run_pg_ctl("stop", "--mode=immediate")


def fetch_text_or_sqlstate(
    connection: psycopg.Connection[Row], sql: str, parameters: Sequence[tuple[str | None, str | None]] = ()
) -> list[list[bytes | None]] | str:
    """Return the rows as the server sends them. A parameter is a type name, or None, and its text."""
    type_ids = [psycopg.postgres.types[name].oid if name else 0 for name, _ in parameters]
    values = [None if text is None else text.encode() for _, text in parameters]
    result = connection.pgconn.exec_params(sql.encode(), values, type_ids)
    if sqlstate := result.error_field(DiagnosticField.SQLSTATE):
        return sqlstate.decode()
    columns = range(result.nfields)
    return [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]


if __name__ == "__main__":
    with run_postgres() as conninfo:
        sys.exit(subprocess.call(sys.argv[1:], env=os.environ | {"POSTGRES_URL": conninfo}))


def run_statement(
    connection: psycopg.Connection[Row], sql: str, copy_pieces: Sequence[bytes] | None = None
) -> object:
    """Return the SQLSTATE, or else the command tag and the rows as text. A COPY reads `copy_pieces`."""
    cursor = connection.cursor()
    try:
        if copy_pieces is not None:
            with cursor.copy(sql) as copy:
                for piece in copy_pieces:
                    copy.write(piece)
            return f"COPY {cursor.rowcount}", []
        result = cursor.execute(sql, prepare=False).pgresult
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    assert result is not None
    rows = [
        [result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)
    ]
    return cursor.statusmessage, rows


def run_unordered(
    connection: psycopg.Connection[Row], sql: str, copy_pieces: Sequence[bytes] | None = None
) -> object:
    """Like `run_statement`, with sorted rows."""
    outcome = run_statement(connection, sql, copy_pieces)
    return (outcome[0], sorted(outcome[1], key=repr)) if isinstance(outcome, tuple) else outcome
