"""Widened columns, the checks of Delta metadata, and truncated responses of S3."""

import asyncio
import json
import random
import struct
import time
import zlib
from pathlib import Path

import asyncpg
import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog
from harness.mock_bucket import MockBucket, RequestHandler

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


@deterministic_issue
def test_eight_wider_columns_of_one_file_are_read(tmp_path):
    names = [f"c{index}" for index in range(8)]
    write_days(tmp_path, {name: [7] for name in names}, {name: [0.5] for name in names})
    with start_cluster(tmp_path) as cluster, cluster.connect() as connection:
        rows = fetch_rows_or_sqlstate(connection, f"SELECT * FROM t WHERE day = {UNSAMPLED_DAY}")
        check_equal(rows, [(*[0.5] * len(names), UNSAMPLED_DAY)])


@deterministic_issue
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


@deterministic_issue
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


class SlowHandler(RequestHandler):
    def do_GET(self):
        time.sleep(6 if self.command == "HEAD" and "wrong_bounds" in self.path else 0)
        super().do_GET()


@intermittent_issue
def test_logged_bounds_are_checked_on_slow_storage(tmp_path):
    log = DeltaLog(tmp_path / "data/t")
    log.commit_schema({"id": "long"})
    statistics = {"numRecords": 2, "minValues": {"id": 2}, "maxValues": {"id": 2}}
    log.commit_actions(log.write_file("wrong_bounds", {"id": [1, 2]}, stats=statistics))
    with MockBucket() as bucket:
        bucket.RequestHandlerClass, bucket.handle_error = SlowHandler, lambda *_: None
        for path in filter(Path.is_file, (tmp_path / "data").rglob("*")):
            bucket.objects[str(path.relative_to(tmp_path))] = path.read_bytes()
        with start_cluster(tmp_path, "s3://bucket/data", environment=bucket.client_environment) as cluster:
            check_equal(cluster.fetch_rows("SELECT id FROM t WHERE id = 1"), [(1,)])


class TruncatingHandler(RequestHandler):
    """Closes the connection after half of the body of each ranged response."""

    def send_body(self, status, body, headers):
        if self.command != "GET" or "Range" not in self.headers:
            return super().send_body(status, body, headers)
        self.send_response(status)
        for name, value in {**headers, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body[: len(body) // 2])


@intermittent_issue
def test_truncated_responses_fail_a_query_within_a_minute(tmp_path):
    generator = random.Random(1)
    pq.write_table(pa.table({"id": [generator.getrandbits(40) for _ in range(50_000)]}), tmp_path / "file")
    with MockBucket() as bucket:
        bucket.objects["data/t/0.parquet"] = (tmp_path / "file").read_bytes()
        bucket.handle_error = lambda *_: None
        cluster = start_cluster(tmp_path, "s3://bucket/data", environment=bucket.client_environment)
        with cluster, cluster.connect() as connection:
            # The coordinator caches the footer, so only the worker's requests fail.
            connection.execute("SELECT sum(id) FROM t")
            bucket.RequestHandlerClass = TruncatingHandler
            connection.execute("SET statement_timeout = '60s'")
            check_equal(fetch_rows_or_sqlstate(connection, "SELECT sum(id % 7) FROM t"), "58030")
