"""Runs one benchmark. Exits with 1 if a query failed, an answer was wrong or a worker passed its cap."""

import argparse
import dataclasses
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

from bench import machine, report
from bench.benchmark import Benchmark
from bench.client import ClientPool, ClusterClients
from bench.data import prepare_data
from bench.engines import (
    BASELINE,
    CACHE_ENGINE_NAMES,
    DuckDbEngine,
    PlimsollEngine,
    Run,
    connect_pinned_duckdb,
    load_duckdb_tables,
)
from bench.options import parse_options
from bench.verification import find_wrong_answers
from faults.lasting import FAULT_KINDS
from faults.network import PrivateNetwork
from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio

# Client processes beyond one for each client, which take over while others compute digests.
SPARE_CLIENT_COUNT = 17


def check_clock_offset(cluster: Cluster) -> None:
    """The dynamic linker only warns if it cannot preload libfaketime."""
    start_time = time.time()
    coordinator_time = cluster.fetch_value("SELECT now()").timestamp()
    if not start_time - 0.5 < coordinator_time - cluster.config.clock_offset_seconds < time.time() + 0.5:
        sys.exit(
            f"--clock-offset needs libfaketime: the measured offset is {coordinator_time - start_time:.0f} s"
        )


def start_builds(options: argparse.Namespace, data_directory: Path, stack: ExitStack) -> list[PlimsollEngine]:
    """Start a cluster with its clients for each of `--partition-cache`, and another for `--baseline`."""
    client_cores = os.sched_getaffinity(0).difference(options.cores) or options.cores
    config = ClusterConfig(
        data=data_directory,
        worker_count=options.workers,
        thread_count=options.threads,
        memory_cap_bytes=options.memory_cap,
        cores=options.cores,
        use_cgroups=options.use_cgroups,
        clock_offset_seconds=options.clock_offset,
    )
    state_directory = Path(tempfile.mkdtemp(prefix="state-", dir=options.work_dir))
    print(
        f"{options.benchmark} on {data_directory}: {config.worker_count} workers x {config.thread_count} "
        f"threads x {config.memory_cap_bytes / 2**20:.0f} MiB on {len(options.cores)} cores, "
        f"{'each in a cgroup of its cap' if config.use_cgroups else 'WITHOUT cgroups'}\n"
        f"Disk: {machine.describe_disk_speed(state_directory)}\nLogs: {state_directory}",
        flush=True,
    )
    network = PrivateNetwork() if options.fault and FAULT_KINDS[options.fault.name].needs_network else None
    if options.s3:
        stack.callback(shutil.rmtree, state_directory / "objects", ignore_errors=True)
        minio = stack.enter_context(Minio(state_directory, client_cores))
        url = minio.upload_directory(data_directory, "tables")
        config = dataclasses.replace(config, data=url, environment=minio.client_environment)

    def start_build(name: str, binary_directory: Path | None) -> PlimsollEngine:
        for directory_name in ("spill", "store", "cache"):
            stack.callback(shutil.rmtree, state_directory / name / directory_name, ignore_errors=True)
        environment = dict(config.environment)
        if name == CACHE_ENGINE_NAMES["off"]:
            environment["PLIMSOLL_PARTITION_CACHE_SIZE"] = "0"
        build_config = dataclasses.replace(config, binary_directory=binary_directory, environment=environment)
        cluster = stack.enter_context(Cluster(build_config, state_directory / name, options.coordinators))
        if network:
            network.add_cluster(cluster)
        if options.clock_offset:
            check_clock_offset(cluster)
        load_client_count = len(options.mix.list_clients()) // options.coordinators + SPARE_CLIENT_COUNT
        client_count = {"solo": 2, "workday": 48}.get(options.benchmark, load_client_count)
        pools = [
            stack.enter_context(closing(ClientPool(coordinator.get_conninfo(), client_cores, client_count)))
            for coordinator in cluster.coordinators
        ]
        return PlimsollEngine(name, cluster, ClusterClients(pools, options.timeout), network)

    builds = [start_build(CACHE_ENGINE_NAMES[state], None) for state in options.partition_cache]
    return [*builds, start_build(BASELINE, options.baseline)] if options.baseline else builds


def check_workers(build: PlimsollEngine, runs: list[Run]) -> None:
    """The runs also have the VmHWM of the workers that a fault has ended."""
    build.cluster.check_memory_cap()
    for worker in build.cluster.workers:
        worker.require_running()
    peak_bytes = max(run.peak_rss_bytes for run in runs if run.engine_name == build.name)
    if peak_bytes > build.cluster.config.memory_cap_bytes:
        sys.exit(f"{build.name}: a worker's VmHWM of {peak_bytes} bytes exceeded the cap")
    print(f"{build.name}: no worker passed the cap; largest VmHWM {peak_bytes / 2**20:.1f} MiB", flush=True)


def main() -> int:
    options = parse_options()
    # Unwind, so that no process or cgroup is left behind.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.work_dir.mkdir(parents=True, exist_ok=True)
    data_directory = prepare_data(options)
    reference = connect_pinned_duckdb(data_directory, options.cores)
    limits = [] if options.skip_duckdb else options.duckdb_limits
    peers = [DuckDbEngine(reference, options.cores, limit) for limit in limits]
    benchmark = Benchmark(options, data_directory, peers)
    if options.references_only:
        benchmark.precompute_references()
        return 0
    with ExitStack() as stack:
        if options.duckdb_loaded:
            directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.work_dir))
            load_duckdb_tables(reference, Path(directory, "tables.duckdb"))
        builds = start_builds(options, data_directory, stack)
        benchmark.run_engines([*builds, *peers])
        samples = [
            sample
            for run in (*benchmark.warm_up_runs, *benchmark.idle_runs, *benchmark.runs)
            for sample in run.samples
        ]
        errors = Counter(sample.error for sample in samples if sample.error)
        for error, count in errors.most_common(10):
            print(f"{count} queries failed: {error}")
        if options.json:
            report.write_json(benchmark.runs, options.json)
        for build in builds:
            check_workers(build, benchmark.runs)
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
