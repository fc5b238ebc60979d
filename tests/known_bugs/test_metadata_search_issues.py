"""The search for moved Iceberg metadata on a server that queues requests, and serves them at a constant rate."""

import select
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
from known_issues import check_equal, intermittent_issue
from pyiceberg.catalog.sql import SqlCatalog

from harness.cluster import Cluster, ClusterConfig
from harness.mock_bucket import MockBucket, RequestHandler

CLIENT_COUNT = 20


class QueueingHandler(RequestHandler):
    """Serves 10 requests a second in order of arrival. One whose client has disconnected takes no time."""

    def do_GET(self):
        if self.server.request_executor.submit(self.wait_for_service).result():
            super().do_GET()

    def wait_for_service(self):
        poller = select.poll()
        poller.register(self.connection, select.POLLRDHUP)
        is_connected = not poller.poll(0)
        time.sleep(0.1 if is_connected else 0)
        return is_connected


def write_table(directory):
    location, rows = directory / "data/t", pa.table({"id": range(60), "day": range(60)})
    properties = {
        "write.object-storage.enabled": "true",
        "write.data.path": f"file://{location}/files",
    }
    with SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db") as catalog:
        catalog.create_namespace("sales")
        table = catalog.create_table("sales.t", rows.schema, f"file://{location}", properties=properties)
        table.update_spec().add_identity("day").commit()
        table.append(rows)
    (location / "metadata/version-hint.text").write_text(Path(table.metadata_location).name)


@intermittent_issue
def test_overloaded_metadata_search_fails_no_query(tmp_path):
    write_table(tmp_path)
    with MockBucket() as bucket, ThreadPoolExecutor(1) as bucket.request_executor:
        bucket.handle_error = lambda *_: None
        for path in filter(Path.is_file, (tmp_path / "data").rglob("*")):
            bucket.objects[str(path.relative_to(tmp_path))] = path.read_bytes()
        config = ClusterConfig(
            "s3://bucket/data",
            1,
            worker_arguments=["--spill-quota=100MB"],
            environment=bucket.client_environment,
        )
        with Cluster(config, tmp_path / "state") as cluster, ThreadPoolExecutor(CLIENT_COUNT) as pool:

            def fetch_id(_index):
                try:
                    return cluster.fetch_value("SELECT id FROM t WHERE day = 7")
                except psycopg.errors.IoError as error:
                    return str(error)

            assert fetch_id(0) == 7
            bucket.RequestHandlerClass = QueueingHandler
            errors = [outcome for outcome in pool.map(fetch_id, range(CLIENT_COUNT)) if outcome != 7]
            check_equal((len(errors), errors[:1]), (0, []))
