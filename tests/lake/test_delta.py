"""A Delta table gives the rows of its latest version."""

import itertools
import json
import math
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog, list_sorted_rows
from harness.memory_bucket import MemoryBucket, RequestHandler
from harness.session import raises_sqlstate

VALUES = {
    "tiny": pa.array([-128, 127, None], pa.int8()),
    "small": pa.array([-1, 300, None], pa.int16()),
    "MixedCase": pa.array([1, -(2**31), None], pa.int32()),
    "single": pa.array([1.5, -0.25, None], pa.float32()),
    "ratio": [0.1, 1e30, None],
    "price": pa.array([Decimal("12.50"), Decimal("0.01"), None], pa.decimal128(10, 2)),
    "label": ["a/b =%20:ü", "NULL", None],
    "flag": [True, False, None],
    "day": [date(2026, 3, 1), date(1969, 12, 31), None],
    "instant": [
        datetime(2026, 3, 1, 1, 2, 3, 456789, UTC),
        datetime(1969, 12, 31, 23, 59, 59, 999500, UTC),
        None,
    ],
    "local_time": [datetime(2026, 3, 1, 1, 2, 3, 456789), datetime(1969, 1, 1), None],
}


@pytest.mark.parametrize("partition_columns", [[], list(VALUES)])
def test_every_type_as_a_column_and_as_a_partition(table, partition_columns):
    rows = pa.table({"id": [1, 2, 3], "content": [b"\xff\\", b"", None]} | VALUES)
    for index in range(3):
        write_deltalake(table.directory, rows.slice(index, 1), mode="append", partition_by=partition_columns)
    assert table.fetch_rows() == list_sorted_rows(rows)
    with table.cluster.connect() as connection:
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
        for name in VALUES:
            for id_, value in zip([1, 2, 3], rows[name].to_pylist(), strict=True):
                condition, parameters = ("IS NULL", []) if value is None else ("= %s", [value])
                sql = f"SELECT id FROM {table.name} WHERE {name} {condition}"
                assert connection.execute(sql, parameters).fetchall() == [(id_,)], sql


def test_each_commit_of_deltalake_is_visible(table):
    def append_rows(start, **options):
        rows = {"id": range(start, start + 20), "part": [0, 1] * 10} | options.pop("columns", {})
        write_deltalake(
            table.directory, pa.table(rows), partition_by=["part"], **{"mode": "append"} | options
        )

    def remove_old_commits(writer):
        for start in (100, 120):
            append_rows(start)
        writer.update_incremental()
        writer.create_checkpoint()
        for path in sorted(table.directory.glob("_delta_log/*.json"))[:-1]:
            path.unlink()

    append_rows(0)
    for change_table in [
        lambda _: None,
        lambda _: append_rows(20),
        lambda writer: writer.delete("id % 3 = 0"),
        lambda writer: (writer.update({"id": "id + 1000"}, predicate="id < 5"), writer.create_checkpoint()),
        lambda writer: writer.restore(1),
        lambda writer: writer.optimize.compact(),
        lambda writer: writer.vacuum(0, dry_run=False, enforce_retention_duration=False),
        remove_old_commits,
        lambda _: append_rows(40, schema_mode="merge", columns={"note": ["new"] * 20}),
        lambda _: append_rows(60, mode="overwrite", schema_mode="overwrite", columns={"note": [7] * 20}),
        lambda writer: writer.delete(),
    ]:
        change_table(DeltaTable(table.directory))
        assert table.fetch_rows() == list_sorted_rows(DeltaTable(table.directory).to_pyarrow_table())


