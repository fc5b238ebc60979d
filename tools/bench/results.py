"""Times results of several sizes through each client, query included, beside DuckDB's own Python client."""

import argparse
import os
import subprocess
import tempfile
import timeit
from collections.abc import Callable, Collection
from pathlib import Path
from statistics import median

import adbc_driver_flightsql.dbapi as flight_sql
import adbc_driver_postgresql.dbapi as adbc_postgresql
import pandas as pd
import polars as pl
import sqlalchemy

from bench.engines import connect_pinned_duckdb
from bench.options import STANDARD_CORE_COUNT, parse_numbers
from bench.report import print_table
from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT

Client = Callable[[str], int]
"""Runs a query, and returns the count of rows received."""


def connect_clients(cluster: Cluster, data_directory: Path, cores: Collection[int]) -> dict[str, Client]:
    flight = flight_sql.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}", autocommit=True)
    adbc = adbc_postgresql.connect(cluster.get_conninfo(), autocommit=True)
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://analyst@127.0.0.1:{cluster.port}/plimsoll")
    connection, reference = cluster.connect(), connect_pinned_duckdb(data_directory, cores)
    psql = ["psql", cluster.get_conninfo(), "--no-psqlrc", "--no-align", "--tuples-only", "--command"]
    return {
        "psql, with its start": lambda sql: subprocess.check_output(
            [*psql, sql], stderr=subprocess.PIPE
        ).count(b"\n"),
        "psycopg, last row received": lambda sql: connection.execute(sql).rowcount,
        "psycopg, Python tuples": lambda sql: len(connection.execute(sql).fetchall()),
        "DuckDB, Python tuples": lambda sql: len(reference.execute(sql).fetchall()),
        "psycopg, pandas": lambda sql: len(pd.read_sql(sql, engine)),
        "psycopg, Polars": lambda sql: len(pl.read_database(sql, connection)),
        "ADBC PostgreSQL, pandas": lambda sql: len(pd.read_sql(sql, adbc)),
        "ADBC PostgreSQL, Polars": lambda sql: len(pl.read_database(sql, adbc)),
        "ADBC Flight SQL, pandas": lambda sql: len(pd.read_sql(sql, flight)),
        "ADBC Flight SQL, Polars": lambda sql: len(pl.read_database(sql, flight)),
    }


def time_client(client: Client, table: str, row_count: int, repeat_count: int) -> str:
    """Return the median seconds that `client` takes to receive `row_count` rows of `table`."""

    def run_query() -> None:
        if (received_count := client(f"SELECT * FROM {table} LIMIT {row_count}")) != row_count:
            raise RuntimeError(f"received {received_count} rows, expected {row_count}")

    return f"{median(timeit.repeat(run_query, repeat=repeat_count, number=1)):.3f}"


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.results", description=__doc__)
    parser.add_argument("data", type=Path, help="freight tables")
    parser.add_argument("--table", default="parcels")
    parser.add_argument("--row-counts", type=parse_numbers, default="1,10000,5000000")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--clients", default="", help="run only those whose name contains this text")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))[:STANDARD_CORE_COUNT]
    config = ClusterConfig(options.data, worker_count=8, memory_cap_bytes=256 << 20, cores=cores)
    with (
        tempfile.TemporaryDirectory(dir=REPOSITORY_ROOT / "target") as directory,
        Cluster(config, Path(directory)) as cluster,
    ):
        print_table(
            ["client", *(f"{count:,} rows, s" for count in options.row_counts)],
            [
                [
                    name,
                    *(
                        time_client(client, options.table, count, options.repeats)
                        for count in options.row_counts
                    ),
                ]
                for name, client in connect_clients(cluster, options.data, cores).items()
                if options.clients in name
            ],
        )


if __name__ == "__main__":
    main()
