"""Compares Delta and Iceberg tables with their Parquet files, and times plans over large logs."""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, Schema
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFileContent
from pyiceberg.table import Table
from pyiceberg.typedef import Record

from bench.many_files import time_statement
from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog, commit_delete_file, commit_manifest
from harness.process import read_cpu_seconds, read_peak_rss_bytes
from harness.workload import read_template

VARIANTS = ["parquet", "delta", "iceberg", "delta_deleted", "iceberg_deleted"]
FILES_PER_COMMIT = 10_000
FILES_PER_PARTITION = 100


def create_iceberg(directory: Path, schema: pa.Schema) -> Table:
    catalog = SqlCatalog("bench", uri=f"sqlite:///{directory}.db")
    catalog.create_namespace("bench")
    return catalog.create_table("bench.t", schema, location=str(directory))


def write_variant(source_directory: Path, directory: Path, variant: str) -> None:
    """Link the source's files. Both deleted variants lack the same random 1% of the rows."""
    directory.mkdir()
    paths = [directory / path.name for path in sorted(source_directory.iterdir())]
    deleted_rows = {}
    for seed, path in enumerate(paths):
        path.symlink_to(source_directory.absolute() / path.name)
        if variant.endswith("deleted"):
            deleted_rows[path] = np.flatnonzero(
                np.random.default_rng(seed).random(pq.read_metadata(path).num_rows) < 0.01
            )
    schema = pq.read_schema(paths[0])
    if variant.startswith("delta"):
        log = DeltaLog(directory)
        log.commit_schema(
            {
                field["name"]: field["type"]
                for field in json.loads(Schema.from_arrow(schema).to_json())["fields"]
            }
        )
        log.commit_actions(*(log.describe_file(path.name) for path in paths))
        for path, positions in deleted_rows.items():
            log.delete_rows(log.describe_file(path.name), positions.tolist())
    elif variant.startswith("iceberg"):
        table = create_iceberg(directory, schema)
        table.add_files(list(map(str, paths)))
        for path, positions in deleted_rows.items():
            commit_delete_file(table, pa.table({"file_path": [str(path)] * len(positions), "pos": positions}))


def compare_route_day(cluster: Cluster, data: Path, freight: Path, round_count: int, cache_mode: str) -> None:
    statements = dict.fromkeys(VARIANTS, read_template("route_day").format(depot_id=7))
    for variant in VARIANTS:
        for name in ("scan_events", "parcels"):
            write_variant(freight / name, data / f"{name}_{variant}", variant)
            statements[variant] = statements[variant].replace(name, f"{name}_{variant}")
    samples: dict[str, list[Any]] = {variant: [] for variant in VARIANTS}

    def read_clocks() -> Any:
        return np.array(
            [time.monotonic(), sum(read_cpu_seconds(process.pid) for process in cluster.processes)]
        )

    with cluster.connect() as connection:
        connection.execute(f"SET partition_cache = {cache_mode}")
        results = [sorted(connection.execute(sql).fetchall(), key=repr) for sql in statements.values()]
        if not results[0] == results[1] == results[2] != results[3] == results[4]:
            raise SystemExit("the formats give different results")
        for _ in range(round_count):
            for variant, sql in statements.items():
                start_clocks = read_clocks()
                connection.execute(sql)
                samples[variant].append(read_clocks() - start_clocks)
    for variant in VARIANTS:
        seconds, cpu_seconds = np.median(samples[variant], axis=0)
        print(f"{variant:16} {seconds:6.2f} s, {cpu_seconds:6.2f} s of CPU")


