"""The benchmark command, at a tiny scale. Nothing here depends on speed."""

import argparse
import itertools
import json
import math
import os
import random
import statistics
import subprocess
import sys
from concurrent.futures import Future

import pytest

from bench import verification
from bench.benchmark import IDLE_REPEAT_COUNT
from bench.client import Sample
from bench.loads import ClosedLoad, Mix
from bench.monitor import compute_recovery_seconds
from bench.options import parse_fault
from bench.report import compute_percentile
from faults.noise import iterate_speeds
from harness.digest import compute_digest
from harness.process import REPOSITORY_ROOT, get_binary_path
from harness.programs import require_program
from harness.reference import connect_duckdb
from harness.workload import OCCASIONAL_NAMES, QUERY_NAMES, SHAPE_NAMES, draw_query


def run_command(directory, *arguments, module="bench"):
    options = ["--scale=0.00001", "--workers=2", "--duckdb-limits=2", f"--work-dir={directory}"]
    return subprocess.run(
        [sys.executable, "-m", module, *options, *arguments, f"--json={directory / 'runs.json'}"],
        cwd=REPOSITORY_ROOT / "tools",
        env={**os.environ, "XDG_CACHE_HOME": str(directory)},
        capture_output=True,
        text=True,
    )


def run_benchmark(directory, *arguments):
    """Return the output and the runs of a benchmark that succeeded and checked every answer."""
    result = run_command(directory, *arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    runs = json.loads((directory / "runs.json").read_text())
    answer_count = sum(len(run["samples"]) for run in runs if run["cluster"])
    if "--occasional" in arguments:
        answer_count += IDLE_REPEAT_COUNT * len(OCCASIONAL_NAMES)
    assert f"\n{answer_count} answers checked, 0 wrong" in result.stdout
    return result.stdout, runs


@pytest.mark.parametrize(
    "arguments",
    [
        ["solo", "--repeats=1"],
        ["solo", "--repeats=2", f"--queries={','.join(SHAPE_NAMES)}"],
        ["solo", "--repeats=1", "--queries=variant=20"],
        ["solo", "--repeats=1", "--queries=web", "--scale=0.0002"],
        ["solo", "--repeats=1", "--queries=payments", "--scale=0.0002"],
        ["peak", "--duration=1", "--kill-worker-after=0.5"],
        ["varied", "--duration=1", "--occasional", "0.1"],
        ["workday", "--duration=1", "--rate=20"],
    ],
    ids=["solo", "shapes", "variants", "web", "payments", "peak", "varied", "workday"],
)
def test_benchmark_checks_every_answer(tmp_path, arguments):
    _, runs = run_benchmark(tmp_path, *arguments)
    assert sum(len(run["samples"]) for run in runs if run["engine_name"] == "plimsoll") >= len(QUERY_NAMES)
    assert runs[1]["engine_name"].startswith("duckdb")


def test_cpu_time_is_reported_for_both_warm_builds(tmp_path):
    arguments = ["--workloads=route_day", "--repeats=1", f"--baseline={get_binary_path('plimsoll').parent}"]
    result = run_command(tmp_path, *arguments, module="bench.cpu_time")
    assert "\n8 answers checked, 0 wrong" in result.stderr
    rows = [line.replace("|", " ").split() for line in result.stdout.splitlines() if "route_day" in line]
    assert [row[:2] for row in rows] == [["route_day", "warm"], ["route_day", "baseline"]]


def test_precomputed_references_serve_a_burst_on_two_builds(tmp_path):
    arguments = ["varied", "--burst", "--queries=variant=3,route_day=1", "--client-multiplier=2"]
    assert "Computing 8 reference answers" in run_command(tmp_path, *arguments, "--references-only").stdout
    baseline_option = f"--baseline={get_binary_path('plimsoll').parent}"
    output, runs = run_benchmark(tmp_path, *arguments, "--skip-duckdb", baseline_option)
    assert [(run["engine_name"], len(run["samples"])) for run in runs] == [("plimsoll", 8), ("baseline", 8)]
    assert "Computing" not in output


def test_clients_are_spread_over_coordinators_with_different_clocks(tmp_path):
    require_program("faketime")
    arguments = ["--burst", "--queries=variant=4", "--coordinators=2", "--clock-offset=3600", "--skip-duckdb"]
    _, [run] = run_benchmark(tmp_path, "varied", *arguments)
    assert sorted(sample["coordinator_index"] for sample in run["samples"]) == [0, 0, 1, 1]


def run_network_fault(directory, *arguments):
    if os.geteuid() != 0:
        pytest.skip("a network namespace needs root")
    require_program("nft")
    _, [run] = run_benchmark(directory, "peak", "--duration=2", "--skip-duckdb", *arguments)
    return run


def test_cut_off_worker_and_restarts_are_reported(freight, tmp_path):
    arguments = [f"--data={freight}", "--queries=parcel_rollup=8", "--fault=cut", "--fault-after=1"]
    summary = run_network_fault(tmp_path, *arguments)["cluster"]
    assert "worker-1" in summary["inactive_states"]
    assert summary["restart_count"] >= len(summary["recovery_seconds"]) > 0


def test_link_rate_is_limited_in_both_directions(freight, tmp_path):
    run = run_network_fault(tmp_path, f"--data={freight}", "--queries=parcel_rollup=1", "--fault=link=1")
    for name in ("sent_bytes", "received_bytes"):
        assert 0 < run["cluster"]["worker_counters"]["worker-1"][name] < 1.2e6 * run["wall_seconds"]


def test_noise_has_the_measured_spread_and_another_slowest_worker_over_time():
    periods = list(itertools.islice(iterate_speeds(16, seed=0), 100))
    assert 0.3 < statistics.median(min(speeds) / statistics.median(speeds) for speeds in periods) < 0.55
    assert len({speeds.index(min(speeds)) for speeds in periods}) > 8
    assert all(0 < speed <= 1 for speeds in periods for speed in speeds)


@pytest.mark.parametrize("fault", ["melt", "link", "link=0", "pause=3", "cpu-stop=2"])
def test_invalid_fault_is_refused(fault):
    with pytest.raises(argparse.ArgumentTypeError, match="expected"):
        parse_fault(fault)


def test_queries_of_a_client_depend_only_on_the_seed():
    def list_queries(seed, client_count):
        load = ClosedLoad(Mix({"variant": client_count}, mean_pause_seconds=1), 60, seed)
        return {query for _, query in load.list_arrivals()}

    assert list_queries("1", 2) < list_queries("1", 3)
    assert list_queries("1", 2).isdisjoint(list_queries("2", 2))


def test_recovery_counts_only_queries_that_started_before_the_first_restart():
    attempt_times = [{1: 8, 2: 13}, {1: 2, 2: 5, 3: 14}, {1: 11, 2: 15, 3: 40}, {1: 9}, {1: 30, 2: 40}]
    assert compute_recovery_seconds(attempt_times, fault_time=10) == [3, 4, 5]


@pytest.mark.parametrize(
    ("change_rows", "expected_wrong_count"),
    [
        (lambda rows: rows, 0),
        (lambda rows: rows[1:], 1),
        (lambda rows: [rows[0], *rows[:-1]], 1),
        (lambda rows: [(*rows[0][:-1], None), *rows[1:]], 1),
        (lambda rows: rows[::-1], 1),
    ],
    ids=["unchanged", "missing row", "duplicate row", "changed value", "wrong order"],
)
def test_wrong_answer_is_found(
    freight, freight_reference, tmp_path, monkeypatch, change_rows, expected_wrong_count
):
    monkeypatch.setattr(verification, "CACHE_PATH", tmp_path / "digests.sqlite")
    query = draw_query("top_customers", random.Random(1))
    rows = [tuple(map(str, row)) for row in freight_reference.execute(query.sql).fetchall()]
    digest = Future()
    digest.set_result(compute_digest(change_rows(rows), query.is_ordered))
    samples = [Sample(query, 1.0, digest=digest)]
    wrong_answers = verification.find_wrong_answers(samples, freight)
    assert len(wrong_answers) == expected_wrong_count


@pytest.mark.parametrize("name", [path.stem for path in verification.REFERENCE_DIRECTORY.iterdir()])
def test_answers_from_subtotals_equal_those_of_the_query(freight, name):
    rng, reference = random.Random(1), connect_duckdb(freight)
    queries = [draw_query(name, rng) for _ in range(4)]
    for query, digest in verification.compute_expected_digests(queries, reference):
        rows = reference.cursor().execute(f"SELECT COLUMNS(*)::VARCHAR FROM ({query.sql})").fetchall()
        assert rows
        assert digest == compute_digest(rows, query.is_ordered)


def test_misses_rank_as_slowest():
    query = draw_query("depot_day", random.Random(1))
    samples = [Sample(query, seconds) for seconds in [math.inf] * 6 + list(range(1, 95))]
    assert [compute_percentile(samples, percent) for percent in (50, 94, 95)] == [50, 94, math.inf]
