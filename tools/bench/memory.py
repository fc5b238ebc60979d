"""Measures peak memory on inputs that expand, each at its usual size and at ten times that.

Each case gets a new cluster. A statement may be refused, but the command exits with 1 if a process ends, the
coordinator exceeds its documented memory, or a worker exceeds its cap.
"""

import argparse
import gzip
import json
import re
import struct
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from adbc_driver_flightsql import dbapi as flight_sql

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog
from harness.process import Process, read_peak_rss_bytes
from harness.wire import SYNC, RawSession, build_message, build_parse

# The default --memory-budget, and the program.
COORDINATOR_MEBIBYTES = 1024 + 90
# The caches of footers, samples and deleted positions, and the metadata that scans read ahead.
SCAN_MEBIBYTES = 256 + 32 + 256 + 64
# The cache of the file lists of Delta and Iceberg.
FILE_LIST_MEBIBYTES = 3072
WORKER_CAP_BYTES = 200_000_000
SCAN_SECONDS = 20
SUCCESS = "ok"


@dataclass(frozen=True)
class Case:
    run: Callable[[Cluster, Path, int], str]
    """Gets the directory of the tables and the scale, and returns the outcome."""
    cache_mebibytes: int = 0


def run_sql(cluster: Cluster, sql: str, parameters: Sequence[Any] | None = None, options: str = "") -> str:
    """Return the SQLSTATE of a failure. The rows of a COPY are discarded as they arrive."""
    with closing(cluster.connect(options=options)) as connection:
        try:
            if sql.endswith("TO STDOUT"):
                with connection.cursor().copy(sql) as copy:
                    for _ in copy:
                        pass
            else:
                connection.execute(sql, parameters)
        except psycopg.Error as error:
            return error.sqlstate or "disconnected"
    return SUCCESS


def run_flight_sql(cluster: Cluster, sql: str, parameters: pa.RecordBatch | None = None) -> str:
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
        try:
            cursor.execute(sql, parameters)
            for _ in cursor.fetch_record_batch():
                pass
        except (flight_sql.Error, OSError) as error:
            match = re.search(r"\b5[34]\d{3}\b", str(error))
            return match[0] if match else str(error)
    return SUCCESS


def run_concurrently(client_count: int, run_client: Callable[[int], str]) -> str:
    with ThreadPoolExecutor(client_count) as executor:
        counts = Counter(executor.map(run_client, range(client_count)))
    return ", ".join(f"{count} {outcome}" for outcome, count in sorted(counts.items()))


def write_events(tables: Path, row_count: int) -> None:
    ids = np.arange(row_count)
    pq.write_table(
        pa.table({"id": ids, "note": pa.array(['5" pipe']).take(ids * 0)}), tables / "events.parquet"
    )


def insert_arrays(cluster: Cluster, _tables: Path, scale: int) -> str:
    ids = list(range(100_000))
    cluster.execute("CREATE TABLE parcels (id bigint, label text)")
    sql = "INSERT INTO parcels SELECT * FROM unnest(%s::bigint[], %s::text[])"
    return run_concurrently(scale, lambda _: run_sql(cluster, sql, [ids, [f"parcel {id_}" for id_ in ids]]))


def bind_integer_array(cluster: Cluster, _tables: Path, scale: int) -> str:
    return run_sql(cluster, "SELECT count(*) FROM unnest(%t::integer[])", [[1] * 200_000 * scale])


def compare_with_array(cluster: Cluster, _tables: Path, scale: int) -> str:
    return run_sql(cluster, "SELECT 1 = ANY(%t)", [[1] * 100_000 * scale])


def bind_padded_numerics(cluster: Cluster, _tables: Path, scale: int) -> str:
    element_count, element = 8000 * scale, struct.pack(">i5h", 10, 1, 0, 0, 2000, 1)
    array = struct.pack(">5i", 1, 0, 1700, element_count, 1) + element * element_count
    bind = build_message(b"B", b"\0\0\0\1\0\1\0\1" + len(array).to_bytes(4) + array + b"\0\0")
    request = build_parse(b"SELECT cardinality($1::numeric[])") + bind + build_message(b"E", bytes(5)) + SYNC
    with closing(RawSession(cluster.port)) as session:
        return next(iter(session.exchange_messages(request)), SUCCESS)


def bind_flight_list(cluster: Cluster, _tables: Path, scale: int) -> str:
    elements = pa.DictionaryArray.from_arrays(pa.array([0] * 8000 * scale, pa.int8()), ["x" * 100_000])
    parameters = pa.record_batch([pa.ListArray.from_arrays([0, len(elements)], elements)], ["list"])
    return run_flight_sql(cluster, "SELECT 'a' = ANY($1)", parameters)


