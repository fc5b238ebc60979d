"""Compares random queries with DuckDB under forced spilling. The exit status is 1 if any result differs,
or any query is refused or retried."""

import argparse
import sys
import tempfile
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.reference import connect_duckdb
from sql_fuzz.comparison import Outcome, compare_queries
from sql_fuzz.tables import write_tables


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m sql_fuzz", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--queries", type=int, default=20_000, help="the number of queries")
    parser.add_argument("--seed", type=int, default=0, help="the first query's seed; each next one is 1 more")
    parser.add_argument("--data-seed", type=int, default=0, help="the seed of the tables")
    parser.add_argument("--workers", type=int, default=3, help="the number of workers")
    parser.add_argument("--clients", type=int, default=8, help="the number of concurrent queries")
    parser.add_argument(
        "--refusal-probability", type=float, default=0.3, help="the share of memory requests refused"
    )
    parser.add_argument(
        "--partition-cache",
        nargs="+",
        choices=["off", "force"],
        default=["off", "force"],
        help="used in turn",
    )
    parser.add_argument("--no-coded-batches", action="store_true", help="pass this option to the workers")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory() as directory:
        tables = Path(directory, "tables")
        write_tables(tables, options.data_seed)
        worker_arguments = [f"--refusal-probability={options.refusal_probability}"]
        worker_arguments += ["--no-coded-batches"] * options.no_coded_batches
        config = ClusterConfig(data=tables, worker_count=options.workers, worker_arguments=worker_arguments)
        with Cluster(config, Path(directory, "state")) as cluster:
            seeds = range(options.seed, options.seed + options.queries)
            report = compare_queries(
                cluster, connect_duckdb(tables, 1), seeds, options.clients, options.partition_cache
            )
            cluster.check_memory_cap()
    print(*report.differences, sep="\n\n")
    for feature, query_count in sorted(report.feature_counts.items()):
        print(f"{query_count:7} {feature}")
    print(*(f"{report.outcome_counts[outcome]} {outcome.value}" for outcome in Outcome), sep=", ")
    return 1 if report.differences else 0


if __name__ == "__main__":
    sys.exit(main())
