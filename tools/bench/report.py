"""Markdown tables and JSON from measured runs."""

import itertools
import json
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from statistics import geometric_mean, mean, median

from bench.engines import DUCKDB, Sample
from bench.loads import Run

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
        f"{run.written_bytes / 1e6:.0f} MB written, peak RSS {run.peak_rss_bytes / 2**20:.1f} MiB"
    )


def print_solo_report(runs: list[Run], query_names: Iterable[str]) -> None:
    engine_names = list(dict.fromkeys(run.engine_name for run in runs))
    duckdb_name = next((name for name in engine_names if name.startswith(DUCKDB)), None)
    rows, ratios = [], defaultdict(list)
    for name, engine_name in itertools.product(query_names, engine_names):
        samples = select_samples(runs, engine_name, [name])
        seconds = [sample.seconds for sample in samples]
        cpu_seconds = median(run.cpu_seconds for run in runs if select_samples([run], engine_name, [name]))
        ratio = "-"
        if duckdb_name and engine_name != duckdb_name:
            duckdb_seconds = median(sample.seconds for sample in select_samples(runs, duckdb_name, [name]))
            ratios[engine_name].append(median(seconds) / duckdb_seconds)
            ratio = f"{ratios[engine_name][-1]:.2f}"
        times = [f"{median(seconds):.3f}", f"{min(seconds):.3f}-{max(seconds):.3f}", f"{cpu_seconds:.2f}"]
        rows.append([name, engine_name, *times, format_spilled_megabytes(samples), ratio])
    print_table(["query", "engine", "median s", "range s", "CPU s", "spilled MB", "ratio"], rows)
    print()
    for engine_name, values in ratios.items():
        print(f"{engine_name}: geometric mean of the ratios to DuckDB {geometric_mean(values):.2f}")


def print_load_report(
    runs: list[Run], groups: Mapping[str, Collection[str]], percents: Sequence[int]
) -> None:
    """Report each group of queries. DuckDB's best limit is the one with the first group's lowest p95."""
    engine_names = list(dict.fromkeys(run.engine_name for run in runs))
    main_group = next(iter(groups.values()))
    best_duckdb = min(
        (name for name in engine_names if name.startswith(DUCKDB)),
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
            if best_duckdb and not engine_name.startswith(DUCKDB):
                duckdb_p95 = compute_percentile(select_samples(runs, best_duckdb, query_names), 95)
                ratio = f"{compute_percentile(samples, 95) / duckdb_p95:.3f}"
            rows.append([group_name, engine_name, *counts, *times, format_spilled_megabytes(samples), ratio])
    time_titles = [f"p{percent} s" for percent in percents]
    print_table(["queries", "engine", "completed", "missed", *time_titles, "spilled MB", "p95 ratio"], rows)
    print(f"\n* Fewer than {MINIMUM_SAMPLE_COUNT} completions: too few for a published p95.")
    if best_duckdb:
        print(f"Ratios are to the best of DuckDB's concurrency limits, {best_duckdb}.")


def write_json(runs: list[Run], path: Path) -> None:
    def convert_sample(sample: Sample) -> dict[str, object]:
        return {
            "query": sample.query.name,
            "seconds": None if sample.error else sample.seconds,
            "error": sample.error,
            "spilled_bytes": sample.spilled_bytes,
        }

    path.write_text(
        json.dumps([vars(run) | {"samples": list(map(convert_sample, run.samples))} for run in runs])
    )