def write_large_delta(directory: Path) -> Callable[[range], None]:
    """Return a function that commits files by number. Each claims its number as its bounds."""
    log = DeltaLog(directory)
    log.commit_schema(dict.fromkeys("abcde", "long") | {"part": "long"}, ["part"])

    def describe_file(number: int) -> dict[str, Any]:
        bounds = dict.fromkeys("abcde", number)
        stats = {
            "numRecords": 1,
            "minValues": bounds,
            "maxValues": bounds,
            "nullCount": dict.fromkeys("abcde", 0),
        }
        return log.describe_file(
            format_file_name(number),
            stats=stats,
            partitionValues={"part": str(number // FILES_PER_PARTITION)},
        )

    return lambda numbers: log.commit_actions(*map(describe_file, numbers))


def write_large_iceberg(directory: Path) -> Callable[[range], None]:
    """Like `write_large_delta`."""
    path = directory / format_file_name(0)
    table = create_iceberg(directory, pq.read_schema(path).append(pa.field("part", pa.int64())))
    table.add_files([str(path.resolve())])
    table.update_spec().add_identity("part").commit()
    constants = {
        "content": DataFileContent.DATA,
        "record_count": 1,
        "file_size_in_bytes": path.stat().st_size,
        "null_value_counts": dict.fromkeys(range(1, 6), 0),
    }

    def describe_file(number: int) -> dict[str, Any]:
        bounds = dict.fromkeys(range(1, 6), number.to_bytes(8, "little"))
        return constants | {
            "file_path": f"{directory}/{format_file_name(number)}",
            "partition": Record(number // FILES_PER_PARTITION),
            "lower_bounds": bounds,
            "upper_bounds": bounds,
        }

    return lambda numbers: commit_manifest(table, list(map(describe_file, numbers)))


def format_file_name(number: int) -> str:
    return f"{number // 1000}/part-{number % 1000:036}-c000.snappy.parquet"


def time_large_logs(cluster: Cluster, data: Path, file_count: int) -> None:
    """All files are links to 1,000 real ones."""
    (data / "0").mkdir()
    for number in range(1000):
        pq.write_table(pa.table({name: [0, file_count] for name in "abcde"}), data / format_file_name(number))
    for name, write_table in [("delta", write_large_delta), ("iceberg", write_large_iceberg)]:
        (data / name).mkdir()
        for index in range(file_count // 1000 + 1):
            (data / name / str(index)).symlink_to(data / "0")
        commit_files = write_table(data / name)
        for start in range(0, file_count, FILES_PER_COMMIT):
            commit_files(range(start, min(start + FILES_PER_COMMIT, file_count)))
        if name == "delta":
            DeltaTable(data / name).create_checkpoint()
        for step, condition in [
            ("first plan", "true"),
            ("warm plan", "true"),
            ("one partition", "part = 7"),
            ("one file by bounds", "e = 7"),
            ("half by bounds", f"e < {file_count // 2}"),
            ("after a commit", "true"),
        ]:
            if step == "after a commit":
                commit_files(range(file_count, file_count + 1))
            seconds = time_statement(cluster, f"EXPLAIN SELECT sum(a) FROM {name} WHERE {condition}")
            peak_mb = read_peak_rss_bytes(cluster.coordinators[0].pid) / 1e6
            print(f"{name:8} {step:20} {seconds:7.3f} s, coordinator's peak {peak_mb:4.0f} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    subjects = parser.add_mutually_exclusive_group(required=True)
    subjects.add_argument("--data", type=Path, help="time route_day on this freight data directory")
    subjects.add_argument("--file-count", type=int, help="time plans over logs of this many files")
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--partition-cache", choices=["off", "force"], default="off")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        (data := Path(directory, "data")).mkdir()
        arguments = ["--allow-iceberg-version-guess"]
        config = ClusterConfig(data=data, worker_count=8, thread_count=1, coordinator_arguments=arguments)
        with Cluster(config, Path(directory, "state")) as cluster:
            if options.data:
                compare_route_day(cluster, data, options.data, options.rounds, options.partition_cache)
            else:
                time_large_logs(cluster, data, options.file_count)
            cluster.check_memory_cap()


if __name__ == "__main__":
    main()