@pytest.mark.parametrize("mapping_mode", ["none", "name", "id"])
def test_deletion_vectors_of_sail(table, sail, mapping_mode):
    properties = (
        "'delta.enableDeletionVectors'='true', 'delta.checkpointInterval'='3', "
        f"'delta.columnMapping.mode'='{mapping_mode}'"
    )
    sail.sql(
        f"CREATE TABLE {table.name} (id bigint, part int, name string) USING delta PARTITIONED BY (part) "
        f"LOCATION 'file://{table.directory}' TBLPROPERTIES ({properties})"
    ).collect()
    for statement in [
        "INSERT INTO @ SELECT id, CAST(nullif(id % 3, 0) AS int), concat('n', id) FROM range(3000)",
        "DELETE FROM @ WHERE id % 7 = 0 AND id < 2000",
        "DELETE FROM @ WHERE id % 5 = 1",
        "UPDATE @ SET name = 'updated' WHERE id % 100 = 2",
    ]:
        sail.sql(statement.replace("@", table.name)).collect()
        assert table.fetch_rows() == list_sorted_rows(sail.table(table.name).toArrow())
    assert list(table.directory.rglob("deletion_vector_*"))


@pytest.mark.parametrize("is_inline", [False, True])
def test_shortcuts_respect_deleted_rows(table, log, is_inline):
    log.commit_schema({"id": "long", "part": "integer"}, ["part"])
    stats = {"numRecords": 500, "minValues": {"id": 0}, "maxValues": {"id": 499}}
    first = log.write_file("a", {"id": range(500)}, partitionValues={"part": "1"}, stats=stats)
    second = log.write_file("b", {"id": [900, 901]}, partitionValues={"part": "2"})
    log.commit_actions(first, second)
    assert table.fetch_rows("SELECT count(*), min(id), max(id) FROM @") == [(502, 0, 901)]
    first = log.delete_rows(first, range(10), is_inline)
    log.delete_rows(second, [0, 1], is_inline)
    # The rows after the last deleted one are live.
    assert table.fetch_rows("SELECT count(*), min(id), max(id) FROM @") == [(490, 10, 499)]
    assert table.fetch_rows("SELECT count(*) FROM @") == [(490,)]
    assert table.fetch_rows("SELECT DISTINCT part FROM @") == [(1,)]
    assert table.fetch_rows("SELECT max(part) FROM @") == [(1,)]
    assert table.fetch_ids("1000 / id = 100") == [10]
    log.delete_rows(first, range(497), is_inline)
    assert sorted(table.fetch_rows("SELECT id FROM @ LIMIT 3")) == [(497,), (498,), (499,)]


def test_positions_count_across_pruned_row_groups_and_pages(table, log):
    log.commit_schema({"id": "long"})
    log.commit_actions(action := log.write_file("a", {"id": range(100_000)}, row_group_size=30_000))
    for step in (7, 5):
        action = log.delete_rows(action, range(0, 100_000, step))
        assert table.fetch_ids("id BETWEEN 85000 AND 91000") == [
            id_ for id_ in range(85_000, 91_001) if id_ % step
        ]


def test_dense_vector_of_a_large_row_group(table, log):
    ids = np.arange(3_000_000)
    is_deleted = np.random.default_rng(1).random(len(ids)) < 0.5
    log.commit_schema({"id": "long"})
    log.commit_actions(action := log.write_file("a", {"id": ids}, row_group_size=len(ids)))
    log.delete_rows(action, ids[is_deleted].tolist())
    assert table.fetch_rows("SELECT count(*), sum(id) FROM @") == [
        ((~is_deleted).sum(), int(ids[~is_deleted].sum()))
    ]


def test_damaged_vector_fails_the_query(table, log):
    log.commit_schema({"id": "long"})
    log.commit_actions(action := log.write_file("a", {"id": range(9)}))
    action = log.delete_rows(action, [4])
    [path] = table.directory.glob("*.bin")
    content = bytearray(path.read_bytes())
    content[-6] ^= 1
    path.write_bytes(content)
    with raises_sqlstate("XX001", path.name):
        table.fetch_ids()
    log.delete_rows(action, [9])
    with raises_sqlstate("XX001", "has 9 rows"):
        table.fetch_ids()


def test_paths_are_decoded_once_and_may_be_absolute(table, log):
    log.commit_schema({"id": "long"})
    absolute_url = table.url.replace("s3:", "s3a:") if "://" in table.url else f"file:{table.url}"
    log.write_file("a b/f", {"id": [-1]})
    log.commit_actions(
        log.write_file("a%20b/f", {"id": [1]}, path="a%2520b/f"),
        log.write_file("c d+e", {"id": [2]}, path=f"{absolute_url}/c%20d+e"),
    )
    assert table.fetch_ids() == [1, 2]


