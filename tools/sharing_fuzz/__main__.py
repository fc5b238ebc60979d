"""Runs groups of random queries in shared passes. The exit status is 1 if any member's outcome differs,
a query is retried, a pass has an error that no member should have, or too many groups are not admitted."""

import argparse
import sys
import tempfile
from pathlib import Path

from sharing_fuzz.comparison import compare_groups


def main() -> int:
    parser = argparse.ArgumentParser(
        "python -m sharing_fuzz", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--groups", type=int, default=2200, help="the number of groups, of 9 members on average"
    )
    parser.add_argument("--seed", type=int, default=0, help="the first group's seed; each next one is 1 more")
    parser.add_argument("--workers", type=int, default=4, help="the number of workers")
    parser.add_argument(
        "--refusal-probability", type=float, default=0.3, help="the share of memory requests refused"
    )
    parser.add_argument("--work-dir", type=Path, help="an empty directory that keeps the tables and the logs")
    parser.add_argument(
        "--partition-cache",
        nargs="+",
        choices=["off", "force"],
        default=["off", "force"],
        help="used in turn",
    )
    parser.add_argument("--no-coded-batches", action="store_true", help="pass this option to the workers")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        seeds = range(options.seed, options.seed + options.groups)
        report = compare_groups(
            options.work_dir or Path(directory),
            seeds,
            options.workers,
            options.refusal_probability,
            options.partition_cache,
            not options.no_coded_batches,
        )
    print(*report.differences, sep="\n\n")
    print("Shared:", ", ".join(f"{label} {count}" for label, count in sorted(report.shared_counts.items())))
    print(f"{report.member_count} members, {len(report.differences)} differences")
    return 1 if report.differences else 0


if __name__ == "__main__":
    sys.exit(main())