def fetch_deep_rows(cluster: Cluster, tables: Path, scale: int) -> str:
    write_events(tables, 250)
    sql = f"COPY (SELECT {'ROW(' * 20}note{')' * 20} FROM events) TO STDOUT"
    return run_concurrently(scale, lambda _: run_sql(cluster, sql))


def fetch_null_structs(cluster: Cluster, tables: Path, scale: int) -> str:
    write_events(tables, 400_000 * scale)
    details = {f"f{index}": index for index in range(500)}
    pq.write_table(pa.table({"id": [1], "details": [details]}), tables / "claims.parquet")
    sql = "SELECT array_agg(details) FROM events LEFT JOIN claims USING (id) GROUP BY id / 2000"
    return run_flight_sql(cluster, sql)


def run_scans(cluster: Cluster, query_count: int, template: str) -> str:
    """The cluster is too small to finish the queries, so their splits stay queued until the timeout."""
    options = f"-csharing=off -cstatement_timeout={SCAN_SECONDS}s"
    return run_concurrently(
        query_count, lambda index: run_sql(cluster, template.format(index), None, options)
    )


def scan_deletion_vectors(cluster: Cluster, tables: Path, scale: int) -> str:
    log, row_count = DeltaLog(tables / "events"), 4_000_000
    log.commit_schema({"route": "long"})
    action = log.write_file("0.parquet", {"route": np.arange(row_count) // 1000 % 500}, 500_000)
    positions = np.flatnonzero(np.random.default_rng(1).random(row_count) < 0.07).tolist()
    vector = log.delete_rows(action, positions)["add"]["deletionVector"]
    names = [f"{index}.parquet" for index in range(1, 600)]
    for name in names:
        (log.directory / name).hardlink_to(log.directory / "0.parquet")
    log.commit_actions(*(log.describe_file(name, deletionVector=vector) for name in names))
    totals = ", ".join(
        f"(SELECT sum(route) FROM events WHERE route <> {key} + {{0}}) t{key}" for key in range(24)
    )
    return run_scans(cluster, scale, f"SELECT * FROM {totals}")


def scan_wide_files(cluster: Cluster, tables: Path, scale: int) -> str:
    (directory := tables / "features").mkdir()
    columns = {f"c{index}": np.arange(100_000) // 1000 + index for index in range(500)}
    pq.write_table(pa.table(columns), directory / "0.parquet", row_group_size=25_000)
    for index in range(1, 1200 * scale):
        (directory / f"{index}.parquet").hardlink_to(directory / "0.parquet")
    sums = ", ".join(f"sum({name})" for name in columns)
    return run_scans(cluster, 30, f"SELECT {sums} FROM features WHERE c0 <> {{}}")


def scan_large_footer(cluster: Cluster, tables: Path, scale: int) -> str:
    columns = {f"c{index}": np.arange(10_000 * scale) // 7 + index for index in range(500)}
    pq.write_table(pa.table(columns), tables / "features.parquet", row_group_size=200)
    sums = ", ".join(f"sum({name})" for name in columns)
    return run_scans(cluster, 30, f"SELECT {sums} FROM features WHERE c0 <> {{}}")


def read_delta_log(cluster: Cluster, tables: Path, scale: int) -> str:
    log = DeltaLog(tables / "events")
    log.commit_schema({"id": "long"})
    fields = log.write_file("0.parquet", {"id": [0]})["add"]
    for first_id in range(0, 100_000 * scale, 10_000):
        bounds = (
            (id_, {"minValues": {"id": id_}, "maxValues": {"id": id_}})
            for id_ in range(first_id, first_id + 10_000)
        )
        log.commit_actions(
            *(
                {"add": fields | {"path": f"{id_}.parquet", "stats": json.dumps({"numRecords": 1} | values)}}
                for id_, values in bounds
            )
        )
    return run_sql(cluster, "SELECT count(*) FROM events WHERE id = 0")


def read_gzipped_metadata(cluster: Cluster, tables: Path, scale: int) -> str:
    (directory := tables / "items/metadata").mkdir(parents=True)
    content = b'{"padding":[' + b'{"":0},' * 1_800_000 * scale + b'0],"format-version":2}'
    (directory / "v1.metadata.json").write_bytes(gzip.compress(content))
    return run_sql(cluster, "SELECT * FROM items")


def hold_transactions(cluster: Cluster, _tables: Path, scale: int) -> str:
    def run_transaction(client_index: int) -> str:
        with closing(cluster.connect(prepare_threshold=None)) as connection:
            try:
                connection.execute("BEGIN")
                for index in range(500):
                    connection.execute(f'SAVEPOINT "{"x" * 1_000_000}"')
                    connection.execute(f"CREATE VIEW v{client_index}_{index} AS SELECT '{'x' * 100_000}' a")
            except psycopg.Error as error:
                return error.sqlstate or "disconnected"
        return SUCCESS

    return run_concurrently(2 * scale, run_transaction)


def build_numeric_arrays(tables: Path, scale: int) -> str:
    write_events(tables, 3_000_000)
    return f"SELECT array_agg(round((id % 100)::numeric, {100 * scale})) AS a FROM events GROUP BY id / 5000"


def store_numeric_arrays(cluster: Cluster, tables: Path, scale: int) -> str:
    return run_sql(cluster, f"CREATE TABLE weights AS {build_numeric_arrays(tables, scale)}")


def export_numeric_arrays(cluster: Cluster, tables: Path, scale: int) -> str:
    return run_sql(cluster, f"COPY ({build_numeric_arrays(tables, scale)}) TO 'weights.parquet'")


def store_numerics(cluster: Cluster, tables: Path, scale: int) -> str:
    write_events(tables, 3_000_000)
    return run_sql(cluster, f"CREATE TABLE weights AS SELECT round(id::numeric, {200 * scale}) a FROM events")


CASES = {
    "parameters/bulk_insert": Case(insert_arrays),
    "parameters/integer_array": Case(bind_integer_array),
    "parameters/any": Case(compare_with_array),
    "parameters/binary_numerics": Case(bind_padded_numerics),
    "parameters/flight_list": Case(bind_flight_list),
    "results/deep_rows": Case(fetch_deep_rows),
    "results/null_structs": Case(fetch_null_structs),
    "splits/deletion_vectors": Case(scan_deletion_vectors, SCAN_MEBIBYTES),
    "splits/wide_files": Case(scan_wide_files, SCAN_MEBIBYTES),
    "metadata/large_footer": Case(scan_large_footer, SCAN_MEBIBYTES),
    "metadata/delta_log": Case(read_delta_log, FILE_LIST_MEBIBYTES),
    "metadata/gzipped_iceberg": Case(read_gzipped_metadata),
    "transactions/savepoints_and_views": Case(hold_transactions),
    "parquet/stored_arrays": Case(store_numeric_arrays),
    "parquet/stored_numerics": Case(store_numerics),
    "parquet/exported_arrays": Case(export_numeric_arrays),
}


def wait_within_limit(future: Future[str], coordinator: Process, max_mebibytes: int) -> str:
    """Kill the coordinator at twice `max_mebibytes`, which protects the machine."""
    while not wait([future], timeout=0.05).done:
        if coordinator.is_running() and read_peak_rss_bytes(coordinator.pid) >> 20 > 2 * max_mebibytes:
            coordinator.kill()
    return future.result()


def measure_case(name: str, scale: int) -> bool:
    """Print a row of the report, and return whether every process has stayed within its limit."""
    case = CASES[name]
    max_mebibytes = COORDINATOR_MEBIBYTES + case.cache_mebibytes
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        (tables := Path(directory, "tables")).mkdir()
        config = ClusterConfig(tables, memory_cap_bytes=WORKER_CAP_BYTES)
        with Cluster(config, Path(directory, "state")) as cluster:
            [coordinator] = cluster.coordinators
            outcome = wait_within_limit(
                executor.submit(case.run, cluster, tables, scale), coordinator, max_mebibytes
            )
            prefix = f"| `{name}` | {scale} | {outcome} |"
            if not all(process.is_running() for process in cluster.processes):
                print(f"{prefix} a process has ended | {max_mebibytes} | |", flush=True)
                return False
            peak_mebibytes = read_peak_rss_bytes(coordinator.pid) >> 20
            worker_bytes = max(read_peak_rss_bytes(worker.pid) for worker in cluster.workers)
    print(f"{prefix} {peak_mebibytes} | {max_mebibytes} | {worker_bytes / 1e6:.0f} |", flush=True)
    return peak_mebibytes <= max_mebibytes and worker_bytes <= WORKER_CAP_BYTES


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="*", default=[""], help="run only the cases that start with these")
    parser.add_argument("--scales", type=int, nargs="+", default=[1, 10])
    options = parser.parse_args()
    print("| Case | Scale | Outcome | Coordinator, MiB | Its limit, MiB | Worker, MB |")
    print("|---" * 6 + "|")
    names = [name for name in CASES if name.startswith(tuple(options.prefixes))]
    results = [measure_case(name, scale) for name in names for scale in options.scales]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
