"""A managed table returns the values that were stored in it, or an error."""

import random
from pathlib import Path

import psycopg
import pytest

from harness.session import raises_sqlstate

TABLE_SQL = """CREATE TABLE charges AS SELECT n, n * 2654435761 % 1000000007 AS amount, md5(n::text) AS digest
    FROM generate_series(1, 100000::bigint) series(n)"""
QUERY_SQL = "SELECT count(*), sum(n), sum(amount), sum(ascii(right(digest, 1))), max(digest) FROM charges"


def test_damaged_byte_never_changes_the_rows(start_cluster, store):
    generator = random.Random(0)
    with start_cluster(worker_count=1) as cluster:
        cluster.execute(TABLE_SQL)
        expected = cluster.fetch_rows(QUERY_SQL)
        for key in store.list_keys("tables"):
            original = store.read_object(key)
            # The last 600 bytes of a Parquet file are in its footer.
            offsets = generator.sample(range(len(original)), min(12, len(original)))
            for offset in offsets + generator.sample(range(max(-600, -len(original)), 0), 4):
                damaged = bytearray(original)
                damaged[offset] ^= 1 << generator.randrange(8)
                store.write_object(key, bytes(damaged))
                # A coordinator keeps the checksums that it has read.
                try:
                    assert cluster.fetch_rows(QUERY_SQL) == expected and key.endswith(".crc"), (key, offset)
                except psycopg.errors.DataCorrupted as error:
                    assert "fails its checksum" in str(error)
            store.write_object(key, original)
        assert cluster.fetch_rows(QUERY_SQL) == expected


def test_lost_checksums_fail_the_query(start_cluster, store):
    with start_cluster(worker_count=1) as cluster:
        cluster.execute(TABLE_SQL)
        key = next(key for key in store.list_keys("tables") if key.endswith(".crc"))
        store.filesystem.delete_file(key)
        with raises_sqlstate("XX001", key.rpartition("/")[2]):
            cluster.execute(QUERY_SQL)


def test_lost_file_fails_a_repeated_count(start_cluster, store):
    with start_cluster(worker_count=1) as cluster:
        cluster.execute(TABLE_SQL)
        assert cluster.fetch_value("SELECT count(*) FROM charges") == 100_000
        store.filesystem.delete_file(
            next(key for key in store.list_keys("tables") if key.endswith(".parquet"))
        )
        with raises_sqlstate("XX001", "charges"):
            cluster.execute("SELECT count(*) FROM charges")


def test_infinite_times_of_an_earlier_release_read_as_they_did(start_cluster, store):
    """7eb0671 wrote the fixture, from a file with the values -infinity, 2026-01-01 and infinity."""
    fixture = Path(__file__).parent / "infinite_times_store"
    for path in filter(Path.is_file, fixture.rglob("*")):
        store.write_object(str(path.relative_to(fixture)), path.read_bytes())
    with start_cluster(worker_count=1) as cluster:
        cluster.execute("CREATE TABLE copied AS TABLE periods")
        for table in ["periods", "copied"]:
            assert cluster.fetch_rows(f"SELECT day::text, instant::text FROM {table} ORDER BY id") == [
                ("5877642-06-24 BC", "290309-12-21 19:59:05.224193+00 BC"),
                ("2026-01-01", "2026-01-01 00:00:00+00"),
                ("5881580-07-11", "294247-01-10 04:00:54.775807+00"),
            ]
            sql = f"SELECT id FROM {table} WHERE day > '3000-01-01' AND moment > '3000-01-01'"
            assert cluster.fetch_rows(sql) == [(3,)]
        truncations = [f"date_trunc('{unit}', moment)" for unit in ("second", "hour", "month", "century")]
        for expression in [*truncations, "moment - INTERVAL '1 day'", "day - 2", "day::timestamp"]:
            with raises_sqlstate("22008"):
                cluster.execute(f"SELECT ({expression})::text FROM periods WHERE id = 1")


def test_json_beyond_the_limit_on_nesting_that_an_earlier_release_stored_is_read(start_cluster, store):
    """3760657 wrote the fixture, with `json_build_array` of arrays of 1 and 200 levels."""
    fixture = Path(__file__).parent / "deep_json_store"
    for path in filter(Path.is_file, fixture.rglob("*")):
        store.write_object(str(path.relative_to(fixture)), path.read_bytes())
    with start_cluster(worker_count=1) as cluster:
        sql = "SELECT payload::text, payloads[1]::text FROM events ORDER BY 1 DESC"
        assert cluster.fetch_rows(sql) == [("[" * depth + "]" * depth,) * 2 for depth in (2, 201)]
        assert len(cluster.fetch_rows("TABLE events")) == 2
        sql = "SELECT json_array_length(payload) FROM events WHERE length(payload::text) < 400"
        assert cluster.fetch_rows(sql) == [(1,)]


@pytest.mark.parametrize("is_lost", [False, True])
def test_damaged_deletion_vector_brings_no_row_back(start_cluster, store, is_lost):
    with start_cluster(worker_count=1) as cluster:
        cluster.execute("CREATE TABLE kept AS TABLE numbers; DELETE FROM kept WHERE value = 5")
    [key] = [key for key in store.list_keys("tables") if key.endswith(".deletions")]
    content = store.read_object(key)
    store.write_object(key, content[:-6] + b"\6" + content[-5:])
    if is_lost:
        store.filesystem.delete_file(key)
    with start_cluster(worker_count=1) as cluster:
        for sql in ["SELECT count(*) FROM kept", "SELECT sum(value) FROM kept", "DELETE FROM kept"]:
            with raises_sqlstate("XX001", ".deletions"):
                cluster.execute(sql)
        store.write_object(key, content)
        assert cluster.fetch_value("SELECT sum(value) FROM kept") == sum(range(300_000)) - 5
