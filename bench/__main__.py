"""Runs one benchmark. Exits with 1 if a query failed, an answer was wrong or a worker passed its cap."""

import argparse
import os
import random
import shutil
import sys
import tempfile
import threading
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

from bench import loads, machine, report
from bench.client import ClientPool
from bench.engines import DuckDbEngine, PlimsollEngine, connect_pinned_duckdb
from bench.options import parse_options
from bench.verification import find_wrong_answers
from harness.cgroup import can_create_cgroups
from harness.cluster import Cluster, ClusterConfig
from harness.process import run_plimsoll
from harness.workload import draw_query

WORKDAY_UTILIZATION = 0.7
LOAD_CLIENT_COUNT = 48


class Benchmark:
    def __init__(self, options: argparse.Namespace, plimsoll: PlimsollEngine, peers: list[DuckDbEngine]):
        self.options, self.plimsoll, self.peers = options, plimsoll, peers
        self.runs: list[loads.Run] = []

    def measure_plimsoll(self, load: loads.Load) -> loads.Run:
        if self.options.kill_worker_after is None:
            return loads.measure_load(self.plimsoll, load)
        timer = threading.Timer(self.options.kill_worker_after, self.plimsoll.kill_worker)
        timer.start()
        run = loads.measure_load(self.plimsoll, load)
        timer.join()
        self.plimsoll.restore_worker()
        return run

    def measure_each_engine(self, label: str, load: loads.Load) -> None:
        def record_run(run: loads.Run) -> None:
            self.runs.append(run)
            print(f"{label:<14}", report.describe_run(run), flush=True)

        record_run(self.measure_plimsoll(load))
        for peer in self.peers:
            record_run(loads.measure_load(peer, load))

    def list_seeds(self) -> list[str]:
        return [f"{self.options.seed} {repeat_index}" for repeat_index in range(self.options.repeats)]

    def run_solo(self) -> None:
        for name in self.options.queries:
            for seed in self.list_seeds():
                query = draw_query(name, random.Random(f"{seed} {name}"))
                self.measure_each_engine(name, loads.create_single_query_load(query))
        report.print_solo_report(self.runs, self.options.queries)

    def run_peak(self) -> None:
        options = self.options
        for seed in self.list_seeds():
            self.measure_each_engine(
                "peak", loads.create_closed_load(options.queries, options.duration, seed)
            )
        report.print_load_report(self.runs, {name: [name] for name in options.queries}, [50, 95])

    def measure_duckdb_throughput(self) -> float:
        load = loads.create_saturating_load(self.options.queries, f"{self.options.seed} throughput")
        runs = [loads.measure_load(peer, load) for peer in self.peers]
        return max(len(run.samples) / run.wall_seconds for run in runs)

    def run_workday(self) -> None:
        options = self.options
        rate = options.rate or WORKDAY_UTILIZATION * self.measure_duckdb_throughput()
        print(f"Arrival rate: {rate:.2f} queries a second", flush=True)
        for seed in self.list_seeds():
            load = loads.create_poisson_load(options.queries, rate, options.duration, seed)
            self.measure_each_engine("workday", load)
        classes = loads.WORKDAY_CLASSES.items()
        groups = {name: members for name, members in classes if members.keys() & options.queries}
        report.print_load_report(self.runs, groups, [50, 95, 99])


def prepare_data(options: argparse.Namespace) -> Path:
    data_directory: Path = options.data or options.work_dir / f"freight-{options.scale}"
    if not options.data and not data_directory.exists():
        staging_directory = tempfile.mkdtemp(dir=options.work_dir)
        run_plimsoll("generate", staging_directory, "--scale", options.scale)
        os.rename(staging_directory, data_directory)
    machine.load_into_page_cache(data_directory)
    return data_directory.resolve()


def start_cluster(options: argparse.Namespace, data_directory: Path, stack: ExitStack) -> Cluster:
    config = ClusterConfig(
        data=data_directory,
        worker_count=options.workers,
        thread_count=options.threads,
        memory_cap_bytes=options.memory_cap,
        cores=options.cores,
        use_cgroups=not options.no_cgroups and can_create_cgroups(),
    )
    state_directory = Path(tempfile.mkdtemp(prefix="state-", dir=options.work_dir))
    for name in ("spill", "store"):
        stack.callback(shutil.rmtree, state_directory / name, ignore_errors=True)
    print(
        f"{options.benchmark} on {data_directory}: {config.worker_count} workers x {config.thread_count} "
        f"threads x {config.memory_cap_bytes / 2**20:.0f} MiB on {len(options.cores)} cores, "
        f"{'each in a cgroup of its cap' if config.use_cgroups else 'WITHOUT cgroups'}\n"
        f"Disk: {machine.describe_disk_speed(state_directory)}\nLogs: {state_directory}",
        flush=True,
    )
    return stack.enter_context(Cluster(config, state_directory))


def main() -> int:
    options = parse_options()
    options.work_dir.mkdir(parents=True, exist_ok=True)
    data_directory = prepare_data(options)
    reference = connect_pinned_duckdb(data_directory, options.cores)
    limits = [] if options.skip_duckdb else options.duckdb_limits
    peers = [DuckDbEngine(reference, options.cores, limit) for limit in limits]
    client_cores = os.sched_getaffinity(0).difference(options.cores) or options.cores
    with ExitStack() as stack:
        cluster = start_cluster(options, data_directory, stack)
        client_count = 2 if options.benchmark == "solo" else LOAD_CLIENT_COUNT
        clients = stack.enter_context(closing(ClientPool(cluster.get_conninfo(), client_cores, client_count)))
        benchmark = Benchmark(options, PlimsollEngine(cluster, clients, options.timeout), peers)
        {"solo": benchmark.run_solo, "peak": benchmark.run_peak, "workday": benchmark.run_workday}[
            options.benchmark
        ]()
        samples = [sample for run in benchmark.runs for sample in run.samples]
        errors = Counter(sample.error for sample in samples if sample.error)
        for error, count in errors.most_common(10):
            print(f"{count} queries failed: {error}")
        if options.json:
            report.write_json(benchmark.runs, options.json)
        cluster.check_memory_cap()
        for worker in cluster.workers:
            worker.require_running()
        peaks = ", ".join(f"{peak_bytes / 2**20:.1f}" for peak_bytes in cluster.read_peak_rss_bytes())
        print(f"Workers' VmHWM in MiB: {peaks}; none passed the cap", flush=True)
    if options.skip_check:
        print("Answers were NOT checked")
        return 1 if errors else 0
    wrong_answers = find_wrong_answers(samples, reference, data_directory, options.cores)
    answer_count = sum(sample.digest is not None for sample in samples)
    print(*wrong_answers[:10], f"{answer_count} answers checked, {len(wrong_answers)} wrong", sep="\n")
    return 1 if errors or wrong_answers else 0


if __name__ == "__main__":
    sys.exit(main())
