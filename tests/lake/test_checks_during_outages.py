"""An outage disables no check of a table's metadata for later statements."""

from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog
from harness.mock_bucket import MockBucket, RequestHandler
from harness.session import raises_sqlstate

FILTER_SQL = "SELECT id FROM t WHERE id = 1"
COUNT_SQL = "SELECT count(*) FROM t"


class FaultyHandler(RequestHandler):
    """Applies `server.fault` to each request whose path or query has `server.faulty_name`."""

    def do_GET(self):
        match self.server.fault if self.server.faulty_name in self.path else None:
            case "closed":
                self.close_connection = True
            case None:
                super().do_GET()
            case status:
                self.send_error(status)


@contextmanager
def serve_bucket(directory, faulty_name):
    """Yield a bucket with the files of `directory / "data"`, and a cluster that reads it."""
    with MockBucket() as bucket:
        bucket.RequestHandlerClass, bucket.faulty_name, bucket.fault = FaultyHandler, faulty_name, None
        bucket.handle_error = lambda *_: None
        for path in filter(Path.is_file, (directory / "data").rglob("*")):
            bucket.objects[str(path.relative_to(directory))] = path.read_bytes()
        config = ClusterConfig(
            "s3://bucket/data",
            1,
            worker_arguments=["--spill-quota=100MB"],
            environment=bucket.client_environment,
        )
        with Cluster(config, directory / "state") as cluster:
            yield bucket, cluster


@pytest.fixture
def wrong_bounds(tmp_path):
    log = DeltaLog(tmp_path / "data/t")
    log.commit_schema({"id": "long"})
    statistics = {"numRecords": 2, "minValues": {"id": 2}, "maxValues": {"id": 2}}
    log.commit_actions(log.write_file("wrong_bounds", {"id": [1, 2]}, stats=statistics))
    with serve_bucket(tmp_path, "wrong_bounds") as bucket_and_cluster:
        yield bucket_and_cluster


@pytest.fixture
def hinted_table(catalog, tmp_path):
    location = tmp_path / "data/t"
    table = catalog.create_table("sales.t", pa.schema({"id": pa.int64()}), location=f"file://{location}")
    table.append(pa.table({"id": [1]}))
    hint = Path(table.metadata_location).name.removesuffix(".metadata.json")
    (location / "metadata/version-hint.text").write_text(hint)
    return table


@pytest.mark.parametrize("fault", [500, 503, "closed"])
def test_logged_bounds_are_checked_after_an_outage(wrong_bounds, fault):
    bucket, cluster = wrong_bounds
    bucket.fault = fault
    # This statement goes on without the footer.
    cluster.fetch_rows(FILTER_SQL)
    bucket.fault = None
    assert cluster.fetch_rows(FILTER_SQL) == [(1,)]


@pytest.mark.parametrize("fault", [500, 503])
def test_moved_iceberg_metadata_is_noticed_after_an_outage(hinted_table, tmp_path, fault):
    properties = {"write.metadata.path": f"{hinted_table.location()}/moved"}
    hinted_table.transaction().set_properties(properties).commit_transaction()
    hinted_table.append(pa.table({"id": [2]}))
    with serve_bucket(tmp_path, "moved") as (bucket, cluster):
        for current_fault, sqlstate in [(None, "XX001"), (fault, "58030"), (None, "XX001")]:
            bucket.fault = current_fault
            with raises_sqlstate(sqlstate):
                cluster.fetch_rows(COUNT_SQL)


def test_denied_directory_fails_no_iceberg_table(hinted_table, tmp_path):
    (tmp_path / "data/t/private").mkdir()
    (tmp_path / "data/t/private/notes").write_text("text")
    with serve_bucket(tmp_path, "private") as (bucket, cluster):
        bucket.fault = 403
        assert cluster.fetch_value(COUNT_SQL) == 1
