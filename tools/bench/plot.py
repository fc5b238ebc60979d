"""Draws the plot of docs/benchmarks.md from the `--json` files of a `solo` and a `peak` run."""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path
from statistics import median

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from bench.engines import BASELINE, DUCKDB, PLIMSOLL

# Seconds by engine and query.
Timings = dict[str, dict[str, list[float]]]

STYLES = {
    PLIMSOLL: {"color": "#0072b2", "label": "Plimsoll, 8 x 256 MiB"},
    BASELINE: {"color": "#9ecae1", "label": "Plimsoll's baseline commit"},
    DUCKDB: {"color": "#e69f00", "label": "DuckDB, no memory cap"},
}


def read_timings(path: Path) -> Timings:
    timings: Timings = defaultdict(lambda: defaultdict(list))
    for run in json.loads(path.read_text()):
        for sample in run["samples"]:
            timings[run["engine_name"]][sample["query"]].append(sample["seconds"] or math.inf)
    return timings


def draw_solo_ratios(axes: Axes, timings: Timings) -> None:
    reference = timings.pop(f"{DUCKDB} x1")
    height = 0.8 / len(timings)
    for engine_index, (engine_name, seconds) in enumerate(timings.items()):
        positions = [index - 0.4 + (engine_index + 0.5) * height for index in range(len(reference))]
        ratios = [median(seconds[name]) / median(reference[name]) for name in reference]
        bars = axes.barh(positions, ratios, height)
        for bar in bars:
            bar.set_color(STYLES[engine_name]["color"])
        bars.set_label(STYLES[engine_name]["label"])
        axes.bar_label(bars, fmt="%.2f", padding=2, fontsize=8)
    axes.margins(x=0.1)
    axes.axvline(1, color=STYLES[DUCKDB]["color"], label=STYLES[DUCKDB]["label"], zorder=0)
    axes.set_yticks(range(len(reference)), list(reference))
    axes.invert_yaxis()
    axes.set(title="Each query alone", xlabel="Median time over DuckDB's")


def draw_peak_distribution(axes: Axes, timings: Timings) -> None:
    for engine_name, seconds in timings.items():
        axes.ecdf(seconds["route_day"], color=STYLES[engine_name.split()[0]]["color"], linewidth=2)
    axes.set_xlim(left=0)
    axes.set(title="route_day among 31 concurrent queries", xlabel="Seconds", ylabel="Fraction completed")


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.plot", description=__doc__)
    for name in ("solo", "peak", "output"):
        parser.add_argument(name, type=Path)
    options = parser.parse_args()
    figure = Figure((10, 4), layout="constrained")
    solo_axes, peak_axes = figure.subplots(1, 2)
    draw_solo_ratios(solo_axes, read_timings(options.solo))
    draw_peak_distribution(peak_axes, read_timings(options.peak))
    figure.legend(loc="outside lower center", ncols=len(STYLES), frameon=False)
    figure.savefig(options.output, dpi=110)


if __name__ == "__main__":
    main()
