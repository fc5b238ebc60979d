"""A statement does not fail on an object of a Delta table that it can do without."""

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from harness.cluster import Cluster, ClusterConfig
from harness.mock_bucket import MockBucket, RequestHandler


@pytest.fixture
def bucket(tmp_path):
    """It has a table of three files, whose version 1 has a checkpoint."""
    for id_ in range(3):
        write_deltalake(tmp_path / "events", pa.table({"id": [id_]}), mode="append")
    DeltaTable(tmp_path / "events", version=1).create_checkpoint()
    with MockBucket() as bucket:
        for path in tmp_path.glob("events/**/*.*"):
            bucket.objects[f"tables/{path.relative_to(tmp_path)}"] = path.read_bytes()
        yield bucket


@pytest.fixture
def cluster(bucket, tmp_path):
    config = ClusterConfig("s3://bucket/tables", 1, environment=bucket.client_environment)
    with Cluster(config, tmp_path / "state") as cluster:
        yield cluster


@pytest.mark.parametrize("status", [400, 403, 404, 500, 503])
def test_storage_error_of_a_skipped_file(cluster, bucket, tmp_path, status):
    class FailingHandler(RequestHandler):
        def do_GET(self):
            return self.send_error(status) if skipped_name in self.path else super().do_GET()

    [skipped_name] = (uri.rsplit("/", 1)[1] for uri in DeltaTable(tmp_path / "events", version=0).file_uris())
    bucket.RequestHandlerClass = FailingHandler
    assert cluster.fetch_rows("SELECT id FROM events WHERE id = 2") == [(2,)]


@pytest.mark.parametrize("suffix", ["m" * 20, "m" * 100, "é" * 100, "m~\x7f" * 40])
def test_truncated_string_bounds_contradict_no_log(cluster, bucket, tmp_path, suffix):
    for initial in "abc":
        rows = pa.table({"name": [f"{initial}{suffix}1", f"{initial}{suffix}2"]})
        write_deltalake(tmp_path / "names", rows, mode="append")
    for path in tmp_path.glob("names/**/*.*"):
        bucket.objects[f"tables/{path.relative_to(tmp_path)}"] = path.read_bytes()
    # A scan that distrusted the log would fail on this file.
    [skipped_uri] = DeltaTable(tmp_path / "names", version=0).file_uris()
    del bucket.objects[f"tables/names/{skipped_uri.rsplit('/', 1)[1]}"]
    assert cluster.fetch_value("SELECT count(*) FROM names WHERE name > 'c'") == 2


def test_checkpoint_is_removed_after_the_listing(cluster, bucket):
    class ObjectsWithCleanup(dict):
        def get(self, key):
            if ".checkpoint." in key:
                self.pop(key, None)
            return super().get(key)

    bucket.objects = ObjectsWithCleanup(bucket.objects)
    assert cluster.fetch_value("SELECT sum(id) FROM events VERSION AS OF 2") == 3
