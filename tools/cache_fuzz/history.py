"""One seeded history. Each step changes the tables or the workers, and then runs concurrent queries."""

import json
import random
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import psycopg

from cache_fuzz.queries import KEY_PAIRS, Query, draw_query
from cache_fuzz.tables import ROW_COUNTS, Tables
from cache_fuzz.workers import Workers
from harness.cluster import Cluster, ClusterConfig, Coordinator, Row
from harness.reference import assert_same_rows, use_postgres_dialect
from harness.session import fetch_with_id

# The smaller one holds a few keys' pieces, so that they evict each other.
CACHE_SIZES = ["1GB", "4MB"]
REFUSAL_PROBABILITIES = [0, 0, 0.2]
# All but the largest, which is the default, divide these small tables into many ranges.
MIN_RANGE_ROW_COUNTS = [500, 2000, 1 << 15, 1000, 4000]
DISTRIBUTIONS = ["off", "off", "hash", "broadcast"]
REPETITION_PROBABILITY = 0.3
TIMEOUT_SETTING = "-cstatement_timeout=120s"


@dataclass
class Report:
    answer_count: int = 0
    cached_count: int = 0
    """The answers for which pieces were read."""
    moved_count: int = 0
    """Those of which some range was not read by its first replica."""
    retried_count: int = 0
    """Those that read pieces in a further attempt."""
    differences: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class Outcome:
    has_read_cache: bool
    has_moved_ranges: bool
    is_shared: bool
    attempt_count: int
    seconds: float


