"""Closed-loop clients that record what they send and receive."""

import random
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import psycopg

from harness.cluster import Coordinator, Row
from harness.digest import compute_digest
from harness.reference import connect_duckdb
from harness.variants import draw_variant
from harness.workload import draw_query

WORKLOAD_CLIENT_COUNT = 31
# The `force_group_size` of each client that also submits variants. With None, the planner chooses the groups.
VARIANT_CLIENT_GROUP_SIZES = [None] * 4 + [3] * 8
VARIANT_COUNT = 24
FAILING_SQL = "SELECT sum(weight_grams / (depot_id - 1)) FROM scan_events JOIN parcels USING (parcel_id)"
DIVISION_BY_ZERO = "22012"


def digest_rows(rows: Iterable[Row], sql: str) -> str:
    """The digest covers the row order if `sql` defines one."""
    return compute_digest((tuple(map(str, row)) for row in rows), is_ordered="ORDER BY" in sql)


def draw_workload_statements(rng: random.Random) -> list[str]:
    """`route_day` keeps a sixteenth of its groups."""
    sample = "SELECT * FROM ({}) AS totals WHERE (route_id + scan_count) % 16 = 0"
    statements = [sample.format(draw_query("route_day", rng).sql) for _ in range(3)]
    # `depot_day` is in the scheduler's short class, which has its own queue, memory and CPU share.
    names = ("parcel_rollup", "undelivered", "top_customers", "depot_day")
    statements += [draw_query(name, rng).sql for name in names]
    return statements


def draw_variant_statements(rng: random.Random) -> list[str]:
    """A variant that groups by route or depot keeps a sixteenth of its groups."""
    sample = "SELECT * FROM ({}) AS totals WHERE (coalesce(column_0, 0) + column_2) % 16 = 0"
    variants = [draw_variant(rng) for _ in range(VARIANT_COUNT)]
    return [
        sample.format(variant.format_sql()) if variant.keys[0].endswith("_id") else variant.format_sql()
        for variant in variants
    ]


def compute_expected_digests(data_directory: Path, statements: list[str]) -> dict[str, str]:
    reference = connect_duckdb(data_directory)
    return {sql: digest_rows(reference.execute(sql).fetchall(), sql) for sql in statements}


@dataclass(eq=False)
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
    shared_attempts: list[int] = field(default_factory=list)
    """The attempts, numbered from 1, that `system.queries` showed in a shared pass."""
    is_separated: bool = False
    """Whether it had to run again alone, after an error that was not attributed to a worker."""
    is_group_forced: bool = False
    is_cancelled: bool = False

    def get_end_time(self) -> float:
        return self.end_time or time.monotonic()

    def get_seconds(self) -> float:
        return self.get_end_time() - self.start_time

    def record_attempts(self, attempt_count: int, retry_reason: str | None) -> None:
        self.attempt_times += [time.monotonic()] * (attempt_count - len(self.attempt_times))
        self.retry_reason = retry_reason or self.retry_reason

    def is_last_attempt_shared(self) -> bool:
        return len(self.attempt_times) in self.shared_attempts

    def has_interrupted_pass(self) -> bool:
        return not self.is_separated and any(each < len(self.attempt_times) for each in self.shared_attempts)


def send_request(
    coordinator: Coordinator, request: Request, settings: str = "", saved_query_id: str | None = None
) -> Request:
    """Run the statement of `request`, or read the result of `saved_query_id`, and record the outcome."""

    def record_query_id(notice: psycopg.errors.Diagnostic) -> None:
        request.query_id = str(notice.message_primary).removeprefix("query id: ")

    try:
        with coordinator.connect() as connection:
            if settings:
                connection.execute(settings)
            connection.add_notice_handler(record_query_id)
            statement = f"SELECT * FROM query_result('{saved_query_id}')" if saved_query_id else request.sql
            request.digest = digest_rows(connection.execute(statement).fetchall(), request.sql)
    except psycopg.Error as error:
        request.sqlstate, request.error = error.sqlstate, str(error)
    request.end_time = time.monotonic()
    return request


def create_request(coordinator: Coordinator, sql: str) -> Request:
    return Request(sql, coordinator.log_path.stem, time.monotonic())


class Clients:
    """They submit queries from `is_submitting.set()` until `stop_submitting()`."""

    def __init__(
        self, coordinators: list[Coordinator], workload: list[str], variants: list[str], seed: int
    ) -> None:
        self.coordinators = coordinators
        self.requests: list[Request] = []
        self.is_submitting = threading.Event()
        self.submission_lock = threading.Lock()
        for index, group_size in enumerate([*[None] * WORKLOAD_CLIENT_COUNT, *VARIANT_CLIENT_GROUP_SIZES]):
            statements = workload if index < WORKLOAD_CLIENT_COUNT else [*workload, *variants, FAILING_SQL]
            arguments = (statements, group_size, random.Random(f"{seed} {index}"))
            threading.Thread(target=self.run_client, args=arguments, daemon=True).start()

    def run_client(self, statements: list[str], group_size: int | None, rng: random.Random) -> None:
        # The pass then uses all workers at any scale, so a fault of any one interrupts it.
        settings = f"SET force_group_size = {group_size}; SET force_distribution = hash" if group_size else ""
        while self.is_submitting.wait():
            coordinator = rng.choice(self.coordinators)
            request = create_request(coordinator, rng.choice(statements))
            request.is_group_forced = bool(group_size)
            with self.submission_lock:
                if not self.is_submitting.is_set():
                    continue
                self.requests.append(request)
            if send_request(coordinator, request, settings).error:
                time.sleep(0.2)

    def stop_submitting(self) -> None:
        """`requests` does not grow after the return."""
        with self.submission_lock:
            self.is_submitting.clear()

    def cancel_query(self, request: Request) -> None:
        """Do nothing if the query has no id yet, or has ended."""
        [coordinator] = [each for each in self.coordinators if each.log_path.stem == request.coordinator]
        if request.query_id:
            request.is_cancelled = True
            with suppress(psycopg.errors.UndefinedObject):
                coordinator.execute(f"CANCEL QUERY '{request.query_id}'")

    def list_unfinished(self) -> list[Request]:
        return [request for request in self.requests if request.end_time is None]
