"""Runs random plans on workers that audit their memory. The exit status is 1 after an abort, unreserved
memory, a wrong result, an error other than a refusal, the refusal of a plan that succeeds alone, too many
refusals, or a delayed short query."""

import argparse
import re
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from itertools import groupby
from multiprocessing import get_context
from pathlib import Path

from harness.refusals import check_refusal_count
from memory_fuzz.runner import (
    MAX_SHORT_QUERY_SECONDS,
    PLANS_PER_CLUSTER,
    ClusterReport,
    Outcome,
    check_cluster,
)
from memory_fuzz.statements import generate_case
from memory_fuzz.tables import write_tables

# Measured on 5,000 plans with the default `--budget-bytes`.
EXPECTED_REFUSAL_SHARE = 0.018


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m memory_fuzz", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--plans", type=int, default=5000, help="the number of plans")
    parser.add_argument("--seed", type=int, default=0, help="the first plan's seed; each next one is 1 more")
    parser.add_argument("--jobs", type=int, default=8, help="the number of concurrent clusters")
    parser.add_argument("--budget-bytes", type=int, default=400_000_000, help="the most data in one plan")
    parser.add_argument(
        "--directory",
        type=Path,
        default="target/memory_fuzz",
        help="holds the tables, and the logs of failures",
    )
    parser.add_argument("--print-sql", action="store_true", help="print the first plan's query and exit")
    return parser.parse_args()


def print_summary(reports: list[ClusterReport]) -> None:
    results = [result for report in reports for result in report.results]
    step_counts = Counter(
        name for result in results if result.outcome is Outcome.CORRECT for name in set(result.step_names)
    )
    print("Correct plans by step:", ", ".join(f"{count} {name}" for name, count in step_counts.most_common()))
    mode_counts = Counter(result.mode.value for result in results if result.outcome is Outcome.CORRECT)
    print("Correct plans by mode:", ", ".join(f"{count} {name}" for name, count in mode_counts.most_common()))
    refusals = [result.message for result in results if result.outcome is Outcome.REFUSED]
    reasons = Counter(re.sub(r"(?<= )\d+", "N", re.sub(r"while reading \S+ ", "", text)) for text in refusals)
    for reason, count in reasons.most_common():
        print(f"{count:6} refused: {reason}")
    outcome_counts = Counter(result.outcome for result in results)
    print(
        f"{len(results)} plans:",
        ", ".join(f"{outcome_counts[outcome]} {outcome.value}" for outcome in Outcome),
    )
    print(f"{sum(report.spilling_plan_count for report in reports)} statements spilled")
    print(f"{sum(report.shared_query_count for report in reports)} statements shared a pass")
    print(
        f"{sum(report.has_mixed_workers for report in reports)} of {len(reports)} clusters had mixed workers"
    )
    print(f"{sum(len(report.worker_failures) for report in reports)} worker failures")
    seconds = [value for report in reports for value in report.short_query_seconds]
    print(f"{len(seconds)} short queries, the slowest in {max(seconds, default=0):.2f} s")


def main() -> int:
    options = parse_options()
    if options.print_sql:
        case = generate_case(options.seed, options.budget_bytes)
        print(f"-- {case.mode.value}", *(f"{plan.sql};" for plan in case.plans), sep="\n")
        return 0
    directory = options.directory.resolve()
    write_tables(directory / "tables")
    seeds = range(options.seed, options.seed + options.plans)
    reports, failure_count = [], 0
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as executor:
        futures = [
            executor.submit(check_cluster, list(group), directory / "tables", directory, options.budget_bytes)
            for _, group in groupby(seeds, lambda seed: seed // PLANS_PER_CLUSTER)
        ]
        for future in as_completed(futures):
            reports.append(report := future.result())
            failures = report.list_failures()
            if (seconds := max(report.short_query_seconds, default=0)) > MAX_SHORT_QUERY_SECONDS:
                failures.append(
                    f"{report.description}: a short query took {seconds:.1f} s"
                    f" ({report.max_short_query_ms} ms on the coordinator)"
                )
            for failure in failures:
                print(failure, flush=True)
            failure_count += len(failures)
    print_summary(reports)
    refusal_count = sum(result.outcome is Outcome.REFUSED for report in reports for result in report.results)
    if excess := check_refusal_count("plans were refused", refusal_count, len(seeds), EXPECTED_REFUSAL_SHARE):
        print(*excess)
    return 1 if failure_count or excess else 0


if __name__ == "__main__":
    sys.exit(main())
