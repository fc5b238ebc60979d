"""Closed-loop clients that record what they send and receive."""

import random
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import psycopg

from harness.cluster import Coordinator, Row
from harness.digest import compute_digest
from harness.reference import connect_duckdb
from harness.workload import draw_query

CLIENT_COUNT = 31


def digest_rows(rows: Iterable[Row], sql: str) -> str:
    """The digest covers the row order if `sql` defines one."""
    return compute_digest((tuple(map(str, row)) for row in rows), is_ordered="ORDER BY" in sql)


def compute_expected_digests(data_directory: Path, rng: random.Random) -> dict[str, str]:
    """Return workload queries with DuckDB's digests. `route_day` keeps a sixteenth of its groups."""
    sample = "SELECT * FROM ({}) AS totals WHERE (route_id + scan_count) % 16 = 0"
    statements = [sample.format(draw_query("route_day", rng).sql) for _ in range(3)]
    # `depot_day` is in the scheduler's short class, which has its own queue, memory and CPU share.
    names = ("parcel_rollup", "undelivered", "top_customers", "depot_day")
    statements += [draw_query(name, rng).sql for name in names]
    reference = connect_duckdb(data_directory)
    return {sql: digest_rows(reference.execute(sql).fetchall(), sql) for sql in statements}


@dataclass
class Request:
    sql: str
    coordinator: str
    start_time: float
    query_id: str | None = None
    end_time: float | None = None
    digest: str | None = None
    sqlstate: str | None = None
    error: str | None = None
    attempt_times: list[float] = field(default_factory=list)
    """When `system.queries` first showed each attempt."""
    spilled_bytes: int = 0
    retry_reason: str | None = None


def send_request(
    coordinator: Coordinator, sql: str, record: list[Request], query_id: str | None = None
) -> Request:
    """Run `sql`, or read its saved result if `query_id` is given."""
    request = Request(sql, coordinator.log_path.stem, time.monotonic())
    record.append(request)

    def record_query_id(notice: psycopg.errors.Diagnostic) -> None:
        request.query_id = str(notice.message_primary).removeprefix("query id: ")

    try:
        with coordinator.connect() as connection:
            connection.add_notice_handler(record_query_id)
            statement = f"SELECT * FROM query_result('{query_id}')" if query_id else sql
            request.digest = digest_rows(connection.execute(statement).fetchall(), sql)
    except psycopg.Error as error:
        request.sqlstate, request.error = error.sqlstate, str(error)
    request.end_time = time.monotonic()
    return request


class Clients:
    """They submit queries while `is_submitting` is set."""

    def __init__(self, coordinators: list[Coordinator], statements: list[str], seed: int) -> None:
        self.requests: list[Request] = []
        self.is_submitting = threading.Event()
        for index in range(CLIENT_COUNT):
            arguments = (coordinators, statements, random.Random(f"{seed} {index}"))
            threading.Thread(target=self.run_client, args=arguments, daemon=True).start()

    def run_client(self, coordinators: list[Coordinator], statements: list[str], rng: random.Random) -> None:
        while self.is_submitting.wait():
            if send_request(rng.choice(coordinators), rng.choice(statements), self.requests).error:
                time.sleep(0.2)

    def list_unfinished(self) -> list[Request]:
        return [request for request in self.requests if request.end_time is None]
