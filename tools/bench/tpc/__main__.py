"""Runs one suite. The exit status is 1 if a query was wrong or failed, or a worker passed its cap."""

import argparse
import os
import statistics
import sys
import tempfile
from pathlib import Path

from bench.options import parse_numbers, parse_size
from bench.tpc.suite import DEFAULT_WORK_DIRECTORY, check_query, prepare_suite
from harness.cgroup import can_create_cgroups
from harness.cluster import Cluster, ClusterConfig


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/bench-tpc", description="Check and time TPC-H or TPC-DS beside uncapped DuckDB."
    )
    add = parser.add_argument
    add("suite", choices=["tpch", "tpcds"])
    add("--scale", type=float, help="default: 10 for tpch, 1 for tpcds")
    add("--queries", type=parse_numbers, help="query numbers, such as 1-5,9 (default: all)")
    add("--workers", type=int, default=4, help="default: 4")
    add("--threads", type=int, default=2, help="of each worker; DuckDB gets their total (default: 2)")
    add("--memory-cap", type=parse_size, default="200MB", help="of each worker (default: 200MB)")
    add("--repeats", type=int, default=1, help="the median of this many runs is reported (default: 1)")
    add("--work-dir", type=Path, default=DEFAULT_WORK_DIRECTORY, help="for generators, data and spill files")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    suite = prepare_suite(
        options.suite, options.scale or (10 if options.suite == "tpch" else 1), options.work_dir
    )
    reference = suite.connect_reference(min(options.workers * options.threads, len(os.sched_getaffinity(0))))
    config = ClusterConfig(
        data=suite.table_directory,
        worker_count=options.workers,
        thread_count=options.threads,
        memory_cap_bytes=options.memory_cap,
        use_cgroups=can_create_cgroups(),
    )
    numbers, ratios = options.queries or list(suite.queries), []
    print(f"Workers run {'each in a cgroup of its cap' if config.use_cgroups else 'WITHOUT cgroups'}")
    print("query    rows  plimsoll    duckdb   ratio")
    with tempfile.TemporaryDirectory(dir=options.work_dir) as state, Cluster(config, Path(state)) as cluster:
        for number in numbers:
            outcomes = [
                check_query(cluster, reference, suite.queries[number]) for _ in range(options.repeats)
            ]
            if failures := [outcome.failure for outcome in outcomes if outcome.failure]:
                print(f"{number:5} {failures[0]}", flush=True)
                continue
            seconds = statistics.median(outcome.seconds for outcome in outcomes)
            reference_seconds = statistics.median(outcome.reference_seconds for outcome in outcomes)
            ratios.append(seconds / reference_seconds)
            times = f"{seconds:7.3f} s {reference_seconds:7.3f} s"
            print(f"{number:5} {outcomes[0].row_count:7} {times} {ratios[-1]:7.2f}", flush=True)
        cluster.check_memory_cap()
        print(f"Largest VmHWM of a worker: {max(cluster.read_peak_rss_bytes()) / 1e6:.0f} MB")
    print(f"{len(ratios)} of {len(numbers)} queries equal DuckDB's answers")
    if ratios:
        print(f"Geometric mean of their time ratios: {statistics.geometric_mean(ratios):.2f}")
    return 0 if len(ratios) == len(numbers) else 1


if __name__ == "__main__":
    sys.exit(main())
