"""Computes reference answers with DuckDB for data that is too large for one process, in three steps.

    python -m bench.partitioned_reference partition DATA PIECES --piece-count 16 --shard-name 0  # each shard
    python -m bench.partitioned_reference evaluate PIECES/3 PARTIALS/3 --hot-key KEY             # each piece
    python -m bench.partitioned_reference merge PIECES/0 PARTIALS --hot-key KEY > answers.json

`partition` prints KEY. If the steps run on several machines, copy the directories between them.
`evaluate` and `merge` must get the same options.
"""

import argparse
import json
import os
from pathlib import Path

import duckdb

from bench.options import parse_mix
from bench.scale_queries import PiecewiseQuery, list_client_queries, list_queries
from harness.digest import compute_digest
from harness.reference import connect_duckdb

PARTITIONED_TABLES = ("scan_events", "parcels")
HOT_KEY_SQL = "SELECT mode(parcel_id) FROM (FROM scan_events LIMIT 100000)"


def connect_reference(directory: Path) -> duckdb.DuckDBPyConnection:
    connection = connect_duckdb(directory, len(os.sched_getaffinity(0)))
    return connection.execute("SET preserve_insertion_order = false")


def partition_shard(data_directory: Path, pieces_directory: Path, piece_count: int, shard_name: str) -> int:
    """Divide events and parcels by `parcel_id`, copy other tables to each piece, and return the hot key."""
    connection = connect_reference(data_directory)
    staging_directory = pieces_directory / f"staging-{shard_name}"
    for table in (path.name for path in data_directory.iterdir()):
        staging_directory.mkdir(parents=True, exist_ok=True)
        piece = (
            f"hash(parcel_id) % {piece_count}"
            if table in PARTITIONED_TABLES
            else f"unnest(range({piece_count}))"
        )
        connection.sql(f"SELECT *, {piece} AS piece FROM {table}").write_parquet(
            str(staging_directory / table), partition_by=["piece"]
        )
        for path in list((staging_directory / table).glob("*/*")):
            piece_directory = pieces_directory / path.parent.name.removeprefix("piece=")
            os.renames(path, piece_directory / table / f"{shard_name}-{path.name}")
    [(hot_key,)] = connection.execute(HOT_KEY_SQL).fetchall()
    return int(hot_key)


def evaluate_piece(piece_directory: Path, output_directory: Path, queries: list[PiecewiseQuery]) -> None:
    connection = connect_reference(piece_directory)
    output_directory.mkdir(parents=True)
    for item in queries:
        partial = connection.sql(item.partial_sql)
        # Parquet has no 128-bit integer, and DuckDB would write a DOUBLE.
        columns = [
            f'#{index}::DECIMAL(38) AS "{name}"' if str(column_type) == "HUGEINT" else f"#{index}"
            for index, (name, column_type) in enumerate(zip(partial.columns, partial.types, strict=True), 1)
        ]
        partial.project(", ".join(columns)).write_parquet(
            str(output_directory / f"{item.query.name}.parquet")
        )


def merge_partials(
    first_piece_directory: Path, partials_directory: Path, queries: list[PiecewiseQuery]
) -> dict[str, dict[str, str]]:
    """Return each query's SQL and the digest of its answer, by name."""
    connection = connect_duckdb(first_piece_directory, len(os.sched_getaffinity(0)))
    answers = {}
    for item in queries:
        query = item.query
        connection.read_parquet(f"{partials_directory}/*/{query.name}.parquet").create_view("partials")
        rows = connection.execute(f"SELECT COLUMNS(*)::VARCHAR FROM ({item.merge_sql})").fetchall()
        answers[query.name] = {"sql": query.sql, "digest": compute_digest(rows, query.is_ordered)}
    return answers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    steps = parser.add_subparsers(dest="step", required=True)
    for name in ("partition", "evaluate", "merge"):
        step = steps.add_parser(name)
        step.add_argument("directories", type=Path, nargs=2)
        if name == "partition":
            step.add_argument("--piece-count", type=int, required=True)
            step.add_argument("--shard-name", default="0")
        else:
            step.add_argument("--hot-key", type=int, required=True)
            step.add_argument("--clients", type=parse_mix, default="peak", help="as in bench.deployment")
            step.add_argument("--queries-per-client", type=int, default=1, help="default: 1, for a burst")
            step.add_argument("--seed", default="1")
    options = parser.parse_args()
    first, second = options.directories
    if options.step == "partition":
        print(partition_shard(first, second, options.piece_count, options.shard_name))
        return
    queries = list_queries(options.hot_key)
    queries += list_client_queries(options.clients, options.queries_per_client, options.seed)
    if options.step == "evaluate":
        evaluate_piece(first, second, queries)
    else:
        print(json.dumps(merge_partials(first, second, queries), indent=1))


if __name__ == "__main__":
    main()
