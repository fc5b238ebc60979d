"""Times a write of `scan_events` to a Delta table, and DuckDB's write of the same Parquet files.

Iceberg's files come from the same workers' code. Delta needs no server, whose time would be counted too.
"""

import argparse
import resource
import shutil
import tempfile
import time
from pathlib import Path

import duckdb

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds

PARTITION_KEYS = {"none": None, "day": "scanned_at::date", "2000": "parcel_id % 2000"}


def report_write(label: str, directory: Path, seconds: float, cpu_seconds: float) -> tuple[int, int]:
    """Print the figures, delete the files, and return their row count and checksum."""
    sizes = [path.stat().st_size for path in directory.rglob("*.parquet")]
    print(f"{label}: {seconds:.1f} s, {cpu_seconds:.1f} CPU s, {len(sizes)} files, {sum(sizes) / 1e6:.0f} MB")
    sql = f"SELECT count(*), sum(hash(parcel_id, scanned_at)) FROM '{directory}/**/*.parquet'"
    [totals] = duckdb.execute(sql).fetchall()
    shutil.rmtree(directory)
    return totals


def write_with_plimsoll(cluster: Cluster, sql: str, is_partitioned: bool, directory: Path) -> tuple[int, int]:
    def sum_cpu_seconds() -> float:
        return sum(read_cpu_seconds(process.pid) for process in cluster.processes)

    partitioning = "['part']" if is_partitioned else "[]"
    properties = f"format = 'DELTA', location = '{directory}', partitioned_by = ARRAY{partitioning}"
    start_time, start_cpu_seconds = time.monotonic(), sum_cpu_seconds()
    cluster.execute(f"CREATE TABLE written WITH ({properties}) AS {sql}")
    seconds, cpu_seconds = time.monotonic() - start_time, sum_cpu_seconds() - start_cpu_seconds
    cluster.execute("DROP TABLE written")
    cluster.check_memory_cap()
    return report_write("Plimsoll", directory, seconds, cpu_seconds)


def write_with_duckdb(
    connection: duckdb.DuckDBPyConnection, sql: str, is_partitioned: bool, directory: Path
) -> tuple[int, int]:
    def sum_cpu_seconds() -> float:
        return sum(resource.getrusage(resource.RUSAGE_SELF)[:2])

    option = "PARTITION_BY (part)" if is_partitioned else "PER_THREAD_OUTPUT"
    start_time, start_cpu_seconds = time.monotonic(), sum_cpu_seconds()
    connection.execute(f"COPY ({sql}) TO '{directory}' (FORMAT parquet, {option})")
    seconds, cpu_seconds = time.monotonic() - start_time, sum_cpu_seconds() - start_cpu_seconds
    return report_write("DuckDB", directory, seconds, cpu_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--memory-cap-mb", type=int, default=500)
    parser.add_argument("--keys", nargs="+", choices=PARTITION_KEYS, default=list(PARTITION_KEYS))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name, duckdb.connect() as connection:
        directory = Path(directory_name)
        config = ClusterConfig(
            data=arguments.data,
            worker_count=arguments.workers,
            thread_count=arguments.threads,
            memory_cap_bytes=arguments.memory_cap_mb * 1_000_000,
            coordinator_arguments=[f"--writable-location={directory}/output"],
            worker_arguments=["--partition-cache-size=0", "--spill-quota=10GB"],
        )
        connection.execute(
            f"""SET threads = {arguments.workers * arguments.threads}; SET TimeZone = 'UTC';
            SET memory_limit = '{arguments.workers * arguments.memory_cap_mb}MB';
            SET temp_directory = '{directory}/duckdb';
            CREATE VIEW scan_events AS FROM '{arguments.data}/scan_events/**/*.parquet'"""
        )
        with Cluster(config, directory / "state") as cluster:
            for name in arguments.keys:
                key = PARTITION_KEYS[name]
                sql = f"SELECT *{f', {key} AS part' if key else ''} FROM scan_events"
                print(f"Partitions: {name}")
                totals = write_with_plimsoll(cluster, sql, bool(key), directory / "output/plimsoll")
                expected_totals = write_with_duckdb(connection, sql, bool(key), directory / "output/duckdb")
                if totals != expected_totals:
                    raise AssertionError(f"the files have the totals {totals} instead of {expected_totals}")


if __name__ == "__main__":
    main()
