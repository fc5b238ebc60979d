"""The reference in pieces, and the benchmark that checks a running deployment against it."""

import json
import subprocess
import sys

import pytest

from bench import pieces
from bench.client import compute_digest
from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT
from harness.reference import connect_duckdb
from harness.workload import Query

PIECE_COUNT = 3


@pytest.fixture(scope="module")
def tables(generate_freight):
    return generate_freight(0.0001)


@pytest.fixture(scope="module")
def answers(tables, tmp_path_factory):
    directory = tmp_path_factory.mktemp("pieces")
    hot_key = pieces.partition_shard(tables, directory, PIECE_COUNT, "only")
    for index in range(PIECE_COUNT):
        pieces.evaluate_piece(directory / str(index), directory / "partials" / str(index), hot_key)
    return pieces.merge_partials(directory / "0", directory / "partials", hot_key)


def test_pieces_give_the_answers_of_the_whole(tables, answers):
    reference = connect_duckdb(tables)
    for name, answer in answers.items():
        rows = reference.execute(f"SELECT COLUMNS(*)::VARCHAR FROM ({answer['sql']})").fetchall()
        assert rows, name
        assert answer["digest"] == compute_digest(rows, Query(name, answer["sql"]).is_ordered), name
    assert len({answer["digest"] for answer in answers.values()}) == len(answers)


def test_only_the_wrong_answer_is_reported(tables, answers, tmp_path):
    path = tmp_path / "answers.json"
    path.write_text(json.dumps({**answers, "altered": {**answers["route_day"], "digest": "0 rows"}}))
    with Cluster(ClusterConfig(data=tables), tmp_path) as cluster:
        options = [
            f"--connect={cluster.get_conninfo()}",
            f"--queries=altered,{','.join(answers)}",
            "--peak=0",
        ]
        command = [sys.executable, "-m", "bench.deployment", path, *options]
        result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    exact_count = len(answers) + 31
    assert f"{exact_count} of {exact_count + 1} answers exact" in result.stdout, result.stdout + result.stderr
    assert "altered: NOT EXACT" in result.stdout
    assert result.returncode == 1
