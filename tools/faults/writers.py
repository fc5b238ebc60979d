"""The clients that change tables and export files, those that read them, and the check of what they saw."""

import itertools
import random
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
from pyarrow import csv, parquet

from faults.clients import Clients, Session
from faults.consistency import Access, describe_wrong_members, list_stale_reads
from faults.record import Request
from faults.statements import JOIN, digest_rows
from harness.reference import connect_duckdb
from harness.session import Store

# The rows of the written tables and of the exports.
SOURCE_SQL = f"""SELECT parcel_id, count(*) AS scan_count, min(tracking_number) AS tracking_number
    FROM {JOIN} WHERE route_id BETWEEN 100 AND 200 GROUP BY 1"""
SUMMARY_COLUMNS = (
    "count(*), count(DISTINCT parcel_id), sum(scan_count * (parcel_id % 97)), max(tracking_number)"
)
BATCH_SQL = "SELECT parcel_id, dwell_seconds FROM scan_events WHERE (dwell_seconds + depot_id) % 1499 = 0"
BATCH_SUMMARY_SQL = """SELECT batch, count(*), sum(dwell_seconds + weight_grams)
    FROM {} AS event JOIN parcels USING (parcel_id) GROUP BY 1"""
BATCHES_PER_PARTITION = 4
# A query fails once this many of its snapshots have had a file replaced.
MAX_SNAPSHOT_COUNT = 9
# The resolution of a timeline's times, relative to the notice of the query's id.
TIMELINE_TOLERANCE_SECONDS = 0.1


def draw_timeout_ms(rng: random.Random) -> int:
    """A fifth of the writes get a timeout, which may expire at any step of the commit."""
    return rng.randint(50, 5000) if rng.random() < 0.2 else 0


class WriteLoad(ABC):
    writer_count, reader_count, write_pause_seconds = 1, 1, 1.0

    def __init__(self) -> None:
        self.versions = itertools.count(1)
        self.writes: list[Access] = []
        self.reads: list[Request] = []

    def start_clients(self, clients: Clients) -> None:
        for _ in range(self.writer_count):
            clients.start_client(self.run_write, self.write_pause_seconds)
        for _ in range(self.reader_count):
            clients.start_client(self.run_read, 0.5)

    def add_initial_version(self, version: int | None) -> None:
        self.writes.append(Access(Request("", "", 0, end_time=time.monotonic()), version))

    @abstractmethod
    def run_write(self, session: Session, rng: random.Random) -> None: ...

    @abstractmethod
    def run_read(self, session: Session, rng: random.Random) -> None: ...

    @abstractmethod
    def list_violations(self) -> Iterator[str]: ...


class ReplacedTables(WriteLoad):
    """One client replaces or drops the tables, several in one transaction. Every row holds its version."""

    def __init__(self, names: list[str], data_directory: Path) -> None:
        super().__init__()
        self.names = names
        self.add_initial_version(None)
        rows_sql = " UNION ALL ".join(SOURCE_SQL for _ in names)
        self.expected_summary = (
            connect_duckdb(data_directory).sql(f"SELECT {SUMMARY_COLUMNS} FROM ({rows_sql})").fetchall()[0]
        )

    def run_write(self, session: Session, rng: random.Random) -> None:
        version = next(self.versions) if rng.random() < 0.9 else None
        creation = f"AS SELECT {version} AS version, * FROM ({SOURCE_SQL}) AS source"
        changes = [
            f"CREATE OR REPLACE TABLE {name} {creation}" if version else f"DROP TABLE IF EXISTS {name}"
            for name in self.names
        ]
        if len(changes) == 1:
            self.writes.append(Access(session.run_statement(changes[0], None, draw_timeout_ms(rng)), version))
        elif all(session.run_statement(sql).has_succeeded() for sql in ["BEGIN", *changes]):
            if rng.random() < 0.2:
                session.run_statement("ROLLBACK")
            else:
                self.writes.append(Access(session.run_statement("COMMIT"), version))

    def run_read(self, session: Session, rng: random.Random) -> None:
        rows_sql = " UNION ALL ".join(f"SELECT * FROM {name}" for name in self.names)
        sql = f"SELECT min(version), max(version), {SUMMARY_COLUMNS} FROM ({rows_sql}) AS versions"
        self.reads.append(session.run_statement(sql, "^42P01"))

    def list_violations(self) -> Iterator[str]:
        accesses = [Access(read, None) for read in self.reads if read.sqlstate == "42P01"]
        for read in self.reads:
            for min_version, max_version, *summary in read.rows or []:
                accesses.append(Access(read, min_version))
                if min_version != max_version or tuple(summary) != self.expected_summary:
                    yield f"a partial table or transaction was read: {read}"
        yield from (f"a read is not linearizable: {read}" for read in list_stale_reads(self.writes, accesses))


