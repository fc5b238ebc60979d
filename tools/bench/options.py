"""The benchmark's command line."""

import argparse
import os
import re
from pathlib import Path

from bench.loads import PEAK_CLIENT_COUNTS, WORKDAY_WEIGHTS
from harness.process import REPOSITORY_ROOT
from harness.workload import QUERY_NAMES, SHAPE_NAMES

STANDARD_CORE_COUNT = 16
SIZE_UNITS = {"MB": 10**6, "GB": 10**9, "MiB": 2**20, "GiB": 2**30}


def parse_size(text: str) -> int:
    if not (match := re.fullmatch(rf"(\d+)({'|'.join(SIZE_UNITS)})", text)):
        raise argparse.ArgumentTypeError(f"expected a size such as 200MB or 16GiB, got {text!r}")
    return int(match[1]) * SIZE_UNITS[match[2]]


def parse_numbers(text: str) -> list[int]:
    """Parse a list such as `0-7,16`."""
    bounds = [part.split("-") for part in text.split(",")]
    return [number for part in bounds for number in range(int(part[0]), int(part[-1]) + 1)]


def parse_queries(text: str) -> dict[str, int]:
    """Parse a list such as `route_day=4,depot_day` into each query's number of clients in `peak`."""
    counts = {name: count for name, _, count in (part.partition("=") for part in text.split(","))}
    if unknown_names := set(counts).difference(known_names := QUERY_NAMES + SHAPE_NAMES):
        raise argparse.ArgumentTypeError(
            f"unknown queries {sorted(unknown_names)}; choose from {known_names}"
        )
    return {name: int(count or PEAK_CLIENT_COUNTS.get(name, 1)) for name, count in counts.items()}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/bench", description="Run a benchmark on Plimsoll and on uncapped DuckDB, alternately."
    )
    add = parser.add_argument
    add("benchmark", choices=["solo", "peak", "workday"])
    add("--data", type=Path, help="freight tables (default: generated at --scale in the work directory)")
    add("--scale", type=float, help="default: 0.1 for solo, otherwise 0.05")
    add(
        "--queries",
        type=parse_queries,
        default=PEAK_CLIENT_COUNTS,
        help="comma-separated; NAME=COUNT sets peak's clients (default: the six)",
    )
    add(
        "--rewrite",
        action="store_true",
        help=f"use a copy written by DuckDB; implied by the queries {', '.join(SHAPE_NAMES)}",
    )
    add("--s3", action="store_true", help="Plimsoll reads the tables from a local MinIO server")
    add("--baseline", type=Path, metavar="DIRECTORY", help="also time the binaries in this directory")
    add("--workers", type=int, default=8, help="default: 8")
    add("--threads", type=int, default=2, help="per worker (default: 2)")
    add("--memory-cap", type=parse_size, default="256MiB", help="per worker (default: 256MiB)")
    add("--cores", type=parse_numbers, help="CPUs for both engines, such as 0-15 (default: the first 16)")
    add("--no-cgroups", action="store_true", help="let spill files stay in the page cache")
    add("--repeats", type=int, help="runs of each engine (default: 3 for solo, otherwise 1)")
    add(
        "--min-samples",
        type=int,
        default=0,
        help="peak and workday repeat until each engine has this many samples of the first query or class",
    )
    add(
        "--duration",
        type=float,
        default=180,
        help="seconds of submissions in peak and workday (default: 180)",
    )
    add("--timeout", type=float, default=600, help="seconds until a query counts as a miss (default: 600)")
    add(
        "--rate",
        type=float,
        help="workday's queries a second (default: 70%% of DuckDB's measured throughput)",
    )
    add("--duckdb-limits", type=parse_numbers, default="1,2,4", help="concurrency limits (default: 1,2,4)")
    add("--skip-duckdb", action="store_true", help="do not time DuckDB; answers are still checked")
    add("--skip-check", action="store_true", help="do not check answers, so that the run does not count")
    add("--kill-worker-after", type=float, metavar="SECONDS", help="SIGKILL one worker during each run")
    add(
        "--seed",
        type=int,
        default=1,
        help="for generated data, query parameters and arrival times (default: 1)",
    )
    add("--work-dir", type=Path, default=REPOSITORY_ROOT / "target/bench", help="spill files, logs and data")
    add("--json", type=Path, help="write every sample to this file")
    options = parser.parse_args()
    is_solo = options.benchmark == "solo"
    options.scale = options.scale or (0.1 if is_solo else 0.05)
    options.repeats = options.repeats or (3 if is_solo else 1)
    options.cores = options.cores or sorted(os.sched_getaffinity(0))[:STANDARD_CORE_COUNT]
    options.rewrite |= not options.queries.keys().isdisjoint(SHAPE_NAMES)
    if options.benchmark == "workday" and not options.queries.keys() <= WORKDAY_WEIGHTS.keys():
        parser.error(f"workday runs only the queries {QUERY_NAMES}")
    if is_solo:
        options.duckdb_limits = [1]
    if options.benchmark == "workday" and options.skip_duckdb and not options.rate:
        parser.error("workday with --skip-duckdb needs --rate")
    return options
