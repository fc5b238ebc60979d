"""Mixes queries on the partition cache with table changes and faults, and compares every answer with
DuckDB's. The exit status is 1 if any query differs or fails."""

import argparse
import sys
import tempfile
from pathlib import Path

from cache_fuzz.history import check_history
from harness.mounts import can_create_mount_namespace


def main() -> int:
    parser = argparse.ArgumentParser(
        "python -m cache_fuzz", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--histories", type=int, default=12, help="each has its own cluster and tables")
    parser.add_argument("--steps", type=int, default=150, help="of each history")
    parser.add_argument("--seed", type=int, default=0, help="the first history's; each next one is 1 more")
    parser.add_argument("--work-dir", type=Path, help="an empty directory that keeps the tables and the logs")
    options, has_differences = parser.parse_args(), False
    for seed in range(options.seed, options.seed + options.histories):
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = Path(options.work_dir or temporary_directory).absolute() / str(seed)
            report = check_history(directory, seed, options.steps, can_create_mount_namespace())
        summary = (
            f"seed {seed}: {report.answer_count} answers, {report.cached_count} from the cache "
            f"({report.moved_count} with moved ranges, {report.retried_count} after a retry)"
        )
        print(*report.differences, f"{summary}, {len(report.differences)} differences", sep="\n", flush=True)
        has_differences |= bool(report.differences)
    return 1 if has_differences else 0


if __name__ == "__main__":
    sys.exit(main())