def test_log_cannot_name_files_outside_the_permitted_locations(table, log, tmp_path_factory):
    log.commit_schema({"id": "long"})
    outside = log.write_file(str(tmp_path_factory.mktemp("outside") / "f"), {"id": [1]})["add"]
    vector = {
        "storageType": "p",
        "pathOrInlineDv": f"file://{quote(outside['path'])}",
        "sizeInBytes": 9,
        "cardinality": 1,
    }
    for action in [
        outside,
        outside | {"path": "../../f"},
        log.write_file("f", {"id": [1]}, deletionVector=vector)["add"],
    ]:
        log.commit_actions({"add": action})
        with raises_sqlstate("42501", "is outside --data"):
            table.fetch_ids()
        log.commit_actions({"remove": action})
    assert table.fetch_ids() == []


def test_partition_values_come_from_the_log_by_physical_name(table, log):
    log.commit_schema({"id": "long", "city": "string"}, ["city"], physical_names=["col-1", "col-2"])
    values = [{"col-2": "Bern"}, {}, {"col-2": None}, {"col-2": ""}]
    log.commit_actions(
        *(
            log.write_file(f"city=Chur/{id_}", {"col-1": [id_]}, partitionValues=value)
            for id_, value in enumerate(values)
        )
    )
    assert table.fetch_rows() == [(0, "Bern"), (1, None), (2, None), (3, None)]
    assert table.fetch_ids("city IS NULL") == [1, 2, 3]


def test_renamed_and_replaced_columns(table, log):
    log.commit_schema({"id": "long", "b": "string"}, physical_names=["col-1", "col-2"])
    log.commit_actions(log.write_file("a", {"col-1": [1], "col-2": ["dropped"]}))
    assert table.fetch_rows() == [(1, "dropped")]
    log.commit_schema({"k": "long", "b": "string"}, physical_names=["col-1", "col-3"])
    assert table.fetch_rows("SELECT k, b FROM @") == [(1, None)]


def test_mapping_mode_id_ignores_names(table, log):
    log.commit_schema({"id": "long", "b": "long"}, physical_names=["col-1", "col-2"], mapping_mode="id")
    fields = [
        pa.field(name, pa.int64(), metadata={"PARQUET:field_id": id_})
        for name, id_ in [("col-1", "2"), ("col-2", "1")]
    ]
    log.commit_actions(log.write_file("a", pa.table([[20], [10]], schema=pa.schema(fields))))
    assert table.fetch_rows() == [(10, 20)]
    log.commit_actions(log.write_file("b", {"col-1": [1]}))
    with raises_sqlstate("0A000", "no field ids"):
        table.fetch_rows()


def test_truncated_statistics_lose_no_row(table, log):
    log.commit_schema({"id": "long", "t": "timestamp", "s": "string", "x": "double", "d": "decimal(20,0)"})
    rows = {
        "id": [1, 2],
        "t": [datetime(2026, 1, 1, microsecond=microsecond, tzinfo=UTC) for microsecond in (0, 999)],
        "s": ["abc", "abcz"],
        "x": [1.0, math.nan],
        "d": pa.array([10**18, 10**18 + 1], pa.decimal128(20, 0)),
    }
    bounds = {"t": "2026-01-01T00:00:00.000Z", "s": "abc", "x": 1.0, "d": 1e18}
    log.commit_actions(
        log.write_file("a", rows, stats={"numRecords": 2, "minValues": bounds, "maxValues": bounds})
    )
    for condition in ["t > '2026-01-01 00:00:00.0005+00'", "s > 'abcd'", "x > 5", f"d > {10**18}"]:
        assert table.fetch_ids(condition) == [2], condition


