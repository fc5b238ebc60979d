"""Runs the plans of consecutive seeds on one cluster, beside a short query, and classifies each outcome."""

import re
import shutil
import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path
from random import Random

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig, format_options
from harness.process import find_free_port, get_binary_path
from harness.reference import assert_same_rows, connect_duckdb, use_postgres_dialect
from memory_fuzz.plans import PlanGenerator

# Seeds with the same quotient by this number share a cluster.
PLANS_PER_CLUSTER = 10
AUDIT_ARGUMENT = "--audit-memory=256KiB"
SHORT_QUERY = "SELECT count(*) FROM small WHERE id % 3 = 0"
SHORT_QUERY_INTERVAL_SECONDS = 0.1
MAX_SHORT_QUERY_SECONDS = 2
STATEMENT_TIMEOUT_MS = 120_000


class Outcome(Enum):
    CORRECT = "correct"
    UNCHECKED = "unchecked because DuckDB ran out of memory"
    REFUSED = "refused"
    FAILED = "failed"


@dataclass(frozen=True)
class PlanResult:
    seed: int
    outcome: Outcome
    step_names: list[str]
    message: str = ""


@dataclass
class ClusterReport:
    description: str
    results: list[PlanResult] = field(default_factory=list)
    short_query_seconds: list[float] = field(default_factory=list)
    max_short_query_ms: int = 0
    """As the coordinator measures it."""
    spilling_plan_count: int = 0
    worker_failures: list[str] = field(default_factory=list)
    """Aborts, and the audit's reports."""

    def list_failures(self) -> list[str]:
        failed = [result for result in self.results if result.outcome is Outcome.FAILED]
        failures = [f"seed {result.seed}: {result.message}" for result in failed]
        failures += [
            text for text in self.worker_failures if not any(text in failure for failure in failures)
        ]
        return [f"{self.description}: {failure}" for failure in failures]


def find_minimum_cap_bytes(thread_count: int) -> int:
    """Return the cap that a worker names when it refuses to start with a smaller one."""
    options = format_options(
        coordinator=f"127.0.0.1:{find_free_port()}", spill_dir="unused", memory_cap=1, threads=thread_count
    )
    result = subprocess.run([get_binary_path("plimsoll-worker"), *options], capture_output=True, text=True)
    [mebibytes] = re.findall(r"raise the cap to (\d+) MiB", result.stderr)
    return int(mebibytes) << 20


def draw_cluster_config(random: Random, tables: Path) -> ClusterConfig:
    thread_count = random.choice([1, 1, 2, 2, 3, 4, 8, 16])
    minimum_bytes = find_minimum_cap_bytes(thread_count)
    cap_bytes = random.choice([0, 0, 150, 200, 200, 268, 500, 1000, 2000]) * 10**6
    refusal_probability = random.choice([None, None, None, 0.05, 0.5])
    return ClusterConfig(
        data=tables,
        worker_count=random.choice([1, 1, 2, 3]),
        thread_count=thread_count,
        memory_cap_bytes=max(minimum_bytes, cap_bytes),
        worker_arguments=[AUDIT_ARGUMENT, *format_options(refusal_probability=refusal_probability)],
    )


def check_plan(
    cluster: Cluster, reference: duckdb.DuckDBPyConnection, seed: int, budget_bytes: int
) -> PlanResult:
    plan = PlanGenerator(seed, budget_bytes).generate_plan()
    try:
        with cluster.connect() as connection:
            connection.execute(f"SET statement_timeout = {STATEMENT_TIMEOUT_MS}")
            connection.execute(f"SET force_runtime_filters = {'always' if len(plan.sql) % 2 else 'off'}")
            rows = connection.execute(plan.sql).fetchall()
    except psycopg.Error as error:
        is_refusal = (error.sqlstate or "").startswith(("53", "54"))
        outcome = Outcome.REFUSED if is_refusal else Outcome.FAILED
        return PlanResult(seed, outcome, plan.step_names, f"{error.sqlstate} {error}")
    try:
        with reference.cursor() as cursor:
            expected_rows = use_postgres_dialect(cursor).execute(plan.reference_sql).fetchall()
    except duckdb.OutOfMemoryException:
        return PlanResult(seed, Outcome.UNCHECKED, plan.step_names)
    try:
        assert_same_rows(rows, expected_rows, ordered=plan.is_ordered)
    except AssertionError as error:
        return PlanResult(seed, Outcome.FAILED, plan.step_names, f"wrong result: {error!s:.1000}")
    return PlanResult(seed, Outcome.CORRECT, plan.step_names)


def repeat_short_query(cluster: Cluster, report: ClusterReport, stopped: threading.Event) -> None:
    with cluster.connect("neighbour") as connection:
        while not stopped.wait(SHORT_QUERY_INTERVAL_SECONDS):
            start_time = time.monotonic()
            try:
                assert_same_rows(connection.execute(SHORT_QUERY).fetchall(), [(1000,)])
            except (psycopg.Error, AssertionError) as error:
                report.worker_failures.append(f"the short query failed: {error}")
            report.short_query_seconds.append(time.monotonic() - start_time)


def check_cluster(seeds: Sequence[int], tables: Path, directory: Path, budget_bytes: int) -> ClusterReport:
    """Run `seeds`, which must share a cluster, with its state in a new subdirectory of `directory`."""
    random = Random(f"cluster {seeds[0] // PLANS_PER_CLUSTER}")
    config, client_count = draw_cluster_config(random, tables), random.choice([1, 1, 2, 4])
    report = ClusterReport(
        f"seeds {seeds[0]}-{seeds[-1]}, {client_count} at once on {config.worker_count} workers"
        f" x {config.thread_count} threads x {config.memory_cap_bytes // 10**6} MB"
    )
    state_directory, stopped = directory / f"cluster-{seeds[0]}", threading.Event()
    shutil.rmtree(state_directory, ignore_errors=True)
    with (
        Cluster(config, state_directory) as cluster,
        connect_duckdb(tables, 1) as reference,
        ThreadPoolExecutor(client_count + 1) as executor,
    ):
        reference.execute("SET memory_limit = '2GB'")
        reference.execute("SET temp_directory = ?", [str(state_directory / "duckdb")])
        neighbour = executor.submit(repeat_short_query, cluster, report, stopped)
        try:
            report.results += executor.map(
                lambda seed: check_plan(cluster, reference, seed, budget_bytes), seeds
            )
        finally:
            stopped.set()
        neighbour.result()
        report.spilling_plan_count = cluster.fetch_value(
            "SELECT count(*) FROM system.queries WHERE spilled_bytes > 0"
        )
        report.max_short_query_ms = cluster.fetch_value(
            "SELECT coalesce(max(elapsed_ms), 0) FROM system.queries WHERE user_name = 'neighbour'"
        )
        for worker in cluster.workers:
            report.worker_failures += re.findall(r"^unreserved memory: .*", worker.read_log(), re.MULTILINE)
            if not worker.is_running():
                report.worker_failures.append(f"a worker aborted: {worker.read_log()[-300:]}")
    if not report.list_failures():
        shutil.rmtree(state_directory)
    return report
