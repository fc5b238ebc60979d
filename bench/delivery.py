"""Times the delivery of one saved result to each client, over Flight SQL and over the PostgreSQL protocol."""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import adbc_driver_flightsql.dbapi as flight_sql
import adbc_driver_postgresql.dbapi as adbc_postgresql
import pandas as pd
import polars as pl
import sqlalchemy

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds, run_plimsoll

ROW_COUNT = 10_000_000
SQL = f"SELECT * FROM scan_events LIMIT {ROW_COUNT}"


def build_readers(cluster: Cluster) -> dict[str, Callable[[], int]]:
    """Return a function for each client, which runs the query and returns the count of rows received."""
    flight = flight_sql.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}", autocommit=True)
    adbc = adbc_postgresql.connect(cluster.get_conninfo(), autocommit=True)
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://analyst@127.0.0.1:{cluster.port}/plimsoll")
    libpq = cluster.connect()

    def read_arrow(connection: Any) -> int:
        with connection.cursor() as cursor:
            return int(cursor.execute(SQL).fetch_arrow_table().num_rows)

    return {
        "Flight SQL, ADBC, to Arrow": lambda: read_arrow(flight),
        "Flight SQL, ADBC, to pandas": lambda: len(pd.read_sql(SQL, flight)),
        "Flight SQL, ADBC, to Polars": lambda: len(pl.read_database(SQL, flight)),
        "PostgreSQL, libpq, undecoded": lambda: libpq.execute(SQL).rowcount,
        "PostgreSQL, ADBC, to pandas": lambda: len(pd.read_sql(SQL, adbc)),
        "PostgreSQL, ADBC, to Polars": lambda: len(pl.read_database(SQL, adbc)),
        "PostgreSQL, psycopg, to pandas": lambda: len(pd.read_sql(SQL, engine)),
        "PostgreSQL, psycopg, to Polars": lambda: len(pl.read_database(SQL, libpq)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--clients", default="", help="run only those whose name contains this text")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        run_plimsoll("generate", f"{directory}/data", "--scale", 0.002)
        with Cluster(ClusterConfig(data=f"{directory}/data"), Path(directory, "state")) as cluster:
            readers = {name: read for name, read in build_readers(cluster).items() if options.clients in name}
            samples: dict[str, list[tuple[float, float]]] = {name: [] for name in readers}
            pid = cluster.coordinators[0].pid
            for name, read_rows in [*readers.items()] * options.repeats:
                start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(pid)
                if (row_count := read_rows()) != ROW_COUNT:
                    raise SystemExit(f"{name}: received {row_count} rows, expected {ROW_COUNT}")
                samples[name].append(
                    (time.monotonic() - start_time, read_cpu_seconds(pid) - start_cpu_seconds)
                )
    for name, pairs in samples.items():
        seconds, cpu_seconds = zip(*pairs, strict=True)
        print(
            f"{name:32} median {statistics.median(seconds):5.2f} s, "
            f"range {min(seconds):.2f} to {max(seconds):.2f} s, "
            f"coordinator's CPU {statistics.median(cpu_seconds):.2f} s"
        )


if __name__ == "__main__":
    main()