def test_statistics_prune_files_without_reading_their_footers(table):
    for id_, name in [(1, "apple"), (2, None)]:
        rows = {
            "id": [id_],
            "name": pa.array([name], pa.string()),
            "day": [date(2026, 1, id_)],
            "t": [datetime(2026, 1, id_, tzinfo=UTC)],
            "n": [datetime(2026, 1, id_)],
        }
        earlier_paths = set(table.directory.glob("*.parquet"))
        write_deltalake(table.directory, pa.table(rows), mode="append")
    [path] = set(table.directory.glob("*.parquet")) - earlier_paths
    path.write_bytes(bytes(path.stat().st_size))
    for condition in [
        "id < 2",
        "name = 'apple'",
        "day = '2026-01-01'",
        "t < '2026-01-01 12:00+00'",
        "n < '2026-01-01 12:00'",
    ]:
        assert table.fetch_ids(condition) == [1], condition
    with raises_sqlstate("XX001", path.name):
        table.fetch_ids()


def test_old_files_keep_their_narrow_types(table, log):
    narrow = {"id": "integer", "x": "float", "d": "decimal(5,1)", "t": "date", "i": "short", "j": "integer"}
    log.commit_schema(narrow, features=["typeWidening"])
    types = [pa.int32(), pa.float32(), pa.decimal128(5, 1), pa.date32(), pa.int16(), pa.int32()]
    rows = pa.table(
        [[1], [1.5], [Decimal("2.5")], [date(2026, 1, 2)], [3], [4]],
        schema=pa.schema(zip(narrow, types, strict=True)),
    )
    bounds = {"id": 1, "d": 2.5, "t": "2026-01-02", "i": 3, "j": 4}
    log.commit_actions(log.write_file("a", rows, stats={"minValues": bounds, "maxValues": bounds}))
    assert table.fetch_ids() == [1]
    wide = ["long", "double", "decimal(12,3)", "timestamp_ntz", "decimal(12,2)", "double"]
    log.commit_schema(dict(zip(narrow, wide, strict=True)), features=["typeWidening"])
    log.commit_actions(log.write_file("b", {"id": [2**40]}))
    assert table.fetch_rows() == [
        (1, 1.5, Decimal("2.500"), datetime(2026, 1, 2), 3, 4.0),
        (2**40, *[None] * 5),
    ]
    assert table.fetch_ids("d = 2.5 AND t = '2026-01-02' AND i = 3 AND j = 4") == [1]


@pytest.mark.parametrize("feature", ["catalogManaged", "futureFeature"])
def test_other_reader_features_are_refused_by_name(table, log, feature):
    log.commit_schema({"id": "long"})
    assert table.fetch_ids() == []
    log.commit_schema({"id": "long"}, features=[feature])
    for _ in ("incrementally", "from the start"):
        with raises_sqlstate("0A000", feature):
            table.fetch_ids()


def test_variant_column_fails_only_the_queries_that_read_it(table, log):
    log.commit_schema({"id": "long", "v": "variant"}, features=["variantType"])
    log.commit_actions(log.write_file("a", {"id": [1], "v": [{"metadata": b"\1\0\0", "value": b"\0"}]}))
    assert table.fetch_ids() == [1]
    with raises_sqlstate("0A000", "variant"):
        table.fetch_rows()


def test_checkpoint_with_sidecars(table, log):
    log.commit_schema({"id": "long"}, features=["v2Checkpoint"])
    directory = table.directory / "_delta_log"
    (directory / "_sidecars").mkdir()
    action = log.write_file("a", {"id": [1]})
    fields = {
        "path": pa.string(),
        "partitionValues": pa.map_(pa.string(), pa.string()),
        "size": pa.int64(),
        "modificationTime": pa.int64(),
        "dataChange": pa.bool_(),
    }
    sidecar_path = directory / "_sidecars/s.parquet"
    pq.write_table(pa.table({"add": pa.array([action["add"]], pa.struct(fields))}), sidecar_path)
    definition = (directory / f"{0:020}.json").read_text()

    def replace_log(version, path):
        for old_path in directory.glob("*.json"):
            old_path.unlink()
        sidecar = {"path": path, "sizeInBytes": sidecar_path.stat().st_size, "modificationTime": 0}
        actions = [{"checkpointMetadata": {"version": version}}, {"sidecar": sidecar}]
        name = f"{version:020}.checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.json"
        (directory / name).write_text(definition + "\n".join(map(json.dumps, actions)))
        log.next_version = version
        log.commit_actions({"commitInfo": {}})

    replace_log(5, "s.parquet")
    assert table.fetch_ids() == [1]
    replace_log(9, f"http://127.0.0.1:{table.cluster.coordinators[0].http_port}/s.parquet?X-Amz-Signature=1")
    with raises_sqlstate("0A000", "sidecar"):
        table.fetch_ids()


