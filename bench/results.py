"""Times small and large results through psql and psycopg, beside DuckDB's own Python client."""

import argparse
import os
import subprocess
import tempfile
import timeit
from collections.abc import Callable
from pathlib import Path
from statistics import median

from bench.engines import connect_pinned_duckdb
from bench.options import STANDARD_CORE_COUNT, parse_numbers
from bench.report import print_table
from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT

REPEAT_COUNT = 3


def time_client(count_rows: Callable[[str], int], row_count: int) -> str:
    """Return the median seconds that a client takes to receive `row_count` parcels."""

    def run_query() -> None:
        if (received_count := count_rows(f"SELECT * FROM parcels LIMIT {row_count}")) != row_count:
            raise RuntimeError(f"received {received_count} rows, expected {row_count}")

    return f"{median(timeit.repeat(run_query, repeat=REPEAT_COUNT, number=1)):.3f}"


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.results", description=__doc__)
    parser.add_argument("data", type=Path, help="freight tables")
    parser.add_argument("--row-counts", type=parse_numbers, default="1,10000,5000000")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))[:STANDARD_CORE_COUNT]
    config = ClusterConfig(options.data, worker_count=8, memory_cap_bytes=256 << 20, cores=cores)
    reference = connect_pinned_duckdb(options.data, cores)
    with (
        tempfile.TemporaryDirectory(dir=REPOSITORY_ROOT / "target") as directory,
        Cluster(config, Path(directory)) as cluster,
        cluster.connect() as connection,
    ):
        psql = ["psql", cluster.get_conninfo(), "--no-psqlrc", "--no-align", "--tuples-only", "--command"]
        clients: dict[str, Callable[[str], int]] = {
            "psql, with its start": lambda sql: subprocess.check_output(
                [*psql, sql], stderr=subprocess.PIPE
            ).count(b"\n"),
            "psycopg, last row received": lambda sql: connection.execute(sql).rowcount,
            "psycopg, Python tuples": lambda sql: len(connection.execute(sql).fetchall()),
            "DuckDB, Python tuples": lambda sql: len(reference.execute(sql).fetchall()),
        }
        print_table(
            ["client", *(f"{count:,} rows, s" for count in options.row_counts)],
            [
                [name, *(time_client(client, count) for count in options.row_counts)]
                for name, client in clients.items()
            ],
        )


if __name__ == "__main__":
    main()
