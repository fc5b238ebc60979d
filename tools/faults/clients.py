"""Closed-loop clients that record what they send and receive."""

import json
import math
import random
import threading
import time
import traceback
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import Any

import psycopg

from faults.record import Request
from faults.statements import digest_rows
from harness.cluster import Coordinator, Row

Connection = psycopg.Connection[Row]
ERROR_PAUSE_SECONDS = 0.2


class Session:
    """A connection, which the first request opens."""

    def __init__(self, coordinator: Coordinator, add_request: Callable[[Request], None]) -> None:
        self.coordinator, self.add_request = coordinator, add_request
        self.connection: Connection | None = None
        self.connection_time = 0.0

    def begin_request(self, sql: str) -> Request:
        request = Request(sql, self.coordinator.log_path.stem, time.monotonic())
        self.add_request(request)
        return request

    @contextmanager
    def record_outcome(self, request: Request) -> Iterator[None]:
        """Record the end of `request`, and its error, which does not propagate."""
        try:
            yield
        except psycopg.Error as error:
            request.sqlstate, request.error = error.sqlstate, str(error)
        request.end_time = time.monotonic()
        if request.error:
            time.sleep(ERROR_PAUSE_SECONDS)

    def execute_sql(self, request: Request, sql: str, copy_input: str | None = None) -> list[Row]:
        def record_query_id(notice: psycopg.errors.Diagnostic) -> None:
            if (message := str(notice.message_primary)).startswith("query id: "):
                request.query_id, request.query_id_time = message.split()[-1], time.monotonic()

        if not self.connection:
            self.connection_time = request.start_time
            self.connection = self.coordinator.connect()
        request.connection_time, request.reply_time = self.connection_time, math.inf
        self.connection.add_notice_handler(record_query_id)
        try:
            cursor = self.connection.cursor()
            if copy_input is None:
                cursor.execute(sql)
            else:
                with cursor.copy(sql) as copy:
                    copy.write(copy_input)
        finally:
            request.reply_time = time.monotonic()
            self.connection.remove_notice_handler(record_query_id)
        return cursor.fetchall() if cursor.description else []

    def run_query(self, request: Request, settings: str = "") -> None:
        with self.record_outcome(request):
            if settings:
                self.execute_sql(request, settings)
            request.digest = digest_rows(self.execute_sql(request, request.sql), request.sql)

    def run_statement(
        self, sql: str, expected_error: str | None = None, timeout_ms: int = 0, copy_input: str | None = None
    ) -> Request:
        request = self.begin_request(sql)
        request.expected_error, request.is_cancelled = expected_error, timeout_ms > 0
        with self.record_outcome(request):
            if timeout_ms:
                self.execute_sql(request, f"SET statement_timeout = {timeout_ms}")
            request.rows = self.execute_sql(request, sql, copy_input)
        return request

    def fetch_spans(self, request: Request) -> list[dict[str, Any]]:
        """Return the spans of a query's timeline, or none if the coordinator does not answer."""
        url = f"http://127.0.0.1:{self.coordinator.http_port}/api/queries/{request.query_id}"
        with suppress(OSError), urllib.request.urlopen(url, timeout=3) as response:
            return list(json.load(response)["timeline"]["spans"])
        return []

    def close(self) -> None:
        if self.connection:
            self.connection.close()


class Clients:
    """They begin requests from `is_submitting.set()` until `stop_submitting()`."""

    def __init__(self, coordinators: list[Coordinator], seed: int) -> None:
        self.coordinators, self.seed = coordinators, seed
        self.requests: list[Request] = []
        self.exceptions: list[str] = []
        self.is_submitting, self.has_ended = threading.Event(), threading.Event()
        self.submission_lock = threading.Lock()
        self.threads: list[threading.Thread] = []

    def start_client(
        self, run_step: Callable[[Session, random.Random], None], pause_seconds: float = 0
    ) -> None:
        """Call `run_step` repeatedly, each time with a new session on a random coordinator."""
        rng = random.Random(f"{self.seed} {len(self.threads)}")

        def run_steps() -> None:
            while self.is_submitting.wait() and not self.has_ended.wait(pause_seconds):
                try:
                    with self.open_session(rng.choice(self.coordinators)) as session:
                        run_step(session, rng)
                except Exception:
                    self.exceptions.append(traceback.format_exc())
                    return

        self.threads.append(threading.Thread(target=run_steps, daemon=True))
        self.threads[-1].start()

    def open_session(self, coordinator: Coordinator) -> closing[Session]:
        return closing(Session(coordinator, self.add_request))

    def add_request(self, request: Request) -> None:
        while True:
            self.is_submitting.wait()
            with self.submission_lock:
                if self.is_submitting.is_set():
                    request.start_time = time.monotonic()
                    self.requests.append(request)
                    return

    def stop_submitting(self) -> None:
        """`requests` does not grow after the return."""
        with self.submission_lock:
            self.is_submitting.clear()

    def join_clients(self, timeout_seconds: float) -> None:
        """Let each client finish its step. Sessions can submit afterwards."""
        self.has_ended.set()
        self.is_submitting.set()
        deadline = time.monotonic() + timeout_seconds
        for thread in self.threads:
            thread.join(deadline - time.monotonic())
        if any(thread.is_alive() for thread in self.threads):
            self.exceptions.append(f"a client did not end within {timeout_seconds} s")

    def cancel_query(self, request: Request) -> None:
        """Do nothing if the query has no id yet, or has ended."""
        [coordinator] = [each for each in self.coordinators if each.log_path.stem == request.coordinator]
        if request.query_id:
            request.is_cancelled = True
            with suppress(psycopg.errors.UndefinedObject):
                coordinator.execute(f"CANCEL QUERY '{request.query_id}'")

    def list_unfinished(self) -> list[Request]:
        return [request for request in self.requests if request.end_time is None]
