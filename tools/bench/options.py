"""The benchmark's command line."""

import argparse
import json
import math
import os
import re
from pathlib import Path

from bench.engines import CACHE_ENGINE_NAMES
from bench.loads import MIXES, WORKDAY_WEIGHTS, Mix
from faults.lasting import FAULT_KINDS, Fault
from harness.cgroup import can_create_cgroups
from harness.process import REPOSITORY_ROOT
from harness.workload import QUERIES_BY_DATA_SET, QUERY_NAMES, SHAPE_NAMES, VARIANT, find_data_set

STANDARD_CORE_COUNT = 16
SIZE_UNITS = {"MB": 10**6, "GB": 10**9, "MiB": 2**20, "GiB": 2**30}
FAULT_SYNTAX = ", ".join(f"{name}={kind.unit}" if kind.unit else name for name, kind in FAULT_KINDS.items())


def parse_size(text: str) -> int:
    if not (match := re.fullmatch(rf"(\d+)({'|'.join(SIZE_UNITS)})", text)):
        raise argparse.ArgumentTypeError(f"expected a size such as 200MB or 16GiB, got {text!r}")
    return int(match[1]) * SIZE_UNITS[match[2]]


def parse_numbers(text: str) -> list[int]:
    """Parse a list such as `0-7,16`."""
    bounds = [part.split("-") for part in text.split(",")]
    return [number for part in bounds for number in range(int(part[0]), int(part[-1]) + 1)]


def parse_queries(text: str) -> dict[str, int | None]:
    """Parse a list such as `route_day=4,depot_day` into each query's number of clients, if given."""
    parts = QUERIES_BY_DATA_SET.get(text) or text.split(",")
    counts = {name: count for name, _, count in (part.partition("=") for part in parts)}
    data_set = find_data_set(next(iter(counts)))
    known_names = tuple(QUERIES_BY_DATA_SET.get(data_set, (*QUERY_NAMES, *SHAPE_NAMES, VARIANT)))
    if unknown_names := set(counts).difference(known_names):
        raise argparse.ArgumentTypeError(
            f"unknown queries {sorted(unknown_names)}; choose from {known_names}"
        )
    return {name: int(count) if count else None for name, count in counts.items()}


def parse_mix(text: str) -> Mix:
    """Parse a name in `MIXES`, or a JSON object with each query's number of clients."""
    return MIXES.get(text) or Mix(json.loads(text))


def parse_positive_number(text: str) -> float:
    if not 0 < (number := float(text)) < math.inf:
        raise argparse.ArgumentTypeError(f"expected a positive number, got {text!r}")
    return number


def parse_fault(text: str) -> tuple[str, float]:
    name, _, value_text = text.partition("=")
    if name not in FAULT_KINDS or bool(value_text) != bool(FAULT_KINDS[name].unit):
        raise argparse.ArgumentTypeError(f"expected one of {FAULT_SYNTAX}, got {text!r}")
    value = parse_positive_number(value_text) if value_text else 0
    if FAULT_KINDS[name].unit == "FRACTION" and not 0.01 <= value < 1:
        raise argparse.ArgumentTypeError(f"expected a fraction of at least 0.01 and under 1, got {text!r}")
    return name, value


def add_load_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("peak, varied and workday").add_argument
    add("--duration", type=float, default=180, help="seconds of submissions (default: 180)")
    add(
        "--min-samples",
        type=int,
        default=0,
        help="repeat until each engine has this many samples of the first query or class",
    )
    add(
        "--client-multiplier",
        type=parse_positive_number,
        default=1,
        metavar="FACTOR",
        help="multiplies each query's clients in peak and varied, rounding up",
    )
    add("--burst", action="store_true", help="each client of peak or varied submits one query, all at once")
    add(
        "--rate",
        type=parse_positive_number,
        help="workday's queries a second (default: 70%% of DuckDB's measured throughput)",
    )
    add(
        "--occasional",
        type=parse_positive_number,
        metavar="SECONDS",
        help="also submit a parcel lookup or a 7-day join at this mean interval, and time both when idle",
    )