def test_commit_is_read_without_the_earlier_log(table):
    write_deltalake(table.directory, pa.table({"id": [0]}))
    write_deltalake(table.directory, pa.table({"id": [1]}), mode="append")
    assert table.fetch_ids() == [0, 1]
    write_deltalake(table.directory, pa.table({"id": [2]}), mode="append")
    DeltaTable(table.directory).delete("id = 0")
    DeltaTable(table.directory).create_checkpoint()
    for path in [table.directory / f"_delta_log/{0:020}.json", *table.directory.glob("_delta_log/*.parquet")]:
        path.write_text("invalid")
    assert table.fetch_ids() == [1, 2]


def test_table_that_replaces_another_is_read_anew(table):
    for id_, commit_count in [(1, 1), (2, 1), (3, 3), (4, 0)]:
        log = DeltaLog(table.directory)
        log.commit_schema({"id": "long"})
        log.commit_actions(log.write_file("same_name", {"id": [id_]}), {"commitInfo": {"timestamp": id_}})
        for _ in range(commit_count):
            log.commit_actions({"commitInfo": {"timestamp": id_}})
        assert table.fetch_ids() == [id_]
        shutil.rmtree(table.directory / "_delta_log")


def test_damaged_log_fails_the_query(table, log):
    log.commit_schema({"id": "long"})
    assert table.fetch_ids() == []
    log.next_version += 1
    log.commit_actions(log.write_file("a", {"id": [1]}))
    with raises_sqlstate("XX001", table.name):
        table.fetch_ids()
    (table.directory / f"_delta_log/{1:020}.json").write_text('{"add": {"pa')
    with raises_sqlstate("XX001", table.name):
        table.fetch_ids()


def test_only_the_last_commit_may_be_empty(table, log):
    log.commit_schema({"id": "long"})
    log.commit_actions()
    assert table.fetch_ids() == []
    log.commit_actions(log.write_file("a", {"id": [1]}))
    with raises_sqlstate("XX001", "01.json is empty"):
        table.fetch_ids()


@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_statistics_count_against_the_cache_of_earlier_versions(table, log):
    bounds = {f"text_{index}": "x" * 100 for index in range(100)}
    log.commit_schema({"id": "long"} | dict.fromkeys(bounds, "string"))
    bounds["id"] = 1
    action = log.write_file("a", {"id": [1]}, stats={"minValues": bounds, "maxValues": bounds})
    # Each version's file list takes over 30 MB, so 10 exceed the cache's 256 MiB.
    log.commit_actions(*({"add": action["add"] | {"path": str(index)}} for index in range(1500)))
    queries = [f"SELECT id FROM @ VERSION AS OF {version} WHERE id = 0" for version in range(2, 12)]
    for sql in queries:
        log.commit_actions({"commitInfo": {"timestamp": 0}})
        assert table.fetch_rows(sql) == []
    # Only an evicted version reads this commit again.
    (table.directory / f"_delta_log/{1:020}.json").write_text("invalid")
    with raises_sqlstate("42704", table.name):
        table.fetch_rows(" UNION ALL ".join(queries))


def test_missing_data_file_fails_the_query(table, log):
    log.commit_schema({"id": "long"})
    log.commit_actions(log.write_file("lost", {"id": [1]}))
    (table.directory / "lost").unlink()
    with raises_sqlstate("XX001", "lost"):
        table.fetch_ids()


