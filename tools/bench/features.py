"""Times each SQL feature in features.sql beside uncapped DuckDB at two sizes, and checks the answers."""

import argparse
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

from bench.engines import connect_pinned_duckdb
from bench.options import parse_numbers, parse_size
from bench.report import print_table
from harness.cluster import Cluster, ClusterConfig, Row
from harness.process import REPOSITORY_ROOT, read_cpu_seconds
from harness.reference import assert_same_rows

# The seconds of wall time and of CPU time.
Timing = tuple[float, float]


def read_features() -> dict[str, str]:
    entries = Path(__file__).with_suffix(".sql").read_text().removeprefix("-- ").split("\n-- ")
    return {name: sql for name, _, sql in (entry.partition("\n") for entry in entries)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m bench.features", description=__doc__)
    add = parser.add_argument
    add("data", type=Path, nargs=2, help="two directories from `plimsoll generate`, the smaller first")
    add("--features", type=lambda text: text.split(","), default=list(read_features()), help="default: all")
    add("--workers", type=int, default=4, help="each has 2 threads (default: 4)")
    add("--memory-cap", type=parse_size, default="256MiB", help="per worker (default: 256MiB)")
    add("--cores", type=parse_numbers, help="CPUs for both engines (default: the first 2 for each worker)")
    add("--repeats", type=int, default=3, help="the fastest run counts (default: 3)")
    options = parser.parse_args()
    options.cores = options.cores or sorted(os.sched_getaffinity(0))[: 2 * options.workers]
    return options


def time_query(
    run: Callable[[], list[Row]], read_cpu: Callable[[], float], repeat_count: int
) -> tuple[list[Row], Timing]:
    timings = []
    for _ in range(repeat_count):
        start_time, start_cpu = time.monotonic(), read_cpu()
        rows = run()
        timings.append((time.monotonic() - start_time, read_cpu() - start_cpu))
    return rows, min(timings)


def measure_features(options: argparse.Namespace, data: Path) -> dict[str, tuple[Timing, Timing]]:
    """Return the timings of Plimsoll and DuckDB for each feature with a right answer."""
    reference = connect_pinned_duckdb(data, options.cores)
    config = ClusterConfig(data, options.workers, memory_cap_bytes=options.memory_cap, cores=options.cores)
    results = {}
    with (
        tempfile.TemporaryDirectory(dir=REPOSITORY_ROOT / "target") as directory,
        Cluster(config, Path(directory)) as cluster,
    ):

        def read_cluster_cpu() -> float:
            return sum(read_cpu_seconds(process.pid) for process in (*cluster.coordinators, *cluster.workers))

        def measure_feature(sql: str) -> tuple[Timing, Timing]:
            rows, timing = time_query(lambda: cluster.fetch_rows(sql), read_cluster_cpu, options.repeats)
            expected, reference_timing = time_query(
                lambda: reference.execute(sql).fetchall(), time.process_time, options.repeats
            )
            assert_same_rows(rows, expected)
            return timing, reference_timing

        for name in options.features:
            try:
                results[name] = measure_feature(read_features()[name])
                print(
                    f"{name} on {data}: {results[name][0][0]:.2f} s, DuckDB {results[name][1][0]:.2f} s",
                    file=sys.stderr,
                )
            except (AssertionError, psycopg.Error) as error:
                print(f"{name} failed on {data}: {error}", file=sys.stderr)
        cluster.check_memory_cap()
    return results


def main() -> int:
    options = parse_options()
    small, large = (measure_features(options, data) for data in options.data)
    names = [name for name in large if name in small]
    rows = []
    for name in names:
        ((small_time, _), (small_reference, _)), ((large_time, cpu), (reference, reference_cpu)) = (
            small[name],
            large[name],
        )
        times = (small_time, small_reference, large_time, reference)
        ratios = (large_time / reference, cpu / reference_cpu, large_time / small_time)
        rows.append([name, *(f"{seconds:.2f}" for seconds in times), *(f"{ratio:.1f}" for ratio in ratios)])
    print_table(["Feature", "Small, s", "DuckDB", "Large, s", "DuckDB", "Ratio", "CPU ratio", "Growth"], rows)
    return 0 if len(names) == len(options.features) else 1


if __name__ == "__main__":
    sys.exit(main())
