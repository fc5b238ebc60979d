"""COPY TO a Parquet file takes a coordinator far past --memory-budget (M9, M10).

An export reserves a fixed 64 MiB, but its Parquet writer keeps state for each column. With --control, the same rows are
exported as CSV, and the saved result is not used as a table.
Exit status: 0 if every case passes, 1 if the bug shows, 2 if the set-up failed.
"""

import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_peak_rss_bytes

FILE_FORMAT = "csv" if "--control" in sys.argv else "parquet"
# The default budget, the program, and a generous allowance for what is outside the budget.
LIMIT_MIB = 1024 + 90 + 200
LONG_COLUMNS = ", ".join(
    f"CASE WHEN id = {index} THEN repeat(label, 100000) END AS c{index}" for index in range(200)
)
SMALLINT_COLUMNS = ", ".join(f"((id + {index}) % 7)::smallint AS c{index}" for index in range(1600))
# Name, concurrent exports, query and row count.
CASES = [
    (
        "one export of 200 text columns with one 3.2 MB value each",
        1,
        f"SELECT {LONG_COLUMNS} FROM parcels WHERE id < 200",
        200,
    ),
    ("six exports of 1,600 smallint columns", 6, f"SELECT {SMALLINT_COLUMNS} FROM parcels", 30000),
]


def check_case(directory: Path, index: int) -> bool:
    name, export_count, query, row_count = CASES[index]
    exports = directory / f"exports-{index}"
    exports.mkdir()
    config = ClusterConfig(
        data=directory / "tables",
        worker_count=1,
        memory_cap_bytes=500_000_000,
        coordinator_arguments=[f"--export-location={exports}"],
    )
    with Cluster(config, directory / f"state-{index}") as cluster:

        def export_rows(number: int) -> str:
            try:
                with cluster.connect() as connection:
                    return connection.execute(
                        f"COPY ({query}) TO '{exports}/{number}' (FORMAT {FILE_FORMAT})"
                    ).statusmessage
            except psycopg.Error as error:
                return str(error.sqlstate)

        with ThreadPoolExecutor(export_count) as executor:
            tags = set(executor.map(export_rows, range(export_count)))
        peak_mib = read_peak_rss_bytes(cluster.coordinators[0].pid) >> 20
    print(f"{name}: expected a VmHWM under {LIMIT_MIB} MiB, got {peak_mib} MiB; outcomes {tags}")
    return peak_mib < LIMIT_MIB and tags <= {f"COPY {row_count}", "53200"}


def check_saved_result(directory: Path) -> bool:
    """query_result() as a table uses the same writer, and needs only the role reader."""
    config = ClusterConfig(data=directory / "tables", worker_count=1, memory_cap_bytes=500_000_000)
    with Cluster(config, directory / "state-result") as cluster:
        cluster.execute(f"BEGIN; DECLARE saved CURSOR FOR {CASES[0][2]}; MOVE ALL IN saved; COMMIT")
        query_id = cluster.fetch_value("SELECT query_id FROM system.queries")
        try:
            outcome = (
                cluster.fetch_value(f"SELECT count(*) FROM query_result('{query_id}')")
                if FILE_FORMAT == "parquet"
                else 200
            )
        except psycopg.Error as error:
            outcome = error.sqlstate
        peak_mib = read_peak_rss_bytes(cluster.coordinators[0].pid) >> 20
    print(
        f"count(*) of a saved result of 200 rows: expected a VmHWM under {LIMIT_MIB} MiB, got {peak_mib} MiB; outcome {outcome}"
    )
    return peak_mib < LIMIT_MIB and outcome in (200, "53200")


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        tables = Path(name) / "tables"
        tables.mkdir()
        duckdb.sql("SELECT id, md5(id::text) AS label FROM range(30000) t(id)").write_parquet(
            f"{tables}/parcels.parquet"
        )
        outcomes = [check_case(Path(name), index) for index in range(len(CASES))]
        return 0 if all([*outcomes, check_saved_result(Path(name))]) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
