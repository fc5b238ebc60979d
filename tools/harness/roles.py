"""Sessions of several roles on a cluster that needs passwords."""

from collections.abc import Callable
from typing import Self

import psycopg

from harness.cluster import Row

PASSWORD = "a-long-password"


class RoleSessions(dict[str, psycopg.Connection[Row]]):
    """Connects as each role when it is first used."""

    def __init__(self, connect: Callable[..., psycopg.Connection[Row]]) -> None:
        self.connect = connect

    def __missing__(self, name: str) -> psycopg.Connection[Row]:
        return self.setdefault(name, self.connect(user=name, password=PASSWORD))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        for connection in self.values():
            connection.close()

    def create_users(self, **clauses: str) -> None:
        for name, clause in clauses.items():
            self["admin"].execute(f"CREATE USER {name} PASSWORD '{PASSWORD}' {clause}")

    def fetch_rows(self, name: str, sql: str) -> list[Row]:
        return self[name].execute(sql).fetchall()

    def check_denied(self, name: str, *statements: str) -> None:
        for sql in statements:
            try:
                self[name].execute(sql)
            except psycopg.errors.InsufficientPrivilege:
                continue
            raise AssertionError(f"{name} could run {sql}")
