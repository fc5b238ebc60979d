"""A statement reads a committed version of the table that a directory has now, or fails."""

import os
import shutil
import struct
import time
import zlib
from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from harness.cluster import Cluster, ClusterConfig
from harness.lake import LakeTable
from harness.session import raises_sqlstate

LOCAL_ONLY = pytest.mark.parametrize("data", ["directory"], indirect=True)


def build_rows(id_):
    return pa.table({"id": [id_]})


def write_hint(table, text, age_seconds=0):
    path = table.directory / "metadata/version-hint.text"
    path.write_text(text)
    os.utime(path, (time.time() - age_seconds,) * 2)


def get_metadata_name(writer):
    return Path(writer.metadata_location).name


@LOCAL_ONLY
def test_version_is_not_guessed_by_default(table, data, create_iceberg, tmp_path):
    writer = create_iceberg(build_rows(1))
    committed_name = get_metadata_name(writer)
    # In the directory, a commit that the catalog refused looks like this one.
    writer.append(build_rows(2))
    with Cluster(ClusterConfig(data=data.url, worker_count=1), tmp_path / "state") as cluster:
        table = LakeTable(table.directory, data, cluster)
        with raises_sqlstate("0A000", "--allow-iceberg-version-guess"):
            table.fetch_ids()
        write_hint(table, committed_name, age_seconds=-1)
        assert table.fetch_ids() == [1]


@LOCAL_ONLY
def test_hint_that_writers_do_not_maintain_fails(table, create_iceberg):
    writer = create_iceberg(build_rows(1))
    hinted_name = get_metadata_name(writer)
    write_hint(table, hinted_name, age_seconds=10)
    assert table.fetch_ids() == [1]
    writer.append(build_rows(2))
    with raises_sqlstate("XX001", "a later one"):
        table.fetch_ids()
    # A copy of the table has other times, but a second commit proves the first.
    writer.append(build_rows(3))
    write_hint(table, hinted_name, age_seconds=-1)
    with raises_sqlstate("XX001", "a later one"):
        table.fetch_ids()
    write_hint(table, "")
    with raises_sqlstate("XX001", "is empty"):
        table.fetch_ids()


def test_hint_of_a_table_that_was_registered_in_a_catalog_fails(table, catalog, create_iceberg):
    create_iceberg(build_rows(1))
    for number, path in enumerate(sorted(table.directory.glob("metadata/*.json")), 1):
        last_path = path.rename(path.with_name(f"v{number}.metadata.json"))
        write_hint(table, str(number), age_seconds=10)
    assert table.fetch_ids() == [1]
    writer = catalog.register_table("sales.registered", f"file://{last_path}")
    for id_ in range(2, 5):
        writer.append(build_rows(id_))
        with raises_sqlstate("XX001", "ambiguous"):
            table.fetch_ids()


def test_iceberg_table_is_replaced_by_a_delta_table(table, create_iceberg):
    create_iceberg(build_rows(1))
    (table.directory / "_delta_log").mkdir()
    assert table.fetch_ids() == [1]
    write_deltalake(table.directory, build_rows(2))
    assert table.fetch_ids() == [2]


@pytest.mark.parametrize("data", ["s3"], indirect=True)
def test_other_files_fill_the_first_page_of_the_metadata(table, create_iceberg):
    create_iceberg(build_rows(1)).overwrite(build_rows(2))
    for index in range(1000):
        (table.directory / f"metadata/.{index}.crc").write_text("checksum")
    assert table.fetch_ids() == [2]
    with raises_sqlstate("0A000", "Iceberg"):
        table.cluster.execute(f"CREATE EXTERNAL TABLE data_files LOCATION '{table.url}/data'")


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_time_of_an_expired_snapshot(table, catalog, format_version):
    location, properties = f"file://{table.directory}", {"format-version": format_version}
    writer = catalog.create_table("sales.t", build_rows(0).schema, location=location, properties=properties)
    ids, times = [], []

    def record_time():
        time.sleep(0.003)
        times.append(datetime.now(UTC).isoformat())
        time.sleep(0.003)

    def count_rows(index):
        return table.fetch_rows(f"SELECT count(*) FROM @ TIMESTAMP AS OF '{times[index]}'")[0][0]

    for id_ in range(4):
        writer.append(build_rows(id_))
        ids.append(writer.current_snapshot().snapshot_id)
        record_time()
    writer.manage_snapshots().rollback_to_snapshot(ids[2]).commit()
    record_time()
    assert [count_rows(index) for index in range(5)] == [1, 2, 3, 4, 3]
    writer.maintenance.expire_snapshots().by_id(ids[1]).commit()
    with raises_sqlstate("42704"):
        count_rows(1)
    assert [count_rows(index) for index in range(2, 5)] == [3, 4, 3]
    writer.maintenance.expire_snapshots().by_id(ids[3]).commit()
    if format_version == "2":
        with raises_sqlstate("42704"):
            count_rows(3)


