"""A pytest plugin for parallel runs: the order of files, exclusive cores, and immediate failure reports."""

import os
from pathlib import Path

import pytest

from harness.process import REPOSITORY_ROOT

RECORDED_DURATIONS_PATH = REPOSITORY_ROOT / "tests/durations.tsv"
UNRECORDED_FILE_SECONDS = 60
# These compare speeds, have tight bounds on wall time, or pin processes to cores.
TIMING_SENSITIVE_MODULES = {
    "test_bench_faults",
    "test_cancellation_time",
    "test_faults",
    "test_instruments",
    "test_planning_limits",
    "test_priority",
    "test_restarts",
    "test_slow_disks",
    "test_slow_links",
    "test_unequal_weights",
    "test_unequal_workers",
    "test_user_turns",
}


class ProgressReporter:
    """Prints each failure when it happens, and appends each test's seconds to `durations_path`."""

    def __init__(self, config: pytest.Config, durations_path: Path) -> None:
        self.config, self.durations_path = config, durations_path
        self.seconds_by_test: dict[str, float] = {}
        durations_path.write_text("")

    def print_failure(self, report: pytest.TestReport | pytest.CollectReport) -> None:
        if report.failed:
            sections = "".join(f"--- {name}\n{text[-4000:]}\n" for name, text in report.sections)
            writer = self.config.get_terminal_writer()
            writer.line(f"\nFAILURE in {report.nodeid} ({report.when})\n{report.longreprtext}\n{sections}")
            writer.flush()

    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        self.print_failure(report)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.print_failure(report)
        self.seconds_by_test[report.nodeid] = self.seconds_by_test.get(report.nodeid, 0) + report.duration
        if report.when == "teardown":
            with self.durations_path.open("a") as file:
                file.write(f"{self.seconds_by_test.pop(report.nodeid):.2f}\t{report.nodeid}\n")


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--exclusive-cores", action="store_true", help="divide the cores among the processes")
    parser.addoption("--durations-file", type=Path, help="record durations, and print failures immediately")


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "timing_sensitive: a full run gives the test exclusive cores")
    if worker := getattr(config, "workerinput", None):
        if config.getoption("--exclusive-cores"):
            process_count, cores = worker["workercount"], sorted(os.sched_getaffinity(0))
            process_index = int(worker["workerid"].removeprefix("gw")) % process_count
            os.sched_setaffinity(0, cores[process_index::process_count])
    elif durations_path := config.getoption("--durations-file"):
        config.pluginmanager.register(ProgressReporter(config, durations_path))


def pytest_itemcollected(item: pytest.Item) -> None:
    if item.path.resolve().stem in TIMING_SENSITIVE_MODULES:
        item.add_marker("timing_sensitive")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Start the longest files first, so that no process is left with one at the end."""
    rows = (line.split("\t") for line in RECORDED_DURATIONS_PATH.read_text().splitlines())
    seconds_by_file = {path: float(seconds) for seconds, path in rows}
    items.sort(key=lambda item: -seconds_by_file.get(item.nodeid.partition("::")[0], UNRECORDED_FILE_SECONDS))
