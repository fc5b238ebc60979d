"""Support for tests that follow single statements, and that inspect or damage the store."""

from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from queue import Queue
from typing import Any, Self

import psycopg
import pytest
from pyarrow import fs

from harness.cluster import Cluster, Endpoint, Row
from harness.minio import Minio
from harness.process import wait_until

ENDLESS_QUERY = "SELECT count(*) FROM numbers a, numbers b WHERE (a.value * b.value) % 1000003 = 17"
"""Compares 90 billion pairs, so it ends only when it is stopped."""


@contextmanager
def raises_sqlstate(sqlstate: str, fragment: str = "") -> Iterator[None]:
    with pytest.raises(psycopg.Error) as raised:
        yield
    assert raised.value.sqlstate == sqlstate, raised.value
    assert fragment in str(raised.value)


def watch_query_ids(connection: psycopg.Connection[Row]) -> Queue[str]:
    """Return a queue of the ids that the server announces on `connection` from now on."""
    query_ids: Queue[str] = Queue()

    def handle_notice(notice: psycopg.errors.Diagnostic) -> None:
        if (message := notice.message_primary or "").startswith("query id: "):
            query_ids.put(message.removeprefix("query id: "))

    connection.add_notice_handler(handle_notice)
    return query_ids


def fetch_with_id(connection: psycopg.Connection[Row], sql: str) -> tuple[str, list[Row]]:
    query_ids = watch_query_ids(connection)
    rows = connection.execute(sql).fetchall()
    return query_ids.get_nowait(), rows


@contextmanager
def run_in_background(connection: psycopg.Connection[Row], sql: str) -> Iterator[tuple[str, Future[Any]]]:
    """Yield the id and the future of a statement that has started. It is cancelled on exit."""
    query_ids = watch_query_ids(connection)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.execute, sql)
        try:
            yield query_ids.get(timeout=30), future
        finally:
            if not future.done():
                connection.cancel_safe()


def is_stopped(pid: int) -> bool:
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def fetch_after_change(cluster: Cluster, sql: str, change_files: Callable[[], object]) -> Any:
    """Call `change_files` when the query has been planned and has not started."""
    with cluster.connect() as connection:
        for worker in cluster.workers:
            worker.pause()
        # A process continues until one of its threads has received the signal.
        wait_until(
            lambda: all(is_stopped(worker.pid) for worker in cluster.workers), "the workers are paused"
        )
        with run_in_background(connection, sql) as (query_id, future):
            try:
                status_sql = f"""SELECT attempt_count > 0 OR wait_reason <> 'planning'
                    FROM system.queries WHERE query_id = '{query_id}'"""
                wait_until(lambda: cluster.fetch_value(status_sql), "the query waits for the workers")
                change_files()
            finally:
                for worker in cluster.workers:
                    worker.resume()
            return future.result().fetchone()[0]


@dataclass(frozen=True)
class Store:
    """A location for `--store`, in a directory or in a bucket."""

    url: str
    environment: Mapping[str, str]
    filesystem: Any

    @classmethod
    def create(cls, directory: Path, minio: Minio | None) -> Self:
        if minio is None:
            return cls(str(directory), {}, fs.SubTreeFileSystem(str(directory), fs.LocalFileSystem()))
        url = minio.get_url(directory.name)
        return cls(url, minio.client_environment, fs.SubTreeFileSystem(url[len("s3://") :], minio.filesystem))

    def list_keys(self, prefix: str) -> list[str]:
        try:
            entries = self.filesystem.get_file_info(fs.FileSelector(prefix, True, recursive=True))
        except FileNotFoundError:
            # The collector removed a directory during the listing.
            return self.list_keys(prefix)
        return sorted(entry.path for entry in entries if entry.is_file)

    def list_table_directories(self) -> set[str]:
        return {key.split("/")[1] for key in self.list_keys("tables")}

    def wait_for_collection(self, endpoint: Endpoint) -> None:
        """Wait until collectors have had the time to delete whatever is unclaimed now."""
        # A marker table's files go after one orphan timeout, and those of a pending table after at most two.
        for _ in range(2):
            previous = self.list_table_directories()
            endpoint.execute("CREATE TABLE marker AS SELECT 1 AS one; DROP TABLE marker")
            self.wait_for_table_directories(previous)

    def wait_for_table_directories(self, permitted: set[str]) -> None:
        wait_until(lambda: self.list_table_directories() <= permitted, "unused table files are deleted", 40)

    def is_claimed(self, query_id: str) -> bool:
        """Return whether a coordinator lists the query as live."""
        try:
            # A name with "#" is a directory store's staging file, which is not yet an object.
            keys = [key for key in self.list_keys("activity") if "#" not in key]
            return any(query_id.encode() in self.read_object(key) for key in keys)
        except OSError:
            # The coordinator replaced or removed the object after the listing.
            return False

    def find_bucket_map_key(self) -> str:
        """Return the key of the bucket map's latest version, or else of its first."""
        keys = [key for key in self.list_keys("bucket_maps") if "#" not in key]
        return max(keys, default=f"bucket_maps/{1:020}")

    def read_object(self, key: str) -> bytes:
        with self.filesystem.open_input_stream(key) as stream:
            return bytes(stream.read())

    def write_object(self, key: str, content: bytes) -> None:
        if "://" not in self.url and "/" in key:
            self.filesystem.create_dir(key.rpartition("/")[0])
        with self.filesystem.open_output_stream(key) as stream:
            stream.write(content)
