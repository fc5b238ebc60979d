"""Generates the tables, and rewrites the freight tables with DuckDB's writer and further join keys."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from bench.machine import load_into_page_cache
from bench.sql_data import generate_sql_tables
from bench.tpc.suite import create_directory_once
from harness.process import run_plimsoll
from harness.reference import connect_duckdb

# Each of the two keys identifies a parcel, as parcel_id does.
COMPOSITE_KEY = "(parcel_id % 1000)::INTEGER AS carrier_id, parcel_id // 1000 AS serial_number"
ADDED_COLUMNS = {
    "parcels": COMPOSITE_KEY,
    "scan_events": f"{COMPOSITE_KEY}, 'KF' || parcel_id AS tracking_number",
}


def rewrite_tables(source_directory: Path, output_directory: Path) -> None:
    def rewrite_file(path: Path) -> None:
        output_path = output_directory / path.relative_to(source_directory)
        output_path.parent.mkdir(parents=True, exist_ok=True)
        with duckdb.connect(config={"threads": 1}) as connection:
            connection.execute("SET enable_progress_bar = false")
            columns = f"*, {ADDED_COLUMNS.get(path.parent.name, '')}"
            connection.read_parquet(str(path)).select(columns).write_parquet(str(output_path))

    with ThreadPoolExecutor() as executor:
        list(executor.map(rewrite_file, source_directory.rglob("*.parquet")))


def list_parcel_ids(data_directory: Path) -> list[int]:
    """Return the first ids of `parcels`. Ids are hashes, so these are as costly to find as any."""
    with connect_duckdb(data_directory) as connection:
        rows = connection.execute("SELECT parcel_id FROM parcels LIMIT 1000").fetchall()
    return [parcel_id for (parcel_id,) in rows]


def generate_tables(options: argparse.Namespace, output_directory: str) -> None:
    if options.data_set == "freight":
        run_plimsoll("generate", output_directory, "--scale", options.scale, "--seed", options.seed)
    else:
        generate_sql_tables(options.data_set, Path(output_directory), options.scale, options.seed)


def prepare_data(options: argparse.Namespace) -> Path:
    directory: Path = options.data or options.work_dir / f"{options.data_set}-{options.scale}-{options.seed}"
    if not options.data:
        create_directory_once(directory, lambda target: generate_tables(options, target))
    if options.rewrite:
        source_directory, directory = directory, options.work_dir / f"{directory.resolve().name}-rewritten"
        create_directory_once(directory, lambda target: rewrite_tables(source_directory, Path(target)))
    load_into_page_cache(directory)
    return directory.resolve()