class AppendedTable(WriteLoad):
    """Concurrent clients each add a row, by reading and replacing the table."""

    writer_count = 2
    CREATION_SQL = "CREATE TABLE appended AS SELECT 0 AS version"

    def __init__(self) -> None:
        super().__init__()
        self.add_initial_version(0)

    def run_write(self, session: Session, rng: random.Random) -> None:
        version = next(self.versions)
        sql = f"CREATE OR REPLACE TABLE appended AS SELECT version FROM appended UNION ALL SELECT {version}"
        self.writes.append(Access(session.run_statement(sql, "^40001.*another transaction"), version))

    def run_read(self, session: Session, rng: random.Random) -> None:
        self.reads.append(session.run_statement("SELECT version FROM appended"))

    def list_violations(self) -> Iterator[str]:
        for read in filter(Request.has_succeeded, self.reads):
            versions = [version for (version,) in read.rows or []]
            if problem := describe_wrong_members(self.writes, versions, read.start_time, read.get_end_time()):
                yield f"query {read.query_id} read the wrong appends: {problem}"


class GrowingDirectory(WriteLoad):
    """Files arrive in a partitioned directory. All have the same rows, apart from the column `batch`."""

    reader_count, write_pause_seconds = 3, 3.0

    def __init__(self, data_directory: Path) -> None:
        super().__init__()
        self.directory = data_directory / "growing"
        reference = connect_duckdb(data_directory)
        self.batch = reference.sql(BATCH_SQL).to_arrow_table()
        summary_sql = BATCH_SUMMARY_SQL.format(f"(SELECT 0 AS batch, * FROM ({BATCH_SQL}))")
        self.expected_summary = reference.sql(summary_sql).fetchall()[0][1:]
        self.queueing_times: dict[Request, float] = {}
        self.add_file()

    def add_file(self) -> None:
        version = next(self.versions)
        staging_path = self.directory / f"part={version // BATCHES_PER_PARTITION}/.staging"
        staging_path.parent.mkdir(parents=True, exist_ok=True)
        parquet.write_table(self.batch.append_column("batch", [[version] * len(self.batch)]), staging_path)
        request = Request("", "", time.monotonic())
        staging_path.rename(staging_path.with_name(f"{version}.parquet"))
        request.end_time = time.monotonic()
        self.writes.append(Access(request, version))

    def run_write(self, session: Session, rng: random.Random) -> None:
        self.add_file()

    def run_read(self, session: Session, rng: random.Random) -> None:
        read = session.run_statement(BATCH_SUMMARY_SQL.format("growing"))
        self.reads.append(read)
        # Without a timeline, the end of the query bounds the time of its snapshot.
        spans = session.fetch_spans(read)
        if starts := [span["start_us"] for span in spans if span["kind"] in ("queueing", "attempt")]:
            self.queueing_times[read] = read.query_id_time + min(starts) / 1e6 + TIMELINE_TOLERANCE_SECONDS

    def list_violations(self) -> Iterator[str]:
        for read in filter(Request.has_succeeded, self.reads):
            rows, end_time = read.rows or [], self.queueing_times.get(read, read.get_end_time())
            if problem := describe_wrong_members(
                self.writes, [row[0] for row in rows], read.start_time, end_time
            ):
                yield f"query {read.query_id} did not fix its files before it queued: {problem}"
            if any(row[1:] != self.expected_summary for row in rows):
                yield f"a file was not read exactly once: {read}"


