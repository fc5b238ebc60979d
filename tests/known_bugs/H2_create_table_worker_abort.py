"""CREATE TABLE AS aborts a worker, because the Parquet writer's memory is not reserved (B1, B10, M3).

Each case runs one statement on an idle worker with a cap of 200 MB. With --control, the same rows go to the client
instead of a table. Exit status: 0 if every case passes, 1 if the bug shows, 2 if the set-up failed.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig

IS_CONTROL = "--control" in sys.argv
# Each of 24 text columns has one value of 3.2 MB, each in another row. No row exceeds 3.2 MB.
DOCUMENT_COLUMNS = ", ".join(
    f"CASE WHEN id = {index} THEN repeat(md5(id::text), 100000) END AS c{index}" for index in range(24)
)
FEATURE_COLUMNS = ", ".join(f"amount + {index} AS c{index}" for index in range(1600))
# Name, thread count, query, and the aggregates that are compared with DuckDB's.
CASES = [
    ("long values", 2, "SELECT * FROM documents", "count(*), sum(length(c0)), sum(length(c23))"),
    (
        "1,600 integer columns",
        8,
        f"SELECT {FEATURE_COLUMNS} FROM amounts WHERE id % 50 = 0",
        "count(*), sum(c0), sum(c1599)",
    ),
]


def write_tables(directory: Path) -> duckdb.DuckDBPyConnection:
    directory.mkdir()
    reference = duckdb.connect(config={"threads": 2, "memory_limit": "2GB"})
    reference.execute(f"CREATE TABLE documents AS SELECT id, {DOCUMENT_COLUMNS} FROM range(24) t(id)")
    reference.execute(
        "CREATE TABLE amounts AS SELECT id, (hash(id) % 50000)::bigint AS amount FROM range(2000000) t(id)"
    )
    (directory / "documents").mkdir()
    for row in range(24):
        reference.execute(
            f"COPY (FROM documents WHERE id = {row}) TO '{directory}/documents/{row:02}.parquet'"
        )
    reference.execute(f"COPY amounts TO '{directory}/amounts.parquet'")
    return reference


def check_case(directory: Path, reference, index: int) -> bool:
    name, thread_count, query, aggregates = CASES[index]
    expected = reference.execute(f"SELECT {aggregates} FROM ({query}) t").fetchall()
    config = ClusterConfig(data=directory / "tables", worker_count=1, thread_count=thread_count)
    with Cluster(config, directory / f"state-{index}") as cluster, cluster.connect() as connection:
        connection.execute("SET statement_timeout = 50000")
        try:
            if IS_CONTROL:
                with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
                    actual, expected = sum(1 for _ in copy), expected[0][0]
            else:
                connection.execute(f"CREATE TABLE saved AS {query}")
                actual = connection.execute(f"SELECT {aggregates} FROM saved").fetchall()
        except psycopg.Error as error:
            actual = f"{error.sqlstate} {error}"
        worker = cluster.workers[0]
        state = "running" if worker.is_running() else f"exit status {worker.popen.returncode}"
        failures = [line for line in worker.read_log().splitlines() if "memory allocation" in line][:1]
        print(f"{name}: expected {expected} and a running worker\n  got {actual}; worker: {state} {failures}")
        return actual == expected and worker.is_running()


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        reference = write_tables(directory / "tables")
        return 0 if all([check_case(directory, reference, index) for index in range(len(CASES))]) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
