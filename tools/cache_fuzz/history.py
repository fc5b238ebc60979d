"""One seeded history. Each step changes the tables or the workers, and then runs concurrent queries."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import psycopg

from cache_fuzz.queries import KEY_PAIRS, Query, draw_query
from cache_fuzz.tables import ROW_COUNTS, Tables
from cache_fuzz.workers import Workers
from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.reference import assert_same_rows, use_postgres_dialect
from harness.session import fetch_with_id

# The smaller one holds a few keys' pieces, so that they evict each other.
CACHE_SIZES = ["1GB", "4MB"]
REFUSAL_PROBABILITIES = [0, 0, 0.2]
TIMEOUT_SETTING = "-cstatement_timeout=120s"


@dataclass
class Report:
    answer_count: int = 0
    cached_count: int = 0
    """The answers for which pieces were read."""
    differences: list[str] = field(default_factory=list)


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

    def check_query(self, query: Query, coordinator: Coordinator, options: str) -> bool:
        """Raise an exception unless the answer is right. Return whether the query read pieces."""
        with coordinator.connect(
            options=f"-cpartition_cache=force -cTimeZone={query.time_zone} {options}"
        ) as session:
            query_id, rows = fetch_with_id(session, query.sql)
        with use_postgres_dialect(self.tables.reference.cursor()) as reference:
            assert_same_rows(
                rows, reference.execute(f"SET TimeZone = '{query.time_zone}'; {query.sql}").fetchall()
            )
        sql = f"SELECT partition_cache_read_bytes FROM system.queries WHERE query_id = '{query_id}'"
        return bool(coordinator.fetch_value(sql))

    def cancel_query(self, query: Query, coordinator: Coordinator, timeout_ms: int) -> bool:
        with suppress(psycopg.errors.QueryCanceled):
            return self.check_query(query, coordinator, f"-cstatement_timeout={timeout_ms}")
        return False

    def run_step(self, label: str, report: Report) -> None:
        rng, coordinators = self.rng, self.cluster.coordinators
        events = rng.sample(list(self.table_events), rng.choice([0, 1, 1, 2]))
        for event in events:
            self.table_events[event](rng.choice(["fact", "parent"]))
        key_pairs = rng.choices(self.key_pairs, [4, 2, 1])[0]
        queries = [draw_query(rng, key_pairs) for _ in range(rng.choice([1, 2, 4]))]
        options = TIMEOUT_SETTING
        if len(queries) > 1 and rng.random() < 0.4:
            coordinators, options = [rng.choice(coordinators)], f"{options} -cforce_group_size={len(queries)}"
        worker_event = rng.choice([*self.worker_events, "damage pieces"]) if rng.random() < 0.4 else None
        is_concurrent = rng.random() < 0.3
        if worker_event:
            events.append(f"{worker_event} {'during' if is_concurrent else 'before'} the queries")
        if worker_event and not is_concurrent:
            self.worker_events[worker_event]()
        with ThreadPoolExecutor(len(queries) + 1) as executor:
            cancellations = [
                executor.submit(self.cancel_query, queries[0], rng.choice(coordinators), rng.randint(5, 150))
                for _ in range(rng.random() < 0.25)
            ]
            futures = [
                executor.submit(self.check_query, query, rng.choice(coordinators), options)
                for query in queries
            ]
            if worker_event and is_concurrent:
                time.sleep(rng.uniform(0, 0.1))
                self.worker_events[worker_event]()
        outcomes = [*zip(queries, futures, strict=True), *zip(queries, cancellations, strict=False)]
        report.differences += [
            f"{label}, after {events}, in {query.time_zone}:\n{query.sql}\n{error!r}"
            for query, future in outcomes
            if (error := future.exception())
        ]
        report.answer_count += len(futures)
        report.cached_count += sum(not future.exception() and future.result() for future in futures)
        for process in (*self.workers.running, *self.cluster.coordinators):
            process.require_running()
        self.cluster.check_memory_cap()


def check_history(directory: Path, seed: int, step_count: int, can_mount: bool) -> Report:
    """Stop at the first step with a difference. Without `can_mount`, no disk is full."""
    rng, report = random.Random(seed), Report()
    tables = Tables(directory / "data", rng)
    arguments = [
        f"--partition-cache-size={CACHE_SIZES[seed % len(CACHE_SIZES)]}",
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
