"""Files that the log excludes have the status 503, while another table of the bucket is queried."""

import contextlib
import threading
import time
from pathlib import Path

import psycopg
import pyarrow as pa
from deltalake import write_deltalake
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.mock_bucket import MockBucket, RequestHandler


class UnavailableHandler(RequestHandler):
    def do_GET(self):
        if "/failing/day%3D" in self.path and "day%3D0/" not in self.path:
            self.send_error(503)
        else:
            super().do_GET()


def repeat_query(cluster, sql, stop_event):
    with contextlib.suppress(psycopg.OperationalError):
        while not stop_event.wait(0.2):
            assert cluster.fetch_value(sql) == 0


@intermittent_issue
def test_unavailable_skipped_files_delay_no_other_table(tmp_path):
    for name in ["failing", "healthy"]:
        rows = pa.table({"id": range(40), "day": range(40)})
        write_deltalake(tmp_path / "data" / name, rows, partition_by=["day"])
    with MockBucket() as bucket:
        for path in filter(Path.is_file, (tmp_path / "data").rglob("*")):
            bucket.objects[str(path.relative_to(tmp_path))] = path.read_bytes()
        bucket.handle_error = lambda *_: None
        config = ClusterConfig(
            "s3://bucket/data",
            1,
            worker_arguments=["--spill-quota=100MB"],
            environment=bucket.client_environment,
        )
        with Cluster(config, tmp_path / "state") as cluster, cluster.connect() as connection:
            cluster.execute("SELECT id FROM failing WHERE day = 0")
            bucket.RequestHandlerClass = UnavailableHandler
            stop_event = threading.Event()
            arguments = cluster, "SELECT id FROM failing WHERE id = 0", stop_event
            for _ in range(3):
                threading.Thread(target=repeat_query, args=arguments, daemon=True).start()
            time.sleep(9)
            connection.execute("SET statement_timeout = '6s'")
            outcome = fetch_rows_or_sqlstate(connection, "SELECT sum(id) FROM healthy")
            stop_event.set()
            check_equal(outcome, [(780,)])