def test_external_table_selects_and_converts_columns(table):
    write_deltalake(table.directory, pa.table({"Id": [1], "day": [date(2026, 1, 2)], "other": [3]}))
    table.upload_changes()
    table.cluster.execute(
        f"CREATE EXTERNAL TABLE declared (day text, id numeric(22,2)) LOCATION '{table.url}'"
    )
    assert table.fetch_rows("SELECT * FROM declared WHERE id = 1") == [("2026-01-02", 1)]
    with raises_sqlstate("42703", "absent"):
        table.cluster.execute(f"CREATE EXTERNAL TABLE wrong (absent text) LOCATION '{table.url}'")


@pytest.mark.parametrize("has_first_commit", [True, False])
def test_hint_may_name_a_missing_checkpoint_if_the_log_is_complete(table, has_first_commit):
    write_deltalake(table.directory, pa.table({"id": [1]}))
    # This commit repeats the protocol and the schema.
    first_commit = table.directory / f"_delta_log/{0:020}.json"
    repeated = [
        line
        for line in first_commit.read_text().splitlines()
        if line.startswith(('{"protocol', '{"metaData'))
    ]
    first_commit.with_name(f"{1:020}.json").write_text("\n".join(repeated))
    write_deltalake(table.directory, pa.table({"id": [2]}), mode="append")
    DeltaTable(table.directory).create_checkpoint()
    next(table.directory.glob("_delta_log/*.checkpoint.parquet")).unlink()
    if has_first_commit:
        assert table.fetch_ids() == [1, 2]
        assert table.fetch_rows("SELECT id FROM @ VERSION AS OF 2 ORDER BY 1") == [(1,), (2,)]
    else:
        first_commit.unlink()
        with raises_sqlstate("XX001"):
            table.fetch_ids()


def test_empty_feature_lists_of_a_restore_are_accepted(table, log):
    log.commit_schema({"id": "long"})
    protocol = {"minReaderVersion": 1, "minWriterVersion": 2, "readerFeatures": [], "writerFeatures": []}
    log.commit_actions({"protocol": protocol}, log.write_file("a", {"id": [1]}))
    assert table.fetch_ids() == [1]
    log.commit_actions({"protocol": protocol | {"readerFeatures": ["future"]}})
    with raises_sqlstate("XX001"):
        table.fetch_ids()


@pytest.mark.parametrize("is_truncated", [False, True])
def test_checksum_file_shows_a_truncated_commit(table, log, is_truncated):
    log.commit_schema({"id": "long"})
    actions = [log.write_file(name, {"id": [index]}) for index, name in enumerate("ab")]
    log.commit_actions(*actions[: 1 if is_truncated else 2])
    lines = (table.directory / f"_delta_log/{0:020}.json").read_text().splitlines()
    first_actions = {name: value for line in lines for name, value in json.loads(line).items()}
    checksum = {
        "tableSizeBytes": sum(action["add"]["size"] for action in actions),
        "numFiles": 2,
        "numMetadata": 1,
        "numProtocol": 1,
        "metadata": first_actions["metaData"],
        "protocol": first_actions["protocol"],
    }
    (table.directory / f"_delta_log/{1:020}.crc").write_text(json.dumps(checksum))
    if is_truncated:
        with raises_sqlstate("XX001", "01.crc counts 2"):
            table.fetch_ids()
    else:
        assert table.fetch_ids() == [0, 1]


def upload_log(bucket, log):
    with bucket.lock:
        for path in filter(Path.is_file, log.directory.rglob("*")):
            key, content = f"data/events/{path.relative_to(log.directory)}", path.read_bytes()
            if key not in bucket.objects or bucket.objects[key].read_content() != content:
                bucket.put_object(key, content)