class ReplacedFile(WriteLoad):
    """A table's only file is replaced by one of the same size, while queries scan it twice."""

    reader_count, write_pause_seconds = 2, 5.0
    ROW_COUNT = 20_000
    READ_SQL = """SELECT a.version, b.version, count(*), count(DISTINCT id)
        FROM changing a JOIN changing b USING (id) GROUP BY 1, 2"""

    def __init__(self, data_directory: Path) -> None:
        super().__init__()
        self.path = data_directory / "changing/0.parquet"
        self.path.parent.mkdir()
        self.replace_file()

    def replace_file(self) -> None:
        version, staging_path = next(self.versions), self.path.with_name(".staging")
        table = pa.table({"id": range(self.ROW_COUNT), "version": [version] * self.ROW_COUNT})
        parquet.write_table(table, staging_path, self.ROW_COUNT // 8, compression="none")
        request = Request("", "", time.monotonic())
        staging_path.replace(self.path)
        request.end_time = time.monotonic()
        self.writes.append(Access(request, version))

    def run_write(self, session: Session, rng: random.Random) -> None:
        self.replace_file()

    def run_read(self, session: Session, rng: random.Random) -> None:
        # A replacement would end a shared pass, which the check permits only for faults.
        if session.run_statement("SET sharing = off; SET force_distribution = hash").has_succeeded():
            self.reads.append(session.run_statement(self.READ_SQL, "^40001.*changing"))

    def count_concurrent_writes(self, read: Request) -> int:
        return sum(
            write.request.start_time <= read.get_end_time()
            and read.start_time <= write.request.get_end_time()
            for write in self.writes
        )

    def list_violations(self) -> Iterator[str]:
        accesses = []
        for read in self.reads:
            if read.has_succeeded():
                version = read.rows[0][0] if read.rows else None
                accesses.append(Access(read, version))
                if read.rows != [(version, version, self.ROW_COUNT, self.ROW_COUNT)]:
                    yield f"a query did not read exactly one version of a file: {read}"
            elif (
                read.sqlstate == "40001"
                and "changing" in str(read.error)
                and self.count_concurrent_writes(read) < MAX_SNAPSHOT_COUNT
            ):
                yield f"fewer than {MAX_SNAPSHOT_COUNT} replacements of a file failed a query: {read}"
        yield from (f"a read is not linearizable: {read}" for read in list_stale_reads(self.writes, accesses))


class Exports(WriteLoad):
    """The files are read after the load."""

    reader_count, write_pause_seconds = 0, 4.0

    def __init__(self, store: Store, data_directory: Path) -> None:
        super().__init__()
        self.store = store
        self.expected_digest = digest_rows(
            connect_duckdb(data_directory).sql(SOURCE_SQL).fetchall(), SOURCE_SQL
        )

    @staticmethod
    def get_file_name(version: int | None) -> str:
        return f"{version}.{'csv' if (version or 0) % 2 else 'parquet'}"

    def run_write(self, session: Session, rng: random.Random) -> None:
        name = self.get_file_name(version := next(self.versions))
        sql = f"COPY ({SOURCE_SQL}) TO '{name}'" + " (HEADER)" * name.endswith("csv")
        self.writes.append(Access(session.run_statement(sql, None, draw_timeout_ms(rng)), version))

    def run_read(self, session: Session, rng: random.Random) -> None:
        """An export has no readers in SQL."""

    def list_violations(self) -> Iterator[str]:
        keys = self.store.list_keys("exports")
        for write in self.writes:
            key = f"exports/{self.get_file_name(write.version)}"
            if key not in keys:
                if write.request.has_succeeded():
                    yield f"the confirmed export {key} is missing"
                continue
            read_table = csv.read_csv if key.endswith("csv") else parquet.read_table
            columns = read_table(pa.BufferReader(self.store.read_object(key))).to_pydict().values()
            if digest_rows(zip(*columns, strict=True), SOURCE_SQL) != self.expected_digest:
                yield f"the export {key} has the wrong rows"
            if not write.request.may_have_committed():
                yield f"the export {key} exists although it failed: {write.request}"
