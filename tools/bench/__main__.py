"""Runs one benchmark. Exits with 1 if a query failed, an answer was wrong or a worker passed its cap."""

import argparse
import dataclasses
import itertools
import os
import random
import shutil
import sys
import tempfile
import threading
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

from bench import loads, machine, report
from bench.client import ClientPool
from bench.data import prepare_data
from bench.engines import BASELINE, PLIMSOLL, DuckDbEngine, Engine, PlimsollEngine, connect_pinned_duckdb
from bench.options import parse_options
from bench.verification import find_wrong_answers
from harness.cgroup import can_create_cgroups
from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.workload import draw_query

WORKDAY_UTILIZATION = 0.7
LOAD_CLIENT_COUNT = 48


class Benchmark:
    def __init__(self, options: argparse.Namespace, builds: list[PlimsollEngine], peers: list[DuckDbEngine]):
        self.options, self.peers = options, peers
        self.engines: list[Engine] = [*builds, *peers]
        self.runs: list[loads.Run] = []

    def record_run(self, label: str, engine: Engine, load: loads.Load) -> None:
        if self.options.kill_worker_after is not None and isinstance(engine, PlimsollEngine):
            timer = threading.Timer(self.options.kill_worker_after, engine.kill_worker)
            timer.start()
            run = loads.measure_load(engine, load)
            timer.join()
            engine.restore_worker()
        else:
            run = loads.measure_load(engine, load)
        self.runs.append(run)
        print(f"{label:<15}", report.describe_run(run), flush=True)

    def run_solo(self) -> None:
        for name, repeat_index in itertools.product(self.options.queries, range(self.options.repeats)):
            query = draw_query(name, random.Random(f"{self.options.seed} {repeat_index} {name}"))
            for engine in self.engines:
                self.record_run(name, engine, loads.create_single_query_load(query))
        report.print_solo_report(self.runs, self.options.queries)

    def repeat_load(
        self,
        create_load: Callable[[str], loads.Load],
        groups: Mapping[str, Collection[str]],
        percents: Sequence[int],
    ) -> None:
        """Alternate the engines until each has `--repeats` runs and `--min-samples` of the first group."""
        options, main_group = self.options, next(iter(groups.values()))
        for repeat_index in itertools.count():
            engines = [
                engine
                for engine in self.engines
                if repeat_index < options.repeats
                or len(report.select_samples(self.runs, engine.name, main_group)) < options.min_samples
            ]
            if not engines:
                break
            for engine in engines:
                self.record_run(options.benchmark, engine, create_load(f"{options.seed} {repeat_index}"))
        report.print_load_report(self.runs, groups, percents)

    def run_peak(self) -> None:
        queries, duration = self.options.queries, self.options.duration
        groups = {name: [name] for name in queries}
        self.repeat_load(lambda seed: loads.create_closed_load(queries, duration, seed), groups, [50, 95])

    def measure_duckdb_throughput(self) -> float:
        load = loads.create_saturating_load(self.options.queries, f"{self.options.seed} throughput")
        runs = [loads.measure_load(peer, load) for peer in self.peers]
        return max(len(run.samples) / run.wall_seconds for run in runs)

    def run_workday(self) -> None:
        names, duration = list(self.options.queries), self.options.duration
        rate = self.options.rate or WORKDAY_UTILIZATION * self.measure_duckdb_throughput()
        print(f"Arrival rate: {rate:.2f} queries a second", flush=True)
        groups = {name: members for name, members in loads.WORKDAY_CLASSES.items() if members.keys() & names}
        self.repeat_load(
            lambda seed: loads.create_poisson_load(names, rate, duration, seed), groups, [50, 95, 99]
        )


def start_builds(options: argparse.Namespace, data_directory: Path, stack: ExitStack) -> list[PlimsollEngine]:
    """Start a cluster with its clients for this build, and another for `--baseline`."""
    client_cores = os.sched_getaffinity(0).difference(options.cores) or options.cores
    config = ClusterConfig(
        data=data_directory,
        worker_count=options.workers,
        thread_count=options.threads,
        memory_cap_bytes=options.memory_cap,
        cores=options.cores,
        use_cgroups=not options.no_cgroups and can_create_cgroups(),
    )
    state_directory = Path(tempfile.mkdtemp(prefix="state-", dir=options.work_dir))
    print(
        f"{options.benchmark} on {data_directory}: {config.worker_count} workers x {config.thread_count} "
        f"threads x {config.memory_cap_bytes / 2**20:.0f} MiB on {len(options.cores)} cores, "
        f"{'each in a cgroup of its cap' if config.use_cgroups else 'WITHOUT cgroups'}\n"
        f"Disk: {machine.describe_disk_speed(state_directory)}\nLogs: {state_directory}",
        flush=True,
    )
    if options.s3:
        stack.callback(shutil.rmtree, state_directory / "objects", ignore_errors=True)
        minio = stack.enter_context(Minio(state_directory, client_cores))
        url = minio.upload_directory(data_directory, "tables")
        config = dataclasses.replace(config, data=url, environment=minio.client_environment)

    def start_build(name: str, binary_directory: Path | None) -> PlimsollEngine:
        for directory_name in ("spill", "store"):
            stack.callback(shutil.rmtree, state_directory / name / directory_name, ignore_errors=True)
        build_config = dataclasses.replace(config, binary_directory=binary_directory)
        cluster = stack.enter_context(Cluster(build_config, state_directory / name))
        client_count = 2 if options.benchmark == "solo" else LOAD_CLIENT_COUNT
        clients = stack.enter_context(closing(ClientPool(cluster.get_conninfo(), client_cores, client_count)))
        return PlimsollEngine(name, cluster, clients, options.timeout)

    builds = [start_build(PLIMSOLL, None)]
    return [*builds, start_build(BASELINE, options.baseline)] if options.baseline else builds


def main() -> int:
    options = parse_options()
    options.work_dir.mkdir(parents=True, exist_ok=True)
    data_directory = prepare_data(options)
    reference = connect_pinned_duckdb(data_directory, options.cores)
    limits = [] if options.skip_duckdb else options.duckdb_limits
    peers = [DuckDbEngine(reference, options.cores, limit) for limit in limits]
    with ExitStack() as stack:
        builds = start_builds(options, data_directory, stack)
        benchmark = Benchmark(options, builds, peers)
        {"solo": benchmark.run_solo, "peak": benchmark.run_peak, "workday": benchmark.run_workday}[
            options.benchmark
        ]()
        samples = [sample for run in benchmark.runs for sample in run.samples]
        errors = Counter(sample.error for sample in samples if sample.error)
        for error, count in errors.most_common(10):
            print(f"{count} queries failed: {error}")
        if options.json:
            report.write_json(benchmark.runs, options.json)
        for build in builds:
            build.cluster.check_memory_cap()
            for worker in build.cluster.workers:
                worker.require_running()
            peak_mebibytes = max(build.cluster.read_peak_rss_bytes()) / 2**20
            print(
                f"{build.name}: no worker passed the cap; largest VmHWM {peak_mebibytes:.1f} MiB", flush=True
            )
    reference.close()
    if options.skip_check:
        print("Answers were NOT checked")
        return 1 if errors else 0
    wrong_answers = find_wrong_answers(samples, data_directory)
    answer_count = sum(sample.digest is not None for sample in samples)
    print(*wrong_answers[:10], f"{answer_count} answers checked, {len(wrong_answers)} wrong", sep="\n")
    return 1 if errors or wrong_answers else 0


if __name__ == "__main__":
    sys.exit(main())
