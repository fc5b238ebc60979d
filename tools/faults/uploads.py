"""Concurrent `INSERT` and `COPY FROM` into one table, which is read through the partition cache."""

import random
from collections.abc import Iterator

from faults.clients import Session
from faults.consistency import Access, describe_wrong_members
from faults.record import Request
from faults.writers import WriteLoad, draw_timeout_ms


class UploadedTable(WriteLoad):
    """Each write adds the same ids under a version of its own. Appends never conflict."""

    writer_count, reader_count = 3, 2
    ROW_COUNT = 200
    CREATION_SQL = "CREATE TABLE uploaded (version integer NOT NULL, id integer)"
    READ_SQL = """SELECT version, count(*), sum(id), sum(copy_count) FROM (
        SELECT version, id, count(*) AS copy_count FROM uploaded GROUP BY 1, 2) AS ids GROUP BY 1"""

    def run_write(self, session: Session, rng: random.Random) -> None:
        version, copy_input = next(self.versions), None
        sql = f"INSERT INTO uploaded SELECT {version}, id FROM generate_series(0, {self.ROW_COUNT - 1}) AS id"
        if rng.random() < 0.5:
            sql = "COPY uploaded FROM STDIN (FORMAT csv)"
            copy_input = "".join(f"{version},{index}\n" for index in range(self.ROW_COUNT))
        self.writes.append(
            Access(session.run_statement(sql, None, draw_timeout_ms(rng), copy_input), version)
        )

    def run_read(self, session: Session, rng: random.Random) -> None:
        if session.run_statement(f"SET partition_cache = {rng.choice(['force', 'off'])}").has_succeeded():
            self.reads.append(session.run_statement(self.READ_SQL))

    def list_violations(self) -> Iterator[str]:
        expected_summary = (self.ROW_COUNT, sum(range(self.ROW_COUNT)), self.ROW_COUNT)
        for read in filter(Request.has_succeeded, self.reads):
            versions = [row[0] for row in read.rows or []]
            if problem := describe_wrong_members(self.writes, versions, read.start_time, read.get_end_time()):
                yield f"query {read.query_id} read the wrong uploads: {problem}"
            if any(row[1:] != expected_summary for row in read.rows or []):
                yield f"an upload was not read exactly once: {read}"
