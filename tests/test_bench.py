"""The benchmark command, at a tiny scale. Nothing here depends on speed."""

import json
import math
import os
import random
import subprocess
import sys
from concurrent.futures import Future

import pytest

from bench import verification
from bench.client import compute_digest
from bench.engines import Sample
from bench.report import compute_percentile
from harness.process import REPOSITORY_ROOT
from harness.reference import connect_duckdb
from harness.workload import QUERY_NAMES, SHAPE_NAMES, draw_query


@pytest.mark.parametrize(
    "arguments",
    [
        ["solo", "--repeats=1"],
        ["solo", "--repeats=2", f"--queries={','.join(SHAPE_NAMES)}"],
        ["peak", "--duration=1", "--kill-worker-after=0.5"],
        ["workday", "--duration=1", "--rate=20"],
    ],
    ids=["solo", "shapes", "peak", "workday"],
)
def test_benchmark_checks_every_answer(tmp_path, arguments):
    options = ["--scale=0.00001", "--workers=2", "--duckdb-limits=2", f"--work-dir={tmp_path}"]
    result = subprocess.run(
        [sys.executable, "-m", "bench", *arguments, *options, f"--json={tmp_path / 'runs.json'}"],
        cwd=REPOSITORY_ROOT,
        env={**os.environ, "XDG_CACHE_HOME": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    runs = json.loads((tmp_path / "runs.json").read_text())
    answer_count = sum(len(run["samples"]) for run in runs if run["engine_name"] == "plimsoll")
    assert answer_count >= len(QUERY_NAMES)
    assert f"\n{answer_count} answers checked, 0 wrong" in result.stdout
    assert runs[1]["engine_name"].startswith("duckdb")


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
