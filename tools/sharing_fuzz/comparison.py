"""Submits the members of a group together, and compares each with its reference."""

import json
import random
import re
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig, Row
from harness.logs import find_log_lines, list_process_failures, list_retries
from harness.process import wait_until
from harness.reference import assert_same_rows, connect_duckdb, use_postgres_dialect
from harness.refusals import check_refusal_count
from harness.session import watch_query_ids
from harness.sharing import SEPARATION_REASON, list_merge_failures, list_unexpected_pass_errors
from sharing_fuzz.queries import Behavior, GroupGenerator, Member
from sharing_fuzz.tables import append_facts, write_tables

Outcome = list[Row] | str | None
"""The rows, or the SQLSTATE of an error."""

SQLSTATES = {Behavior.DIVISION: "22012", Behavior.OVERFLOW: "22003", Behavior.QUOTA: "53400"}
OUTCOME_TIMEOUT_SECONDS = 120
# The messages of the errors in `SQLSTATES`.
MEMBER_ERROR_PATTERN = r"division by zero|out of range|the result exceeds the quota"
RERUN_LABEL = "rerun alone"
REFUSAL_LABEL = "group not admitted"
# The measured share of members whose group is not admitted.
EXPECTED_REFUSAL_SHARE = 0.0
MODE_PATTERNS = {
    "shared scan": r"Scan, shared",
    "shared shuffle": r"fan out.*\n  Receive, shared",
    "shared aggregation": r"\n +Aggregate, shared",
    "resident join": r"Join, shared(?!.*spilled)",
    "spilled join": r"Join, shared.*spilled",
    "recursive join": r"Join, shared.*recursion depth",
    "striped join": r"Join, shared.*stripes",
    "hot keys": r"Join, shared.*\n.*\n +ReadSpool, shared.*\(rows: [1-9]",
    "hot keys of a shared shuffle": r"Filter.*query_mask.*\n +Read spool.*\(rows: [1-9]",
    "relays": r"relay's group.*\n  \w+, shared",
}
# These need the partition cache, or a file that arrives while the first members wait.
OPTIONAL_MODE_PATTERNS = {
    "different snapshots": r"Union, shared.*\n +Project, shared.*\n +Scan, shared",
    "cached join": r"ForEachBucket, shared.*\n +Join, shared",
    "different cached snapshots": r"Union, shared.*\n +Project, shared.*\n +ReadCache, shared",
}


@dataclass
class Report:
    member_count: int = 0
    shared_counts: Counter[str] = field(default_factory=Counter)
    """The members whose last attempt shared a pass, by mode, shape, behavior and SQLSTATE. Those that failed
    in a pass, and then alone, count by behavior and SQLSTATE."""
    differences: list[str] = field(default_factory=list)


def fetch_outcome(connection: psycopg.Connection[Row], sql: str) -> Outcome:
    try:
        return connection.execute(sql).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def classify_retry(query: Any) -> str:
    if query["retry_reason"] != SEPARATION_REASON:
        return "retried"
    return RERUN_LABEL if query["attempt_count"] > 1 else REFUSAL_LABEL