@LOCAL_ONLY
@pytest.mark.parametrize("operation", ["append", "overwrite", "delete", "merge"])
def test_delta_commit_that_is_truncated_between_lines(table, operation):
    rows = pa.table({"id": [1, 2, 3, 4], "part": [0, 0, 1, 1]})
    write_deltalake(table.directory, rows, partition_by=["part"])
    writer = DeltaTable(table.directory)
    if operation == "delete":
        writer.delete("id = 1")
    elif operation == "merge":
        writer.merge(
            rows, "s.id = t.id", source_alias="s", target_alias="t"
        ).when_matched_update_all().execute()
    else:
        write_deltalake(writer, rows, mode=operation)
    path = table.directory / f"_delta_log/{1:020}.json"
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join(lines[:-1]))
    with raises_sqlstate("XX001", "file actions"):
        table.fetch_ids()
    path.write_text("".join(lines))
    assert table.fetch_ids() == sorted(DeltaTable(table.directory).to_pyarrow_table()["id"].to_pylist())


def remove_last_line(path):
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))


@pytest.mark.parametrize("operation", ["WRITE", "OPTIMIZE"])
def test_commit_of_spark_that_is_truncated_between_lines(table, log, operation):
    log.commit_schema({"id": "long"})
    actions = [log.write_file(name, {"id": [1]}, stats={"numRecords": 1}) for name in "ab"]
    # Spark counts a file without rows, and does not log it.
    log.commit_actions(
        {"commitInfo": {"operationMetrics": {"numFiles": "3", "numOutputRows": "2"}}}, *actions
    )
    if operation == "OPTIMIZE":
        assert table.fetch_ids() == [1, 1]
        removed_bytes = sum(action["add"]["size"] for action in actions)
        metrics = {"numAddedFiles": "1", "numRemovedFiles": "2", "numRemovedBytes": str(removed_bytes)}
        removals = [{"remove": action["add"]} for action in actions]
        merged = log.write_file("merged", {"id": [1, 1]})
        log.commit_actions({"commitInfo": {"operationMetrics": metrics}}, merged, *removals)
    content = (path := max(table.directory.glob("_delta_log/*.json"))).read_text()
    remove_last_line(path)
    with raises_sqlstate("XX001", "file actions"):
        table.fetch_ids()
    path.write_text(content)
    assert table.fetch_ids() == [1, 1]


@LOCAL_ONLY
@pytest.mark.parametrize("file_count", [5, 6, 7, 8])
def test_truncated_delta_commit_contradicts_the_checksum_file_of_hadoop(table, log, file_count):
    def write_checksums(content):
        checksums = [zlib.crc32(content[start : start + 512]) for start in range(0, len(content), 512)]
        encoded = struct.pack(f">4sI{len(checksums)}I", b"crc", 512, *checksums)
        path.with_name(f".{path.name}.crc").write_bytes(encoded)

    log.commit_schema({"id": "long"})
    log.commit_actions(*(log.write_file(f"{id_}.parquet", {"id": [id_]}) for id_ in range(file_count + 1)))
    content = (path := max(table.directory.glob("_delta_log/*.json"))).read_bytes()
    write_checksums(content)
    remove_last_line(path)
    with raises_sqlstate("XX001", ".crc"):
        table.fetch_ids()
    path.write_bytes(content)
    assert table.fetch_ids() == list(range(file_count + 1))
    # An earlier table at this location may have left its hidden files.
    log.commit_actions(*(log.write_file(f"{id_}_later", {"id": [-1]}) for id_ in range(file_count)))
    path = max(table.directory.glob("_delta_log/*.json"))
    write_checksums(content)
    assert table.fetch_ids("id < 0") == [-1] * file_count
    log.commit_actions(log.write_file("short", {"id": [-2]}))
    path = max(table.directory.glob("_delta_log/*.json"))
    write_checksums(content)
    assert table.fetch_ids("id < -1") == [-2]


