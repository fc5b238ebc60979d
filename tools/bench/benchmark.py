"""Turns the options into loads, runs them on each engine in turn, and prints the reports."""

import argparse
import dataclasses
import itertools
import os
import random
from collections.abc import Collection, Sequence
from functools import cached_property
from pathlib import Path

from bench import loads, report
from bench.data import list_parcel_ids
from bench.engines import BASELINE, CACHE_ENGINE_NAMES, DuckDbEngine, Engine, Run
from bench.verification import precompute_digests
from harness.workload import OCCASIONAL_NAMES, VARIANT, Query, draw_query

WORKDAY_UTILIZATION = 0.7
IDLE_REPEAT_COUNT = 7
WARM_UP_COUNT = 3


class Benchmark:
    def __init__(self, options: argparse.Namespace, data_directory: Path, peers: list[DuckDbEngine]) -> None:
        self.options, self.data_directory, self.peers = options, data_directory, peers
        self.parcel_ids = list_parcel_ids(data_directory) if options.occasional else []
        self.runs: list[Run] = []
        self.idle_runs: list[Run] = []
        self.warm_up_runs: list[Run] = []

    @cached_property
    def arrival_rate(self) -> float:
        rate: float = self.options.rate or WORKDAY_UTILIZATION * self.measure_duckdb_throughput()
        print(f"Arrival rate: {rate:.2f} queries a second", flush=True)
        return rate

    def measure_duckdb_throughput(self) -> float:
        load = loads.create_saturating_load(self.options.queries, f"{self.options.seed} throughput")
        runs = [peer.measure_load(load) for peer in self.peers]
        return max(len(run.samples) / run.wall_seconds for run in runs)

    def list_solo_queries(self) -> list[Query]:
        """Each repeat has new parameters, except that of a variant, whose cost depends on them."""
        seed, repeat_count, queries = self.options.seed, self.options.repeats, []
        for name, count in self.options.queries.items():
            for index in range(count if name == VARIANT else repeat_count):
                query = draw_query(name, random.Random(f"{seed} {index} {name}"))
                if name == VARIANT:
                    queries += [dataclasses.replace(query, name=f"{name}_{index}")] * repeat_count
                else:
                    queries.append(query)
        return queries

    def create_idle_load(self) -> loads.Load:
        queries = loads.generate_occasional_queries(self.parcel_ids, f"{self.options.seed} idle")
        return loads.SequentialLoad(
            list(itertools.islice(queries, IDLE_REPEAT_COUNT * len(OCCASIONAL_NAMES)))
        )

    def create_load(self, repeat_index: int) -> loads.Load:
        options, seed = self.options, f"{self.options.seed} {repeat_index}"
        if options.benchmark == "workday":
            load = loads.create_poisson_load(list(options.queries), self.arrival_rate, options.duration, seed)
        else:
            load = loads.ClosedLoad(options.mix, options.duration, seed)
        if not options.occasional:
            return load
        occasional = loads.create_occasional_load(
            self.parcel_ids, 1 / options.occasional, options.duration, seed
        )
        return loads.ConcurrentLoads([load, occasional])

    def list_groups(self) -> dict[str, Collection[str]]:
        """Return the query names of each row of the report."""
        names = self.options.queries.keys()
        groups: dict[str, Collection[str]] = {name: [name] for name in names}
        if self.options.benchmark == "workday":
            groups = {
                name: members for name, members in loads.WORKDAY_CLASSES.items() if members.keys() & names
            }
        return groups | {name: [name] for name in OCCASIONAL_NAMES if self.options.occasional}

    def precompute_references(self) -> None:
        os.sched_setaffinity(0, self.options.cores)
        if self.options.benchmark == "solo":
            precompute_digests(loads.SequentialLoad(self.list_solo_queries()), self.data_directory)
            return
        idle_loads = [self.create_idle_load()] if self.options.occasional else []
        for repeat_index in range(self.options.repeats):
            load = loads.ConcurrentLoads([*idle_loads, self.create_load(repeat_index)])
            precompute_digests(load, self.data_directory)

    def record_run(self, label: str, engine: Engine, load: loads.Load) -> None:
        run = engine.measure_load(load, self.options.fault)
        self.runs.append(run)
        print(f"{label:<15}", report.describe_run(run), flush=True)
        if run.cluster and self.options.fault and not run.cluster.fault_events:
            print("  The fault was NOT injected: the run ended before --fault-after")
        if run.cluster and (
            self.options.benchmark != "solo" or self.options.fault or run.cluster.restart_count
        ):
            report.print_cluster_summary(run.cluster, run.wall_seconds)

    def warm_cache(self, engine: Engine) -> None:
        """Run each query of `solo`, or else bursts of the mix, with seeds that no timed load has."""
        options = self.options
        mixes = {options.benchmark: options.mix}
        if options.benchmark == "solo":
            mixes = {
                name: loads.Mix({name: count if name == VARIANT else 1})
                for name, count in options.queries.items()
            }
        for (name, mix), index in itertools.product(mixes.items(), range(WARM_UP_COUNT)):
            self.warm_up_runs.append(
                engine.measure_load(loads.ClosedLoad(mix, 0, f"{options.seed} warm-up {index}"))
            )
            print(f"Warm-up {index + 1} of {name}:", report.describe_run(self.warm_up_runs[-1]), flush=True)

    def run_engines(self, engines: Sequence[Engine]) -> None:
        for engine in engines:
            if (
                engine.name in (CACHE_ENGINE_NAMES["warm"], BASELINE)
                and "warm" in self.options.partition_cache
            ):
                self.warm_cache(engine)
        if self.options.benchmark == "solo":
            self.run_solo(engines)
        else:
            self.repeat_load(engines)

    def run_solo(self, engines: Sequence[Engine]) -> None:
        queries = self.list_solo_queries()
        for query, engine in itertools.product(queries, engines):
            self.record_run(query.name, engine, loads.SequentialLoad([query]))
        report.print_solo_report(self.runs, dict.fromkeys(query.name for query in queries))

    def repeat_load(self, engines: Sequence[Engine]) -> None:
        """Alternate the engines until each has `--repeats` runs and `--min-samples` of the first group."""
        options, groups = self.options, self.list_groups()
        main_group = next(iter(groups.values()))
        if options.occasional:
            self.idle_runs = [engine.measure_load(self.create_idle_load()) for engine in engines]
        for repeat_index in itertools.count():
            engines = [
                engine
                for engine in engines
                if repeat_index < options.repeats
                or len(report.select_samples(self.runs, engine.name, main_group)) < options.min_samples
            ]
            if not engines:
                break
            for engine in engines:
                self.record_run(options.benchmark, engine, self.create_load(repeat_index))
        report.print_load_report(
            self.runs, groups, [50, 95, 99] if options.benchmark == "workday" else [50, 95]
        )
        if options.coordinators > 1:
            report.print_coordinator_report(self.runs, groups, options.coordinators)
        if options.occasional:
            report.print_occasional_report(self.runs, self.idle_runs)
