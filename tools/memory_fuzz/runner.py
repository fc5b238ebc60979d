"""Runs the plans of consecutive seeds on one cluster, beside a short query, and classifies each outcome."""

import re
import shutil
import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from enum import Enum
from pathlib import Path
from random import Random

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig, Row, format_options
from harness.logs import list_process_failures
from harness.process import find_free_port, get_binary_path
from harness.reference import assert_same_rows, connect_duckdb
from harness.refusals import is_refused_before_start
from harness.sharing import list_merge_failures, list_unexpected_pass_errors
from memory_fuzz.plans import Plan
from memory_fuzz.statements import Case, Mode, StatementRunner, generate_case

# Seeds with the same quotient by this number share a cluster.
PLANS_PER_CLUSTER = 10
AUDIT_ARGUMENT = "--audit-memory=256KiB"
SHORT_QUERY = "SELECT count(*) FROM small WHERE id % 3 = 0"
SHORT_QUERY_INTERVAL_SECONDS = 0.1
MAX_SHORT_QUERY_SECONDS = 2
# The errors of a shared pass that need not recur when its members run alone.
PASS_LIMIT_PATTERN = r"a row or Parquet page needs|a join condition needs|held up the other queries"


class Outcome(Enum):
    """In order of severity."""

    CORRECT = "correct"
    UNCHECKED = "unchecked because DuckDB ran out of memory"
    REFUSED = "refused"
    FAILED = "failed"


@dataclass(frozen=True)
class PlanResult:
    seed: int
    mode: Mode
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
    shared_query_count: int = 0
    has_mixed_workers: bool = False
    worker_failures: list[str] = field(default_factory=list)
    """Aborts, the audit's reports, and errors that no client has received."""

    def list_failures(self) -> list[str]:
        failed = [result for result in self.results if result.outcome is Outcome.FAILED]
        failures = [f"seed {result.seed} ({result.mode.value}): {result.message}" for result in failed]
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
    # Drawing this would change the plans of every seed.
    coding_arguments = ["--no-coded-batches"] * (thread_count == 3)
    return ClusterConfig(
        data=tables,
        worker_count=random.choice([1, 1, 2, 3]),
        thread_count=thread_count,
        memory_cap_bytes=max(minimum_bytes, cap_bytes),
        worker_arguments=[
            AUDIT_ARGUMENT,
            *coding_arguments,
            *format_options(refusal_probability=refusal_probability),
        ],
    )


def draw_worker_configs(random: Random, config: ClusterConfig) -> list[ClusterConfig]:
    """Return `config` for each worker. In half of the clusters, all but the first have another size."""
    configs = [config] * config.worker_count
    if random.random() < 0.5:
        for index in range(1, config.worker_count):
            other = draw_cluster_config(random, Path())
            configs[index] = replace(
                config, thread_count=other.thread_count, memory_cap_bytes=other.memory_cap_bytes
            )
    return configs


def is_refusal(error: psycopg.Error) -> bool:
    """Return whether `error` says that the plan cannot run on the cluster, whatever else runs there."""
    is_row_too_large = error.sqlstate == "53200" and "bytes to process, but the worker has" in str(error)
    return is_row_too_large or is_refused_before_start(error)


def classify_result(
    runner: StatementRunner, plan: Plan, result: list[Row] | psycopg.Error
) -> tuple[Outcome, str]:
    if isinstance(result, psycopg.Error):
        return Outcome.REFUSED if is_refusal(result) else Outcome.FAILED, f"{result.sqlstate} {result}"
    try:
        assert_same_rows(result, runner.fetch_reference_rows(plan.reference_sql), ordered=plan.is_ordered)
    except duckdb.OutOfMemoryException:
        return Outcome.UNCHECKED, ""
    except AssertionError as error:
        return Outcome.FAILED, f"wrong result: {error!s:.1000}"
    return Outcome.CORRECT, ""


def confirm_refusal(runner: StatementRunner, case: Case, plan: Plan, message: str) -> tuple[Outcome, str]:
    """Run `plan`, which was refused with `message`, on the idle cluster. It must be refused again."""
    runner.cluster.wait_until_released()
    outcome, second_message = classify_result(runner, plan, runner.run_plan(case, plan, "-csharing=off"))
    if outcome is Outcome.REFUSED:
        return outcome, message
    return Outcome.FAILED, f"{message}, but alone: {second_message or 'it succeeds'}"


def classify_case(runner: StatementRunner, case: Case) -> list[tuple[Outcome, str]]:
    results = runner.run_case(case)
    return [classify_result(runner, plan, result) for plan, result in zip(case.plans, results, strict=True)]


def summarize_case(runner: StatementRunner, case: Case, outcomes: list[tuple[Outcome, str]]) -> PlanResult:
    """Confirm the refusals among `outcomes`, and return the most severe outcome."""
    confirmed = [
        confirm_refusal(runner, case, plan, message) if outcome is Outcome.REFUSED else (outcome, message)
        for plan, (outcome, message) in zip(case.plans, outcomes, strict=True)
    ]
    outcome, message = max(confirmed, key=lambda pair: list(Outcome).index(pair[0]))
    return PlanResult(case.seed, case.mode, outcome, case.plans[0].step_names, message)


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
    worker_configs = draw_worker_configs(random, config)
    sizes = [f"{each.thread_count} threads x {each.memory_cap_bytes // 10**6} MB" for each in worker_configs]
    report = ClusterReport(
        f"seeds {seeds[0]}-{seeds[-1]}, {client_count} at once on {' + '.join(sizes)}",
        has_mixed_workers=len(set(sizes)) > 1,
    )
    cases = [generate_case(seed, budget_bytes) for seed in seeds]
    state_directory, stopped = directory / f"cluster-{seeds[0]}", threading.Event()
    shutil.rmtree(state_directory, ignore_errors=True)
    with (
        Cluster(replace(config, worker_count=0), state_directory) as cluster,
        connect_duckdb(tables, 1) as reference,
        ThreadPoolExecutor(1) as background,
        ThreadPoolExecutor(client_count) as clients,
    ):
        for worker_config in worker_configs:
            cluster.config = worker_config
            cluster.add_worker()
        cluster.wait_for_workers(cluster.workers)
        reference.execute("SET memory_limit = '2GB'")
        reference.execute("SET temp_directory = ?", [str(state_directory / "duckdb")])
        runner = StatementRunner(cluster, reference)
        neighbour = background.submit(repeat_short_query, cluster, report, stopped)
        try:
            outcomes = list(clients.map(lambda case: classify_case(runner, case), cases))
        finally:
            stopped.set()
        neighbour.result()
        report.results += (summarize_case(runner, *pair) for pair in zip(cases, outcomes, strict=True))
        count_sql = "SELECT count(*) FROM system.queries WHERE {} > 0"
        report.spilling_plan_count = cluster.fetch_value(count_sql.format("spilled_bytes"))
        report.shared_query_count = cluster.fetch_value(count_sql.format("shared_with_count"))
        report.max_short_query_ms = cluster.fetch_value(
            "SELECT coalesce(max(elapsed_ms), 0) FROM system.queries WHERE user_name = 'neighbour'"
        )
        report.worker_failures += list_process_failures(cluster) + list_merge_failures(cluster)
        report.worker_failures += list_unexpected_pass_errors(cluster, PASS_LIMIT_PATTERN)
    # The store holds the created tables, and only the logs explain a failure.
    has_failed = (
        report.list_failures() or max(report.short_query_seconds, default=0) > MAX_SHORT_QUERY_SECONDS
    )
    shutil.rmtree(state_directory / "store" if has_failed else state_directory)
    return report