def add_fault_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("faults").add_argument
    add("--fault", type=parse_fault, help=f"lasts until the end of each run: {FAULT_SYNTAX}")
    add(
        "--fault-after",
        type=float,
        metavar="SECONDS",
        help="default: 0 for a slow worker and in solo, otherwise a sixth of --duration, up to 30",
    )
    add("--kill-worker-after", type=float, metavar="SECONDS", help="--fault kill --fault-after SECONDS")
    add(
        "--clock-offset",
        type=int,
        default=0,
        metavar="SECONDS",
        help="added to the first coordinator's wall clock; needs libfaketime",
    )


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="scripts/bench", description="Run a benchmark on Plimsoll and on uncapped DuckDB, alternately."
    )
    add = parser.add_argument
    add("benchmark", choices=["solo", "peak", "varied", "workday"])
    add("--data", type=Path, help="the tables (default: generated at --scale in the work directory)")
    add("--scale", type=float, help="default: 0.1 for solo and varied, otherwise 0.05")
    add(
        "--queries",
        type=parse_queries,
        help="comma-separated; NAME=COUNT sets the clients, and variant=COUNT the variants of solo; "
        "web and payments are all queries of those data sets",
    )
    add(
        "--rewrite",
        action="store_true",
        help=f"use a copy written by DuckDB; implied by the queries {', '.join(SHAPE_NAMES)}",
    )
    add("--s3", action="store_true", help="Plimsoll reads the tables from a local MinIO server")
    add("--baseline", type=Path, metavar="DIRECTORY", help="also time the binaries in this directory")
    add(
        "--partition-cache",
        nargs="+",
        choices=CACHE_ENGINE_NAMES,
        default=["empty"],
        help="the cache's state at the start, each in a cluster of its own; "
        "warm first runs the load with other parameters and variants, on --baseline too (default: empty)",
    )
    add("--coordinators", type=int, default=1, help="clients are spread over them (default: 1)")
    add("--workers", type=int, default=8, help="default: 8")
    add("--threads", type=int, default=2, help="per worker (default: 2)")
    add("--memory-cap", type=parse_size, help="per worker (default: 200MB for varied, otherwise 256MiB)")
    add("--cores", type=parse_numbers, help="CPUs for both engines, such as 0-15 (default: the first 16)")
    add("--no-cgroups", action="store_true", help="let spill files stay in the page cache")
    add("--repeats", type=int, help="runs of each engine (default: 3 for solo, otherwise 1)")
    add("--timeout", type=float, default=600, help="seconds until a query counts as a miss (default: 600)")
    add("--duckdb-limits", type=parse_numbers, default="1,2,4", help="concurrency limits (default: 1,2,4)")
    add("--duckdb-loaded", action="store_true", help="DuckDB first loads the tables into its own format")
    add("--skip-duckdb", action="store_true", help="do not time DuckDB; answers are still checked")
    add("--skip-check", action="store_true", help="do not check answers, so that the run does not count")
    add(
        "--references-only",
        action="store_true",
        help="only cache DuckDB's answers to the queries of this run, using --cores",
    )
    add(
        "--seed",
        type=int,
        default=1,
        help="for generated data, query parameters and arrival times (default: 1)",
    )
    add("--work-dir", type=Path, default=REPOSITORY_ROOT / "target/bench", help="spill files, logs and data")
    add("--json", type=Path, help="write every sample to this file")
    add_load_options(parser)
    add_fault_options(parser)
    return parser


def resolve_mix(options: argparse.Namespace) -> Mix:
    mix = MIXES.get(options.benchmark, MIXES["peak"])
    counts = {
        name: mix.client_counts.get(name, 1) if count is None else count
        for name, count in (options.queries or mix.client_counts).items()
    }
    counts = {name: math.ceil(count * options.client_multiplier) for name, count in counts.items()}
    return Mix(counts, mix.mean_pause_seconds)


def resolve_fault(options: argparse.Namespace) -> Fault | None:
    if options.kill_worker_after is not None:
        return Fault("kill", 0, options.kill_worker_after)
    if not options.fault:
        return None
    name, value = options.fault
    if options.fault_after is not None:
        return Fault(name, value, options.fault_after)
    is_immediate = FAULT_KINDS[name].is_slowdown or options.benchmark == "solo"
    return Fault(name, value, 0 if is_immediate else min(options.duration / 6, 30))


def parse_options() -> argparse.Namespace:
    parser = create_parser()
    options = parser.parse_args()
    is_solo, is_varied = options.benchmark == "solo", options.benchmark == "varied"
    if options.benchmark not in MIXES and (options.burst or options.client_multiplier != 1):
        parser.error("--burst and --client-multiplier apply only to peak and varied")
    if options.rate and options.benchmark != "workday":
        parser.error("--rate applies only to workday; for variants, add --queries variant")
    if options.occasional and (is_solo or options.burst):
        parser.error("--occasional does not apply to solo or --burst")
    if options.fault and options.kill_worker_after is not None:
        parser.error("--fault and --kill-worker-after exclude each other")
    options.duration = 0 if options.burst else options.duration
    options.mix, options.fault = resolve_mix(options), resolve_fault(options)
    options.queries = options.mix.client_counts
    options.use_cgroups = not options.no_cgroups and can_create_cgroups()
    if options.fault and FAULT_KINDS[options.fault.name].needs_cgroups and not options.use_cgroups:
        parser.error(f"--fault {options.fault.name} needs cgroups")
    options.scale = options.scale or (0.1 if is_solo or is_varied else 0.05)
    options.memory_cap = options.memory_cap or parse_size("200MB" if is_varied else "256MiB")
    options.repeats = options.repeats or (3 if is_solo else 1)
    options.cores = options.cores or sorted(os.sched_getaffinity(0))[:STANDARD_CORE_COUNT]
    options.data_set = find_data_set(next(iter(options.queries)))
    if options.data_set != "freight" and options.occasional:
        parser.error("--occasional needs the freight data set")
    options.rewrite |= not options.queries.keys().isdisjoint(SHAPE_NAMES)
    if options.benchmark == "workday" and not options.queries.keys() <= WORKDAY_WEIGHTS.keys():
        parser.error(f"workday runs only the queries {list(WORKDAY_WEIGHTS)}")
    if is_solo:
        options.duckdb_limits = [1]
    if (
        options.benchmark == "workday"
        and (options.skip_duckdb or options.references_only)
        and not options.rate
    ):
        parser.error("workday with --skip-duckdb or --references-only needs --rate")
    return options