def test_commit_that_another_statement_saw_empty_is_read(tmp_path):
    is_blocked, may_continue = threading.Event(), threading.Event()

    class BlockingHandler(RequestHandler):
        def do_GET(self):
            if self.server.is_armed and "start-after" in self.path and "_delta_log" in self.path:
                self.server.is_armed = False
                is_blocked.set()
                may_continue.wait(60)
            self.serve_request()

    log, sql = DeltaLog(tmp_path / "data/events"), "SELECT count(*) FROM events"
    log.commit_schema({"id": "long"})
    with MemoryBucket() as bucket, ThreadPoolExecutor() as executor:
        bucket.RequestHandlerClass, bucket.is_armed = BlockingHandler, False
        upload_log(bucket, log)
        config = ClusterConfig("s3://bucket/data", 1, environment=bucket.client_environment)
        with Cluster(config, tmp_path / "state") as cluster:
            assert cluster.fetch_value(sql) == 0
            log.commit_actions()
            upload_log(bucket, log)
            bucket.is_armed = True
            future = executor.submit(cluster.fetch_value, sql)
            assert is_blocked.wait(60)
            assert cluster.fetch_value(sql) == 0
            log.next_version -= 1
            log.commit_actions(log.write_file("a", {"id": [1]}))
            upload_log(bucket, log)
            may_continue.set()
            future.result()
            assert cluster.fetch_value(sql) == 1


def test_table_that_is_replaced_between_two_listings_is_not_mixed(tmp_path):
    old, new, listing_indexes = DeltaLog(tmp_path / "old"), DeltaLog(tmp_path / "new"), itertools.count()
    for log, name, ids in [(old, "old", [1]), (new, "replacement", [10, 20, 30])]:
        log.commit_schema({"id": "long"})
        for id_ in ids:
            log.commit_actions(log.write_file(f"{name}_{id_}", {"id": [id_]}))

    def replace_table(method, key, _query):
        if method == "LIST" and "_delta_log" in key and next(listing_indexes) == 1:
            upload_log(bucket, new)

    with MemoryBucket() as bucket:
        upload_log(bucket, old)
        config = ClusterConfig("s3://bucket/data", 1, environment=bucket.client_environment)
        with Cluster(config, tmp_path / "state") as cluster:
            assert cluster.fetch_value("SELECT sum(id) FROM events") == 1
            old.commit_actions(old.write_file("old_2", {"id": [2]}))
            upload_log(bucket, old)
            bucket.intercept_request = replace_table
            for _ in range(2):
                assert cluster.fetch_value("SELECT sum(id) FROM events") == 60


def test_version_that_only_a_checkpoint_has_is_read(table):
    write_deltalake(table.directory, pa.table({"id": [1]}))
    assert table.fetch_ids() == [1]
    write_deltalake(table.directory, pa.table({"id": [2]}), mode="append")
    DeltaTable(table.directory).create_checkpoint()
    (table.directory / f"_delta_log/{1:020}.json").unlink()
    assert table.fetch_ids() == [1, 2]


@pytest.mark.parametrize("is_truncated", [False, True])
def test_hint_shows_a_truncated_json_checkpoint(table, log, is_truncated):
    log.commit_schema({"id": "long"}, features=["v2Checkpoint"])
    log.commit_actions(*(log.write_file(name, {"id": [index]}) for index, name in enumerate("ab")))
    directory, name = table.directory / "_delta_log", f"{1:020}.checkpoint.{log.table_id}.json"
    lines = [json.dumps({"checkpointMetadata": {"version": 1}}) + "\n"]
    for path in sorted(directory.iterdir()):
        lines += path.read_text().splitlines(keepends=True)
    file = {"path": name, "sizeInBytes": len("".join(lines)), "modificationTime": 0}
    (directory / "_last_checkpoint").write_text(
        json.dumps({"version": 1, "size": len(lines), "v2Checkpoint": file})
    )
    (directory / name).write_text("".join(lines[: len(lines) - is_truncated]))
    if is_truncated:
        with raises_sqlstate("XX001", name):
            table.fetch_ids()
    else:
        assert table.fetch_ids() == [0, 1]


def test_log_that_ends_before_its_hint_is_refused(table):
    for id_ in (1, 2):
        write_deltalake(table.directory, pa.table({"id": [id_]}), mode="append")
    DeltaTable(table.directory).create_checkpoint()
    for path in table.directory.glob(f"_delta_log/{1:020}.*"):
        path.unlink()
    with raises_sqlstate("XX001"):
        table.fetch_ids()