@LOCAL_ONLY
def test_truncated_manifest_list_of_an_append_without_totals(table, create_iceberg):
    writer = create_iceberg(build_rows(1))
    writer.append(build_rows(2))
    path = Path(writer.metadata_location.removeprefix("file://"))
    path.write_text(path.read_text().replace('"total-', '"other-'))
    first_list, second_list = (
        Path(each.manifest_list.removeprefix("file://")) for each in writer.snapshots()
    )
    content = second_list.read_bytes()
    # Like a truncated one, this list is valid and lacks a manifest.
    second_list.write_bytes(first_list.read_bytes())
    with raises_sqlstate("XX001", "lacks 1 of the files"):
        table.fetch_ids()
    second_list.write_bytes(content)
    assert table.fetch_ids() == [1, 2]


@pytest.mark.parametrize("path", ["moved", "metadata/moved", "state/2026/metadata.v2"])
@pytest.mark.parametrize("has_hint", [False, True])
def test_moved_iceberg_metadata_is_noticed_inside_the_table(table, create_iceberg, path, has_hint):
    writer = create_iceberg(build_rows(1))
    shutil.copytree(table.directory / "metadata", table.directory / "backup")
    if has_hint:
        write_hint(table, get_metadata_name(writer))
    assert table.fetch_ids() == [1]
    properties = {"write.metadata.path": f"file://{table.directory}/{path}"}
    writer.transaction().set_properties(properties).commit_transaction()
    writer.append(build_rows(2))
    with raises_sqlstate("XX001", "write.metadata.path"):
        table.fetch_ids()


@LOCAL_ONLY
def test_unreadable_entry_fails_no_iceberg_table(table, create_iceberg):
    create_iceberg(build_rows(1))
    (table.directory / "archive").symlink_to("x" * 300)
    assert table.fetch_ids() == [1]


@LOCAL_ONLY
def test_moved_iceberg_metadata_is_noticed_by_its_property(table, create_iceberg):
    writer = create_iceberg(build_rows(1))
    properties = {"write.metadata.path": f"file://{table.directory}_moved"}
    writer.transaction().set_properties(properties).commit_transaction()
    # A writer that ignores the property puts its commit in `metadata/`.
    shutil.copy(writer.metadata_location.removeprefix("file://"), table.directory / "metadata")
    assert table.fetch_ids() == [1]
    writer.append(build_rows(2))
    with raises_sqlstate("XX001", "write.metadata.path"):
        table.fetch_ids()


def test_vacuumed_delta_version_has_expired(table):
    for id_ in range(2):
        write_deltalake(table.directory, build_rows(id_), mode="overwrite")
    DeltaTable(table.directory).vacuum(0, dry_run=False, enforce_retention_duration=False)
    with raises_sqlstate("42704", "expired"):
        table.fetch_rows("SELECT * FROM @ VERSION AS OF 0")


@LOCAL_ONLY
def test_time_has_the_value_of_its_expression(table, connection):
    for version, commit_time in enumerate(["2026-01-01 00:00Z", "2026-01-31 00:00Z", "2026-02-01 08:00Z"]):
        write_deltalake(table.directory, build_rows(version), mode="overwrite")
        seconds = datetime.fromisoformat(commit_time).timestamp()
        os.utime(table.directory / f"_delta_log/{version:020}.json", (seconds, seconds))
    cases = {
        "'2026-02-01 09:00'": 2,
        "'2026-02-01 09:00'::date": 1,
        "DATE '2026-01-31'": 1,
        "timestamp '2026-02-01 09:00+05'": 2,
        "timestamptz '2026-02-01 09:00+05'": 1,
        "timestamptz '2026-02-01 09:00'": 2,
        "'2026-02-01 07:59:59.9'::timestamp(0)": 2,
    }
    connection.execute("SET TimeZone = 'UTC'")
    for expression, expected in cases.items():
        sql = f"SELECT id FROM {table.name} TIMESTAMP AS OF {expression}"
        connection.execute(f"CREATE OR REPLACE VIEW month_end AS {sql}")
        assert connection.execute(sql).fetchall() == [(expected,)], expression
        with table.cluster.connect() as reader:
            reader.execute("SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'ISO, DMY'")
            assert reader.execute("TABLE month_end").fetchall() == [(expected,)], expression
    connection.execute(
        "CREATE OR REPLACE VIEW month_end AS " + (sql := sql.replace(expression, "'2026-02-01 09:00'"))
    )
    connection.execute("SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'ISO, DMY'")
    assert connection.execute(f"SELECT (TABLE month_end), ({sql})").fetchall() == [(2, 1)]
    assert connection.execute(f"SELECT id FROM {table.name} TIMESTAMP AS OF '01/02/2026'").fetchall() == [
        (1,)
    ]
