"""Widened columns, and the checks of Delta and Iceberg metadata."""

import asyncio
import json
import struct
import zlib
from contextlib import contextmanager
from pathlib import Path

import asyncpg
import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate
from pyiceberg.catalog.sql import SqlCatalog

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog
from harness.mock_bucket import MockBucket, RequestHandler

pytestmark = deterministic_issue

DAY_COUNT = 40
UNSAMPLED_DAY = 3


def start_cluster(directory, data=None, **options):
    config = ClusterConfig(data or directory / "data", 1, worker_arguments=["--spill-quota=100MB"], **options)
    return Cluster(config, directory / "state")


def write_days(directory, usual_columns, unsampled_columns):
    for day in range(DAY_COUNT):
        (partition := directory / f"data/t/day={day}").mkdir(parents=True)
        columns = unsampled_columns if day == UNSAMPLED_DAY else usual_columns
        pq.write_table(pa.table(columns), partition / "0.parquet")


def test_eight_wider_columns_of_one_file_are_read(tmp_path):
    names = [f"c{index}" for index in range(8)]
    write_days(tmp_path, {name: [7] for name in names}, {name: [0.5] for name in names})
    with start_cluster(tmp_path) as cluster, cluster.connect() as connection:
        rows = fetch_rows_or_sqlstate(connection, f"SELECT * FROM t WHERE day = {UNSAMPLED_DAY}")
        check_equal(rows, [(*[0.5] * len(names), UNSAMPLED_DAY)])


def test_described_statement_returns_a_widened_column(tmp_path):
    write_days(tmp_path, {"x": [7]}, {"x": [0.5]})

    async def fetch_minimum(port):
        connection = await asyncpg.connect(host="127.0.0.1", port=port, user="analyst")
        try:
            return await connection.fetchval("SELECT min(x) FROM t")
        except asyncpg.PostgresError as error:
            return error.sqlstate
        finally:
            await connection.close()

    with start_cluster(tmp_path) as cluster:
        check_equal(asyncio.run(fetch_minimum(cluster.port)), 0.5)


def test_commit_truncated_within_its_first_checksum_chunk_is_noticed(tmp_path):
    log = DeltaLog(tmp_path / "data/t")
    log.commit_schema({"id": "long"})
    path = log.directory / f"_delta_log/{log.next_version:020}.json"
    actions = [log.write_file(f"{index:03}", {"id": [index]}) for index in range(20)]
    lines = [json.dumps(action).encode() + b"\n" for action in actions]
    content = b"".join(lines)
    checksums = [zlib.crc32(content[start : start + 512]) for start in range(0, len(content), 512)]
    checksum_file = struct.pack(f">4sI{len(checksums)}I", b"crc", 512, *checksums)
    path.with_name(f".{path.name}.crc").write_bytes(checksum_file)
    path.write_bytes(b"".join(lines[:1]))
    with start_cluster(tmp_path) as cluster, cluster.connect() as connection:
        check_equal(fetch_rows_or_sqlstate(connection, "SELECT count(*) FROM t"), "XX001")


class UnavailableHandler(RequestHandler):
    def do_GET(self):
        if self.server.is_unavailable(self.path):
            self.send_error(503)
        else:
            super().do_GET()


@contextmanager
def serve_bucket(directory):
    """Yield a bucket with the files of `directory / "data"`, and a connection to a cluster that reads it."""
    with MockBucket() as bucket:
        bucket.RequestHandlerClass, bucket.is_unavailable = UnavailableHandler, lambda _path: False
        bucket.handle_error = lambda *_: None
        for path in filter(Path.is_file, (directory / "data").rglob("*")):
            bucket.objects[str(path.relative_to(directory))] = path.read_bytes()
        cluster = start_cluster(directory, "s3://bucket/data", environment=bucket.client_environment)
        with cluster, cluster.connect() as connection:
            yield bucket, connection


def test_logged_bounds_are_checked_after_an_outage(tmp_path):
    log = DeltaLog(tmp_path / "data/t")
    log.commit_schema({"id": "long"})
    statistics = {"numRecords": 2, "minValues": {"id": 2}, "maxValues": {"id": 2}}
    log.commit_actions(log.write_file("wrong_bounds", {"id": [1, 2]}, stats=statistics))
    sql = "SELECT id FROM t WHERE id = 1"
    with serve_bucket(tmp_path) as (bucket, connection):
        bucket.is_unavailable = lambda path: "wrong_bounds" in path
        fetch_rows_or_sqlstate(connection, sql)
        bucket.is_unavailable = lambda _path: False
        check_equal(fetch_rows_or_sqlstate(connection, sql), [(1,)])


def test_moved_iceberg_metadata_is_noticed_after_an_outage(tmp_path):
    catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog.db")
    catalog.create_namespace("test")
    location = tmp_path / "data/t"
    table = catalog.create_table("test.t", pa.schema({"id": pa.int64()}), location=f"file://{location}")
    table.append(pa.table({"id": [1]}))
    hint = Path(table.metadata_location).name.removesuffix(".metadata.json")
    (location / "metadata/version-hint.text").write_text(hint)
    table.transaction().set_properties(
        {"write.metadata.path": f"file://{location}/moved"}
    ).commit_transaction()
    table.append(pa.table({"id": [2]}))
    sql = "SELECT count(*) FROM t"
    with serve_bucket(tmp_path) as (bucket, connection):
        assert fetch_rows_or_sqlstate(connection, sql) == "XX001"
        bucket.is_unavailable = lambda path: "moved" in path
        fetch_rows_or_sqlstate(connection, sql)
        bucket.is_unavailable = lambda _path: False
        check_equal(fetch_rows_or_sqlstate(connection, sql), "XX001")
