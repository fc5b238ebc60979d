"""The requests of start-up and collection do not grow with the history or with the catalog's log."""

import time
from functools import partial

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket, StoredObject
from harness.process import wait_until
from harness.store_documents import decode_document, encode_document

DAY_SECONDS = 86400
SEGMENT_COUNT = 250_000


def encode_segment(index):
    figures = ["submitted_at", "elapsed_ms", "queued_ms", "cpu_ms", "attempt_count", "peak_memory_bytes"]
    record = {"query_id": f"{index:032x}", "user_name": "", "sql": "", "spilled_bytes": index}
    return encode_document("history", {"written_at": 0, "queries": [record | dict.fromkeys(figures, 0)]})


def add_history(bucket, times):
    keys = [f"store/history/{int(seconds * 1e6):020}-00000000" for seconds in times]
    segments = (StoredObject(partial(encode_segment, index), seconds) for index, seconds in enumerate(times))
    bucket.add_objects(zip(keys, segments, strict=True))
    return keys


def encode_version(version):
    view = {
        "kind": "view",
        "sql": f"SELECT {version}",
        "column_names": [],
        "renamed_columns": [],
        "dependencies": [],
    }
    relation = {"id": version, "owner": {"unlisted": ""}, "definition": view}
    changes = [
        {"change": "set_relation", "key": {"schema_id": 0, "name": f"v{version % 3}"}, "relation": relation},
        {"change": "end_write", "query_id": f"{version:032x}", "is_committed": False},
    ]
    return encode_document("catalog", {"nonce": version, "parent_nonce": version - 1, "changes": changes}, 2)


def add_versions(bucket, versions):
    bucket.add_objects(
        (f"store/catalog/{version:020}", StoredObject(partial(encode_version, version), 0))
        for version in versions
    )


@pytest.fixture
def bucket():
    with MemoryBucket() as bucket:
        yield bucket


def start_coordinator(bucket, directory):
    config = ClusterConfig(worker_count=0, store="s3://bucket/store", environment=bucket.client_environment)
    return Cluster(config, directory)


@pytest.mark.parametrize(
    ("interval_seconds", "idle_seconds"), [(1, 0), (1, 3 * DAY_SECONDS), (0.001, 3600), (1, -3600)]
)
def test_newest_history_is_found_without_listing_the_rest(bucket, tmp_path, interval_seconds, idle_seconds):
    start_time = time.time() - idle_seconds - SEGMENT_COUNT * interval_seconds
    add_history(bucket, [start_time + index * interval_seconds for index in range(SEGMENT_COUNT)])
    with start_coordinator(bucket, tmp_path) as cluster:
        indexes = cluster.fetch_rows("SELECT spilled_bytes FROM system.queries ORDER BY 1")
        assert indexes == [(index,) for index in range(SEGMENT_COUNT - 1000, SEGMENT_COUNT)]
    assert bucket.count_requests("LIST", "store/history") < 30
    assert bucket.count_requests("GET", "store/history") < 1200


def test_expiry_lists_only_the_oldest_history(bucket, tmp_path):
    expired_times = [time.time() - 8 * DAY_SECONDS + index for index in range(2500)]
    start_time = time.time() - SEGMENT_COUNT
    keys = add_history(bucket, [*expired_times, *(start_time + index for index in range(SEGMENT_COUNT))])
    with start_coordinator(bucket, tmp_path):
        wait_until(
            lambda: bucket.list_keys("store/history/") == keys[2500:], "the expired segments are deleted"
        )
    assert bucket.count_requests("LIST", "store/history") < 30


def test_catalog_is_replayed_only_after_its_checkpoint(bucket, tmp_path):
    sql = "SELECT definition FROM system.relations ORDER BY 1"
    add_versions(bucket, range(1, 3001))
    # Without a probe the store would be a backup, on which the first start commits version 3001.
    bucket.add_objects([("store/probe", StoredObject(partial(encode_document, "store", {}), 0))])
    with start_coordinator(bucket, tmp_path):
        checkpoint = wait_until(lambda: bucket.objects.get("store/checkpoint"), "a checkpoint exists", 20)
    assert len(decode_document(checkpoint.read_content())["catalog"]["ended_writes"]) == 1000
    add_versions(bucket, [3001])
    bucket.requests.clear()
    with start_coordinator(bucket, tmp_path) as cluster:
        assert cluster.fetch_rows(sql) == [("SELECT 2999",), ("SELECT 3000",), ("SELECT 3001",)]
    assert bucket.count_requests("GET", "store/catalog") < 100
    assert bucket.count_requests("LIST", "store/catalog") <= 2
