"""Prints the CPU time of warm workers for route_day, a varied burst, and the payments workload.

Each workload is a run of `bench`, which checks every answer. Further options, such as `--baseline DIRECTORY`,
are passed to it.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

from bench.report import print_table

COMMON_ARGUMENTS = (
    "--scale=0.005 --workers=2 --threads=1 --memory-cap=200MB "
    "--partition-cache=warm --skip-duckdb --repeats=5"
)
WORKLOAD_ARGUMENTS = {
    "route_day": "solo --queries=route_day",
    "varied": "varied --burst",
    "payments": "solo --queries=payments",
    "payments_burst": "varied --burst --queries=payments",
}


def measure_workload(name: str, bench_arguments: list[str]) -> list[list[str]]:
    """Return a table row for each build, and in `solo` for each query."""
    with tempfile.NamedTemporaryFile() as output_file:
        arguments = [*WORKLOAD_ARGUMENTS[name].split(), *COMMON_ARGUMENTS.split(), *bench_arguments]
        command = [sys.executable, "-m", "bench", *arguments, f"--json={output_file.name}"]
        if subprocess.run(command, stdout=sys.stderr, check=False).returncode:
            sys.exit(f"the workload {name} failed")
        runs = json.loads(Path(output_file.name).read_text())
    cpu_ms_by_label: defaultdict[tuple[str, str], list[float]] = defaultdict(list)
    for run in runs:
        label = run["samples"][0]["query"] if len(run["samples"]) == 1 else name
        workers = run["cluster"]["worker_counters"].values()
        cpu_ms = 1e3 * sum(counters["cpu_seconds"] for counters in workers) / len(workers)
        cpu_ms_by_label[label, run["engine_name"]].append(cpu_ms)
    return [
        [*label, *(f"{statistic(values):.0f}" for statistic in (median, min, max))]
        for label, values in cpu_ms_by_label.items()
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOAD_ARGUMENTS, default=WORKLOAD_ARGUMENTS)
    options, bench_arguments = parser.parse_known_args()
    rows = [row for name in options.workloads for row in measure_workload(name, bench_arguments)]
    print_table(["Workload", "Build", "Median CPU ms a worker", "Min", "Max"], rows)


if __name__ == "__main__":
    main()
