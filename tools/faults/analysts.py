"""The clients that run queries, cancel them and read their saved results, and the check of their answers."""

import random
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import psycopg

from faults import statements
from faults.clients import Clients, Session
from faults.record import Request
from faults.statements import FAILING_SQL, OPERATOR_STATEMENTS, digest_rows

WORKLOAD_CLIENT_COUNT = 31
# The `force_group_size` of each client that also submits variants. With None, the planner chooses the groups.
VARIANT_CLIENT_GROUP_SIZES = [None] * 4 + [3] * 8
# Further clients submit all queries with the cache forced, since the tables may be too small to be cached.
FORCED_CACHE_CLIENT_COUNT = 6
MAX_CANCELLATION_DELAY_SECONDS = 3
RECENT_QUERY_COUNT = 60
# A query that was not delivered may have no result.
MISSING_RESULT_ERROR = "^42704"


class Analysts:
    def __init__(self, clients: Clients, data_directory: Path, rng: random.Random) -> None:
        self.clients = clients
        self.workload = statements.draw_workload_statements(rng)
        variants = statements.draw_variant_statements(random.Random(clients.seed))
        self.expected_digests = statements.compute_expected_digests(
            data_directory, self.workload + variants + OPERATOR_STATEMENTS
        )
        self.queries: list[Request] = []
        self.rereads: list[tuple[Request, Request]] = []
        """Each query, and a request that read its saved result."""
        for _ in range(WORKLOAD_CLIENT_COUNT):
            clients.start_client(partial(self.run_random_query, self.workload, None))
        for group_size in VARIANT_CLIENT_GROUP_SIZES:
            choices = [*self.workload, *variants, FAILING_SQL]
            clients.start_client(partial(self.run_random_query, choices, group_size))
        for _ in range(FORCED_CACHE_CLIENT_COUNT):
            clients.start_client(
                partial(self.run_cached_query, self.workload + variants + OPERATOR_STATEMENTS)
            )
        for _ in range(2):
            clients.start_client(partial(self.run_random_query, OPERATOR_STATEMENTS, None))
            clients.start_client(self.run_cancelled_query, 0.2)
            clients.start_client(self.read_recent_result, 0.4)

    def run_query(self, session: Session, request: Request, settings: str = "") -> None:
        session.run_query(request, settings)
        self.queries.append(request)

    def run_random_query(
        self, choices: list[str], group_size: int | None, session: Session, rng: random.Random
    ) -> None:
        # The pass then uses all workers at any scale, so a fault of any one interrupts it.
        settings = f"SET force_group_size = {group_size}; SET force_distribution = hash" if group_size else ""
        request = session.begin_request(rng.choice(choices))
        request.is_group_forced = bool(group_size)
        self.run_query(session, request, settings)

    def run_cached_query(self, choices: list[str], session: Session, rng: random.Random) -> None:
        self.run_query(session, session.begin_request(rng.choice(choices)), "SET partition_cache = force")

    def run_cancelled_query(self, session: Session, rng: random.Random) -> None:
        method = rng.choice(["cancel request", "disconnection", "timeout", "statement"])
        delay_seconds, coordinator = (
            rng.uniform(0.05, MAX_CANCELLATION_DELAY_SECONDS),
            rng.choice(self.clients.coordinators),
        )
        request = session.begin_request(rng.choice(self.workload))
        request.is_cancelled = True

        def cancel_query() -> None:
            if not (session.connection and request.query_id):
                return
            with suppress(psycopg.Error, OSError):
                match method:
                    case "cancel request":
                        session.connection.cancel_safe()
                    case "statement":
                        coordinator.execute(f"CANCEL QUERY '{request.query_id}'")
                    case "disconnection":
                        request.expected_error = "^None"
                        with socket.socket(fileno=socket.dup(session.connection.fileno())) as duplicate:
                            duplicate.shutdown(socket.SHUT_RDWR)
                request.cancellation_time = time.monotonic()

        if method == "timeout":
            self.run_query(session, request, f"SET statement_timeout = {int(delay_seconds * 1000)}")
            request.cancellation_time = request.query_id_time + delay_seconds
        else:
            timer = threading.Timer(delay_seconds, cancel_query)
            timer.start()
            self.run_query(session, request)
            timer.cancel()
            timer.join()
        for span in session.fetch_spans(request) if request.digest else []:
            if span["kind"] == "delivery":
                request.delivery_time = request.query_id_time + span["end_us"] / 1e6

    def read_recent_result(self, session: Session, rng: random.Random) -> None:
        if accepted := [query for query in self.queries[-RECENT_QUERY_COUNT:] if query.query_id]:
            self.read_saved_result(rng.choice(accepted), session, rng)

    def read_saved_result(self, query: Request, session: Session, rng: random.Random) -> None:
        # A filter makes the workers scan the result, in any order.
        is_filtered = "ORDER BY" not in query.sql and rng.random() < 0.25
        sql = f"SELECT * FROM query_result('{query.query_id}')" + " WHERE 1 = 1" * is_filtered
        request = session.begin_request(sql)
        request.expected_error = None if query.digest else MISSING_RESULT_ERROR
        request.source_query_id = query.query_id
        with session.record_outcome(request):
            if rng.random() < 0.25:
                rows = session.execute_sql(request, f"DECLARE reader CURSOR WITH HOLD FOR {sql}")
                while batch := session.execute_sql(request, "FETCH 5000 FROM reader"):
                    rows += batch
            else:
                rows = session.execute_sql(request, sql)
            request.digest = digest_rows(rows, query.sql)
        self.rereads.append((query, request))

    def list_violations(self) -> Iterator[str]:
        for query in self.queries:
            if query.digest not in (None, self.expected_digests.get(query.sql)):
                yield f"wrong answer: {query}"
        for query, reread in self.rereads:
            if reread.digest not in (None, self.expected_digests.get(query.sql)):
                yield f"the saved result of {query.query_id} is wrong: {reread}"
