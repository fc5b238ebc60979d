"""Markdown tables and JSON from measured runs."""

import itertools
import json
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from statistics import geometric_mean, mean, median

from bench.client import Sample
from bench.engines import BASELINE, DUCKDB, Run
from bench.monitor import ClusterSummary
from harness.workload import OCCASIONAL_NAMES

MINIMUM_SAMPLE_COUNT = 100


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    lines = [header, *rows]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    lines.insert(1, ["-" * width for width in widths])
    print()
    for line in lines:
        print("|", " | ".join(cell.ljust(width) for cell, width in zip(line, widths, strict=True)), "|")


def compute_percentile(samples: Collection[Sample], percent: int) -> float:
    """Return the nearest-rank percentile in seconds. A miss sorts last, as infinity."""
    seconds = sorted(sample.seconds for sample in samples)
    return seconds[math.ceil(len(seconds) * percent / 100) - 1] if seconds else math.nan


def select_samples(runs: Iterable[Run], engine_name: str, query_names: Collection[str]) -> list[Sample]:
    samples = (sample for run in runs if run.engine_name == engine_name for sample in run.samples)
    return [sample for sample in samples if sample.query.name in query_names]


def format_spilled_megabytes(samples: Iterable[Sample]) -> str:
    values = [sample.spilled_bytes for sample in samples if sample.spilled_bytes is not None]
    return f"{mean(values) / 1e6:.0f}" if values else "-"


def describe_run(run: Run) -> str:
    miss_count = sum(sample.error is not None for sample in run.samples)
    return (
        f"{run.engine_name:<10} {run.wall_seconds:7.3f} s, {run.cpu_seconds:7.2f} CPU s, "
        f"{len(run.samples) - miss_count} completed, {miss_count} missed, "
        f"{run.exchanged_bytes / 1e6:.0f} MB exchanged, {run.read_bytes / 1e6:.0f} MB read, "
        f"{run.written_bytes / 1e6:.0f} MB written, peak RSS {run.peak_rss_bytes / 2**20:.1f} MiB"
    )


def print_cluster_summary(summary: ClusterSummary, wall_seconds: float) -> None:
    if summary.fault_events:
        print("  Faults:", ", ".join(f"{text} at {seconds:.1f} s" for seconds, text in summary.fault_events))
    if recovery := summary.recovery_seconds:
        print(
            f"  Running again after the first fault: {len(recovery)} interrupted queries, "
            f"first {recovery[0]:.1f} s, median {median(recovery):.1f} s, last {recovery[-1]:.1f} s"
        )
    print(
        f"  Restarts: {summary.restart_count}, of {summary.retry_reasons.total()} queries; "
        f"highest attempt_count {summary.max_attempt_count}"
    )
    for reason, query_count in summary.retry_reasons.most_common(5):
        print(f"    {query_count} queries: {reason}")
    states = [f"{name} ({', '.join(states)})" for name, states in summary.inactive_states.items()]
    print(f"  Workers seen in a state other than active: {', '.join(states) or 'none'}")
    print(f"  Spilled: {summary.spilled_bytes / 1e6:.0f} MB")
    transfers, rows = ("sent", "received", "written", "read"), []
    for name, counters in summary.worker_counters.items():
        rates = [f"{counters[f'{transfer}_bytes'] / wall_seconds / 1e6:.1f}" for transfer in transfers]
        rows.append([name, f"{counters['cpu_seconds'] / wall_seconds:.2f}", *rates])
    print_table(["mean rates", "cores", *(f"{transfer} MB/s" for transfer in transfers)], rows)
    print(flush=True)


def list_engine_names(runs: Iterable[Run]) -> list[str]:
    return list(dict.fromkeys(run.engine_name for run in runs))


def list_reference_names(runs: Iterable[Run]) -> list[str]:
    """Return the engines that a ratio can be to: DuckDB at each limit, or without DuckDB the baseline."""
    names = list_engine_names(runs)
    return [name for name in names if name.startswith(DUCKDB)] or [name for name in names if name == BASELINE]