class History:
    def __init__(self, cluster: Cluster, tables: Tables, rng: random.Random, can_mount: bool) -> None:
        self.cluster, self.tables, self.rng = cluster, tables, rng
        self.workers = workers = Workers(cluster, rng)
        self.key_pairs = rng.sample(KEY_PAIRS, 3)
        self.table_events: dict[str, Callable[[str], None]] = {
            "append a file": lambda name: tables.add_file(name, rng.choice(ROW_COUNTS)),
            "append a hot key": lambda name: tables.add_file(name, 6000, hot_fraction=0.6),
            "replace a file": tables.replace_file,
            "remove a file": tables.remove_file,
            "change the stored table": lambda _: tables.change_stored_table(cluster),
        }
        self.worker_events: dict[str, Callable[[], None]] = {
            "restart a worker": workers.restart_worker,
            "restart on an empty disk": workers.restart_on_empty_disk,
            "restart on an old disk": workers.restart_on_old_disk,
            "restart on a copied disk": workers.restart_on_copied_disk,
            "restart on a full disk": workers.restart_on_full_disk if can_mount else workers.restart_worker,
            "damage pieces": workers.damage_pieces,
            "remove a worker": workers.remove_worker,
            "remove a worker that has second replicas": workers.remove_copied_worker,
            "damage pieces that have second replicas": workers.damage_copied_pieces,
            "interrupt a transfer": workers.interrupt_transfer,
            "add a worker": workers.add_worker,
        }
        self.running_events: dict[str, Callable[[], None]] = {
            "stall workers": workers.stall_workers,
            "restart a worker": workers.restart_worker,
            "remove a worker": workers.remove_worker,
            "restart on an old disk": workers.restart_on_old_disk,
            "restart two workers": workers.restart_two_workers,
            "damage pieces": workers.damage_pieces,
            "pause a worker": workers.pause_worker,
        }
        self.expected_rows: dict[Query, list[Row]] = {}
        self.may_share = True

    def fetch_expected_rows(self, query: Query) -> list[Row]:
        with use_postgres_dialect(self.tables.reference.cursor()) as reference:
            return reference.execute(f"SET TimeZone = '{query.time_zone}'; {query.reference_sql}").fetchall()

    def check_query(self, query: Query, coordinator: Coordinator, options: str) -> Outcome:
        """Raise an exception unless the answer is right."""
        start_time = time.monotonic()
        with coordinator.connect(
            options=f"-cpartition_cache=force -cTimeZone={query.time_zone} {options}"
        ) as session:
            query_id, rows = fetch_with_id(session, query.sql)
        seconds = time.monotonic() - start_time
        assert_same_rows(rows, self.expected_rows[query])
        [(read_bytes, is_shared, attempt_count)] = coordinator.fetch_rows(
            "SELECT partition_cache_read_bytes, shared_with_count > 0, attempt_count FROM system.queries "
            f"WHERE query_id = '{query_id}'"
        )
        with urllib.request.urlopen(
            f"http://127.0.0.1:{coordinator.http_port}/api/queries/{query_id}"
        ) as reply:
            plan = json.load(reply).get("plan") or ""
        return Outcome(bool(read_bytes), "moved ranges" in plan, is_shared, attempt_count, seconds)

    def cancel_query(self, query: Query, coordinator: Coordinator, timeout_ms: int) -> None:
        with suppress(psycopg.errors.QueryCanceled):
            self.check_query(query, coordinator, f"-cstatement_timeout={timeout_ms}")

    def run_queries(
        self,
        queries: list[Query],
        event: Callable[[], None] | None,
        max_delay_seconds: float,
        label: str,
        report: Report,
    ) -> float:
        """Start `event` up to `max_delay_seconds` after `queries`. Return the slowest one's seconds."""
        # `self.may_share` depends on timing, so the choices below must not consume `self.rng`.
        rng, coordinators = random.Random(self.rng.getrandbits(64)), self.cluster.coordinators
        options = f"{TIMEOUT_SETTING} -cforce_distribution={rng.choice(DISTRIBUTIONS)}"
        # Queries that cannot share a pass each wait for a forced group until it times out.
        if is_forced := len(queries) > 1 and rng.random() < 0.4 and self.may_share:
            coordinators, options = [rng.choice(coordinators)], f"{options} -cforce_group_size={len(queries)}"
        with ThreadPoolExecutor(len(queries) + 1) as executor:
            cancellations = [
                executor.submit(self.cancel_query, queries[0], rng.choice(coordinators), rng.randint(5, 150))
                for _ in range(rng.random() < 0.25)
            ]
            futures = [
                executor.submit(self.check_query, query, rng.choice(coordinators), options)
                for query in queries
            ]
            if event:
                time.sleep(rng.uniform(0, max_delay_seconds))
                event()
        errors = [future.exception() for future in futures] + [future.exception() for future in cancellations]
        report.differences += [
            f"{label}, in {query.time_zone} with {options}:\n{query.sql}\n{error!r}"
            for query, error in zip([*queries, queries[0]], errors, strict=False)
            if error
        ]
        outcomes = [future.result() for future in futures if not future.exception()]
        self.may_share &= not is_forced or all(outcome.is_shared for outcome in outcomes)
        report.answer_count += len(futures)
        report.cached_count += sum(outcome.has_read_cache for outcome in outcomes)
        report.moved_count += sum(outcome.has_moved_ranges for outcome in outcomes)
        report.retried_count += sum(item.has_read_cache and item.attempt_count > 1 for item in outcomes)
        for process in (*self.workers.running, *self.cluster.coordinators):
            process.require_running()
        self.cluster.check_memory_cap()
        return max((outcome.seconds for outcome in outcomes), default=0)

    def run_step(self, label: str, report: Report) -> None:
        rng = self.rng
        events = rng.sample(list(self.table_events), rng.choice([0, 1, 1, 2]))
        for event in events:
            self.table_events[event](rng.choice(["fact", "parent"]))
        key_pairs = rng.choices(self.key_pairs, [4, 2, 1])[0]
        queries = [draw_query(rng, key_pairs) for _ in range(rng.choice([1, 2, 4]))]
        self.may_share = True
        self.expected_rows = {query: self.fetch_expected_rows(query) for query in queries}
        worker_event = rng.choice([*self.worker_events, "damage pieces"]) if rng.random() < 0.4 else None
        concurrent_event = None
        if worker_event and rng.random() < 0.3:
            events.append(f"{worker_event} during the queries")
            concurrent_event = self.worker_events[worker_event]
        elif worker_event:
            events.append(f"{worker_event} before the queries")
            self.worker_events[worker_event]()
        self.run_queries(queries, concurrent_event, 0.1, f"{label}, after {events}", report)
        if rng.random() < REPETITION_PROBABILITY and not report.differences:
            # The cache is now warm, so a fault at any time of a repetition hits its tasks or their merge.
            self.workers.wait_for_second_replicas()
            seconds = self.run_queries(queries, None, 0, f"{label}, repeated", report)
            [event] = rng.choices(list(self.running_events), [4, 3, 1, 1, 1, 2, 1])
            label = f"{label}, repeated with {event}"
            self.run_queries(queries, self.running_events[event], seconds, label, report)


def check_history(directory: Path, seed: int, step_count: int, can_mount: bool) -> Report:
    """Stop at the first step with a difference. Without `can_mount`, no disk is full."""
    rng, report = random.Random(seed), Report()
    tables = Tables(directory / "data", rng)
    arguments = [
        f"--partition-cache-size={CACHE_SIZES[seed % len(CACHE_SIZES)]}",
        f"--min-range-row-count={MIN_RANGE_ROW_COUNTS[seed % len(MIN_RANGE_ROW_COUNTS)]}",
        f"--refusal-probability={REFUSAL_PROBABILITIES[seed % len(REFUSAL_PROBABILITIES)]}",
        *["--no-coded-batches"] * (seed % 5 == 4),
    ]
    config = ClusterConfig(tables.directory, worker_count=3, worker_arguments=arguments)
    with Cluster(config, directory, coordinator_count=2) as cluster:
        tables.create_catalog_tables(cluster)
        history = History(cluster, tables, rng, can_mount)
        for step in range(step_count):
            history.run_step(f"seed {seed}, step {step}", report)
            if report.differences:
                break
    return report