@dataclass
class GroupRunner:
    cluster: Cluster
    data_directory: Path
    reference: duckdb.DuckDBPyConnection
    report: Report = field(default_factory=Report)

    def connect_member(self, member: Member, options: str) -> psycopg.Connection[Row]:
        return self.cluster.connect(options=f"{options} -cTimeZone={member.time_zone}")

    def describe_query(self, query_id: str) -> Any:
        with urlopen(
            f"http://127.0.0.1:{self.cluster.coordinators[0].http_port}/api/queries/{query_id}"
        ) as response:
            return json.load(response)

    def wait_until_started(self, query_id: str) -> None:
        def has_started() -> bool:
            query = self.describe_query(query_id)
            return bool(query["attempt_count"] or query["state"] in ("finished", "failed"))

        wait_until(has_started, f"query {query_id} has started", OUTCOME_TIMEOUT_SECONDS)

    def compute_expected(self, member: Member, options: str) -> Outcome:
        """DuckDB has other errors and no quota, so a member that may fail is also run alone instead."""
        if member.behavior in SQLSTATES:
            with self.connect_member(member, f"{options} -csharing=off") as connection:
                outcome = fetch_outcome(connection, member.sql)
            if not isinstance(outcome, list) and outcome != SQLSTATES[member.behavior]:
                self.report.differences.append(f"({options}): {member.sql}\nfailed alone with {outcome}")
            return outcome
        cursor = use_postgres_dialect(self.reference.cursor()).execute(f"SET TimeZone = '{member.time_zone}'")
        return cursor.execute(member.sql).fetchall()

    def fill_cache(self, keys: list[str]) -> None:
        """Cache all columns of both tables, since a pass does not wait for a fill."""
        sql = f"SELECT * FROM fact f JOIN parent p USING ({', '.join(keys)}) WHERE f.v + f.g < 0"
        with self.cluster.connect(options="-cpartition_cache=force -csharing=off") as connection:
            connection.execute(sql)

    def run_group(self, seed: int, cache_mode: str) -> None:
        rng = random.Random(seed)
        generator = GroupGenerator(rng)
        if cache_mode == "force":
            # A pass reads the cache only if it does the join of every member.
            generator.shapes = rng.choice(
                [["inner"], ["inner"], ["inner", "left"], ["self"], generator.shapes]
            )
        members = [generator.draw_member() for _ in range(rng.choice([2, 3, 6, 12, 24]))]
        options = f"-cforce_distribution={rng.choice(['off', 'hash', 'hash', 'broadcast'])}"
        options += f" -cforce_routing={rng.choice(['off', 'off', 'relay'])}"
        options += f" -cforce_runtime_filters={'always' if len(members) % 4 else 'off'}"
        options += f" -cpartition_cache={cache_mode}"
        arrival_index = rng.randrange(1, len(members)) if rng.random() < 0.15 else len(members)
        with ExitStack() as stack:
            executor = ThreadPoolExecutor(len(members))
            expected: list[Outcome] = []
            connections, futures, query_ids = [], [], list[str]()
            for wave in filter(None, (members[:arrival_index], members[arrival_index:])):
                if query_ids:
                    wait_until(
                        lambda: all(
                            query["plan"] or query["error"] for query in map(self.describe_query, query_ids)
                        ),
                        "all are planned",
                    )
                    stack.callback(append_facts(self.data_directory, f"appended-{seed}", rng).unlink)
                if cache_mode == "force":
                    self.fill_cache(generator.keys)
                expected += executor.map(lambda member: self.compute_expected(member, options), wave)
                for member in wave:
                    connection = self.connect_member(member, f"{options} -cforce_group_size={len(members)}")
                    connections.append(stack.enter_context(connection))
                    announced_ids = watch_query_ids(connection)
                    futures.append(executor.submit(fetch_outcome, connection, member.sql))
                    query_ids.append(announced_ids.get(timeout=60))
            for member, connection, query_id in zip(members, connections, query_ids, strict=True):
                if member.behavior is Behavior.CANCELLATION:
                    if seed % 2:
                        self.wait_until_started(query_id)
                    time.sleep(rng.expovariate(20))
                    connection.cancel_safe()
            outcomes = [future.result(timeout=OUTCOME_TIMEOUT_SECONDS) for future in futures]
        for member, query_id, outcome, expected_outcome in zip(
            members, query_ids, outcomes, expected, strict=True
        ):
            query = self.describe_query(query_id)
            self.count_member(member, query, outcome, arrival_index < len(members))
            try:
                if isinstance(outcome, list) and isinstance(expected_outcome, list):
                    assert_same_rows(outcome, expected_outcome, ordered="ORDER BY 1, 2" in member.sql)
                elif outcome != expected_outcome and (outcome, member.behavior) != (
                    "57014",
                    Behavior.CANCELLATION,
                ):
                    error = query["error"]
                    raise AssertionError(
                        f"got {str(outcome)[:99]} ({error}), expected {str(expected_outcome)[:99]}"
                    )
                may_fail_in_pass = member.has_failing_rows or outcome == SQLSTATES.get(member.behavior)
                if classify_retry(query) == RERUN_LABEL and not may_fail_in_pass:
                    raise AssertionError(f"query {query_id} ran again alone, but did not fail then")
            except AssertionError as difference:
                self.report.differences.append(f"seed {seed} ({options}): {member.sql}\n{difference}")

    def count_member(self, member: Member, query: Any, outcome: Outcome, has_arrival: bool) -> None:
        self.report.member_count += 1
        labels = [classify_retry(query)] if query["retry_reason"] else []
        if query["shared_with_count"]:
            patterns = MODE_PATTERNS | OPTIONAL_MODE_PATTERNS
            labels += [mode for mode, pattern in patterns.items() if re.search(pattern, query["plan"])]
            labels += ["any", member.shape, member.behavior.value, *["a file arrives"] * has_arrival]
        if (query["shared_with_count"] or RERUN_LABEL in labels) and isinstance(outcome, str):
            labels += [outcome] if query["shared_with_count"] else [outcome, member.behavior.value]
        self.report.shared_counts.update(labels)

    def check_cluster(self) -> None:
        """Report what the members' outcomes do not show. No fault is injected, so no retry is expected."""
        cluster, report = self.cluster, self.report
        report.differences += list_process_failures(cluster) + list_retries(cluster)
        report.differences += list_merge_failures(cluster) + list_unexpected_pass_errors(
            cluster, MEMBER_ERROR_PATTERN
        )
        reruns = find_log_lines(cluster, "running a query again without the partition cache")
        report.differences += [line for line in reruns if not re.search(MEMBER_ERROR_PATTERN, line)]
        report.differences += check_refusal_count(
            "members were in a group that was not admitted",
            report.shared_counts[REFUSAL_LABEL],
            report.member_count,
            EXPECTED_REFUSAL_SHARE,
        )


def compare_groups(
    directory: Path,
    seeds: Iterable[int],
    worker_count: int,
    refusal_probability: float,
    cache_modes: Sequence[str] = ("off",),
    uses_codes: bool = True,
) -> Report:
    """Run one group for each of `seeds` on a new cluster in `directory`, with `cache_modes` in turn."""
    write_tables(directory / "tables", 0)
    config = ClusterConfig(
        data=directory / "tables",
        worker_count=worker_count,
        coordinator_arguments=["--result-quota=500KB"],
        worker_arguments=[
            f"--refusal-probability={refusal_probability}",
            *["--no-coded-batches"] * (not uses_codes),
        ],
    )
    with Cluster(config, directory / "state") as cluster:
        reference = connect_duckdb(directory / "tables")
        reference.read_parquet(f"{directory}/tables/fact/*/*.parquet", hive_partitioning=True).create_view(
            "fact"
        )
        runner = GroupRunner(cluster, directory / "tables", reference)
        for seed in seeds:
            runner.run_group(seed, cache_modes[seed % len(cache_modes)])
        runner.check_cluster()
        cluster.wait_until_released()
        cluster.check_memory_cap()
    return runner.report
