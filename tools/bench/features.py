"""Times each SQL feature in features.sql beside uncapped DuckDB, and checks the answers.

If a feature has two statements, the second is DuckDB's. feature_tables.sql derives further tables.
"""

import argparse
import os
import re
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

from bench.engines import connect_pinned_duckdb
from bench.options import parse_numbers, parse_size
from bench.report import print_table
from bench.verification import compute_data_fingerprint
from harness.cluster import Cluster, ClusterConfig, Row
from harness.process import REPOSITORY_ROOT, read_cpu_seconds
from harness.reference import assert_same_rows, connect_duckdb
from harness.workload import read_named_statements

# The seconds of wall time and of CPU time.
Timing = tuple[float, float]


def read_statements(file_name: str) -> dict[str, str]:
    """In the file, `{TERM : COUNT}` is COUNT terms separated by commas, in which `#` counts from 0."""

    def repeat_term(match: re.Match[str]) -> str:
        return ", ".join(match[1].replace("#", str(index)) for index in range(int(match[2])))

    statements = read_named_statements(Path(__file__).with_name(file_name))
    return {name: re.sub(r"\{([^{}]+) : (\d+)\}", repeat_term, sql) for name, sql in statements.items()}


FEATURES, TABLE_STATEMENTS = read_statements("features.sql"), read_statements("feature_tables.sql")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m bench.features", description=__doc__)
    add = parser.add_argument
    add("data", type=Path, nargs="+", help="directories from `plimsoll generate`, the smallest first")
    add("--features", type=lambda text: text.split(","), default=list(FEATURES), help="default: all")
    add("--workers", type=int, default=4, help="each has 2 threads (default: 4)")
    add("--memory-cap", type=parse_size, default="256MiB", help="per worker (default: 256MiB)")
    add("--cores", type=parse_numbers, help="CPUs for both engines (default: the first 2 for each worker)")
    add("--repeats", type=int, default=3, help="the fastest run counts (default: 3)")
    add(
        "--work-dir",
        type=Path,
        default=REPOSITORY_ROOT / "target/bench",
        help="spill files and derived tables",
    )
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


def prepare_tables(options: argparse.Namespace, data: Path) -> Path:
    """Return a directory with the tables of `data`, and the derived tables that the features read."""
    directory: Path = options.work_dir / f"features-{compute_data_fingerprint(data)}"
    directory.mkdir(parents=True, exist_ok=True)
    for source in data.iterdir():
        if not (directory / source.name).exists():
            (directory / source.name).symlink_to(source.resolve())
    for name, statement in TABLE_STATEMENTS.items():
        if any(name in FEATURES[feature] for feature in options.features) and not (directory / name).exists():
            with (
                connect_duckdb(data) as connection,
                tempfile.TemporaryDirectory(dir=options.work_dir) as staging,
            ):
                connection.execute("SET VARIABLE event_count = (SELECT count(*) FROM scan_events)")
                connection.execute(statement, [f"{staging}/{name}"])
                os.rename(f"{staging}/{name}", directory / name)
    return directory


def measure_features(options: argparse.Namespace, data: Path) -> dict[str, tuple[Timing, Timing]]:
    """Return the timings of Plimsoll and DuckDB for each feature with a right answer."""
    tables = prepare_tables(options, data)
    reference = connect_pinned_duckdb(tables, options.cores)
    for name in TABLE_STATEMENTS.keys() & {path.name for path in tables.iterdir()}:
        reference.read_parquet(f"{tables / name}/**/*.parquet", hive_partitioning=True).create_view(name)
    config = ClusterConfig(tables, options.workers, memory_cap_bytes=options.memory_cap, cores=options.cores)
    results = {}
    with (
        tempfile.TemporaryDirectory(dir=options.work_dir) as directory,
        Cluster(config, Path(directory)) as cluster,
    ):

        def read_cluster_cpu() -> float:
            return sum(read_cpu_seconds(process.pid) for process in (*cluster.coordinators, *cluster.workers))

        def measure_feature(statements: str) -> tuple[Timing, Timing]:
            sql, _, reference_sql = statements.partition(";\n")
            rows, timing = time_query(lambda: cluster.fetch_rows(sql), read_cluster_cpu, options.repeats)
            expected, reference_timing = time_query(
                lambda: reference.execute(reference_sql or sql).fetchall(), time.process_time, options.repeats
            )
            assert_same_rows(rows, expected)
            return timing, reference_timing

        for name in options.features:
            try:
                results[name] = measure_feature(FEATURES[name])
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
    sizes = [measure_features(options, data) for data in options.data]
    names = [name for name in options.features if all(name in results for results in sizes)]
    rows = []
    for name in names:
        times = [seconds for results in sizes for seconds, _ in results[name]]
        (seconds, cpu), (reference_seconds, reference_cpu) = sizes[-1][name]
        ratios = (seconds / reference_seconds, cpu / reference_cpu, seconds / times[0])
        values = [f"{value:.2f}" for value in (*times, cpu, reference_cpu)]
        rows.append([name, *values, *(f"{ratio:.1f}" for ratio in ratios)])
    time_titles = [title for data in options.data for title in (f"{data.name}, s", "DuckDB")]
    print_table(["Feature", *time_titles, "CPU s", "DuckDB", "Ratio", "CPU ratio", "Growth"], rows)
    return 0 if len(names) == len(options.features) else 1


if __name__ == "__main__":
    sys.exit(main())