def print_solo_report(runs: list[Run], query_names: Iterable[str]) -> None:
    engine_names, reference_names = list_engine_names(runs), list_reference_names(runs)
    rows = []
    ratios: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for name, engine_name in itertools.product(query_names, engine_names):
        samples = select_samples(runs, engine_name, [name])
        seconds = [sample.seconds for sample in samples]
        cpu_seconds = median(run.cpu_seconds for run in runs if select_samples([run], engine_name, [name]))
        ratio = "-"
        if reference_names and engine_name not in reference_names:
            reference_samples = select_samples(runs, reference_names[0], [name])
            ratios[engine_name][name] = median(seconds) / median(each.seconds for each in reference_samples)
            ratio = f"{ratios[engine_name][name]:.2f}"
        times = [f"{median(seconds):.3f}", f"{min(seconds):.3f}-{max(seconds):.3f}", f"{cpu_seconds:.2f}"]
        rows.append([name, engine_name, *times, format_spilled_megabytes(samples), ratio])
    print_table(["query", "engine", "median s", "range s", "CPU s", "spilled MB", "ratio"], rows)
    print()
    for engine_name, values in ratios.items():
        worst_name = max(values, key=values.__getitem__)
        print(
            f"{engine_name}: geometric mean of the ratios to {reference_names[0]} "
            f"{geometric_mean(values.values()):.2f}, worst {values[worst_name]:.2f} ({worst_name})"
        )


def print_load_report(
    runs: list[Run], groups: Mapping[str, Collection[str]], percents: Sequence[int]
) -> None:
    """Report each group of queries. DuckDB's best limit is the one with the first group's lowest p95."""
    engine_names, reference_names = list_engine_names(runs), list_reference_names(runs)
    main_group = next(iter(groups.values()))
    best_reference = min(
        reference_names,
        key=lambda name: compute_percentile(select_samples(runs, name, main_group), 95),
        default=None,
    )
    rows = []
    for group_name, query_names in groups.items():
        for engine_name in engine_names:
            samples = select_samples(runs, engine_name, query_names)
            miss_count = sum(sample.error is not None for sample in samples)
            completed_count = len(samples) - miss_count
            counts = [f"{completed_count}{'*' * (completed_count < MINIMUM_SAMPLE_COUNT)}", str(miss_count)]
            times = [f"{compute_percentile(samples, percent):.3f}" for percent in percents]
            ratio = "-"
            if best_reference and engine_name not in reference_names:
                reference_p95 = compute_percentile(select_samples(runs, best_reference, query_names), 95)
                ratio = f"{compute_percentile(samples, 95) / reference_p95:.3f}"
            rows.append([group_name, engine_name, *counts, *times, format_spilled_megabytes(samples), ratio])
    time_titles = [f"p{percent} s" for percent in percents]
    print_table(["queries", "engine", "completed", "missed", *time_titles, "spilled MB", "p95 ratio"], rows)
    print(f"\n* Fewer than {MINIMUM_SAMPLE_COUNT} completions: too few for a published p95.")
    if best_reference:
        print(f"Ratios are to {best_reference}.")


def print_coordinator_report(
    runs: list[Run], groups: Mapping[str, Collection[str]], coordinator_count: int
) -> None:
    rows, engine_names = [], list_engine_names(run for run in runs if run.cluster)
    for group_name, engine_name, index in itertools.product(groups, engine_names, range(coordinator_count)):
        samples = select_samples(runs, engine_name, groups[group_name])
        samples = [sample for sample in samples if sample.coordinator_index == index]
        times = [f"{compute_percentile(samples, percent):.3f}" for percent in (50, 95)]
        rows.append([group_name, engine_name, str(index), str(len(samples)), *times])
    print_table(["queries", "engine", "coordinator", "submitted", "p50 s", "p95 s"], rows)


def print_occasional_report(runs: list[Run], idle_runs: list[Run]) -> None:
    rows = []
    for name, engine_name in itertools.product(OCCASIONAL_NAMES, list_engine_names(runs)):
        idle_seconds = compute_percentile(select_samples(idle_runs, engine_name, [name]), 50)
        p95_seconds = compute_percentile(select_samples(runs, engine_name, [name]), 95)
        rows.append(
            [
                name,
                engine_name,
                f"{idle_seconds:.3f}",
                f"{p95_seconds:.3f}",
                f"{p95_seconds / idle_seconds:.1f}",
            ]
        )
    print_table(["query", "engine", "idle p50 s", "loaded p95 s", "ratio"], rows)


def write_json(runs: list[Run], path: Path) -> None:
    def convert_sample(sample: Sample) -> dict[str, object]:
        return {
            "query": sample.query.name,
            "seconds": None if sample.error else sample.seconds,
            "error": sample.error,
            "spilled_bytes": sample.spilled_bytes,
            "coordinator_index": sample.coordinator_index,
        }

    records = [vars(run) | {"samples": list(map(convert_sample, run.samples))} for run in runs]
    path.write_text(json.dumps(records, default=vars))
