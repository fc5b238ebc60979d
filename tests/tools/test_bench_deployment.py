"""The reference in pieces, and the benchmark that checks a running deployment against it."""

import json
import subprocess
import sys

import pytest

from bench import partitioned_reference
from bench.loads import MIXES
from bench.scale_queries import list_client_queries, list_queries
from harness.cluster import Cluster, ClusterConfig
from harness.digest import compute_digest
from harness.process import REPOSITORY_ROOT
from harness.reference import connect_duckdb
from harness.workload import Query

PIECE_COUNT = 3
FIXED_NAMES = [item.query.name for item in list_queries(hot_key=0)]


@pytest.fixture(scope="module")
def tables(generate_freight):
    return generate_freight(0.0001)


@pytest.fixture(scope="module")
def answers(tables, tmp_path_factory):
    directory = tmp_path_factory.mktemp("pieces")
    hot_key = partitioned_reference.partition_shard(tables, directory, PIECE_COUNT, "only")
    queries = list_queries(hot_key) + list_client_queries(MIXES["varied"], 1, "1")
    for index in range(PIECE_COUNT):
        partitioned_reference.evaluate_piece(
            directory / str(index), directory / "partials" / str(index), queries
        )
    return partitioned_reference.merge_partials(directory / "0", directory / "partials", queries)


def test_pieces_give_the_answers_of_the_whole(tables, answers):
    reference = connect_duckdb(tables)
    for name, answer in answers.items():
        rows = reference.execute(f"SELECT COLUMNS(*)::VARCHAR FROM ({answer['sql']})").fetchall()
        assert rows or name not in FIXED_NAMES, name
        assert answer["digest"] == compute_digest(rows, Query(name, answer["sql"]).is_ordered), name
    assert len({answers[name]["digest"] for name in FIXED_NAMES}) == len(FIXED_NAMES)


@pytest.mark.parametrize("prefix", ["route_day.", "variant.", "depot_day."])
def test_clients_of_one_query_draw_their_parameters_separately(answers, prefix):
    assert len({answer["sql"] for name, answer in answers.items() if name.startswith(prefix)}) > 1


def test_only_the_wrong_answer_is_reported(tables, answers, tmp_path):
    path = tmp_path / "answers.json"
    path.write_text(json.dumps({**answers, "altered": {**answers["route_day"], "digest": "0 rows"}}))
    with Cluster(ClusterConfig(data=tables), tmp_path) as cluster:
        options = [
            f"--connect={cluster.get_conninfo()}",
            f"--queries=altered,{','.join(FIXED_NAMES)}",
            "--peak=0",
            "--clients=varied",
        ]
        command = [sys.executable, "-m", "bench.deployment", path, *options]
        result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    exact_count = len(FIXED_NAMES) + 31
    assert f"{exact_count} of {exact_count + 1} answers exact" in result.stdout, result.stdout + result.stderr
    assert "altered: NOT EXACT" in result.stdout
    assert result.returncode == 1
