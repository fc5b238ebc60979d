"""A statement reads one version of a table: the latest while writers commit, or an earlier one."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import asyncpg
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from harness.cluster import Cluster, ClusterConfig
from harness.lake import commit_delete_file
from harness.session import fetch_after_change, raises_sqlstate

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def build_rows(id_):
    return pa.table({"id": [id_] * 4, "part": range(4)})


class DeltaWriter:
    def __init__(self, table):
        self.directory = table.directory
        self.replace_rows(0)

    def replace_rows(self, id_):
        write_deltalake(self.directory, build_rows(id_), mode="overwrite", partition_by=["part"])

    def delete_old_files(self):
        DeltaTable(self.directory).vacuum(0, dry_run=False, enforce_retention_duration=False)


class IcebergWriter:
    def __init__(self, table, create_iceberg):
        self.directory, self.writer = table.directory, create_iceberg(build_rows(0), "part")

    def replace_rows(self, id_):
        self.writer.overwrite(build_rows(id_))

    def delete_old_files(self):
        live_paths = {
            Path(task.file.file_path.removeprefix("file://")) for task in self.writer.scan().plan_files()
        }
        for path in set(self.directory.rglob("*.parquet")) - live_paths:
            path.unlink()


@pytest.fixture(params=["delta", "iceberg"])
def writer(request, table, create_iceberg):
    return DeltaWriter(table) if request.param == "delta" else IcebergWriter(table, create_iceberg)


def test_queries_see_whole_commits_in_order(table, writer):
    committed_ids = [0]

    def commit_versions():
        for id_ in range(1, 16):
            writer.replace_rows(id_)
            table.upload_changes()
            committed_ids.append(id_)

    def check_queries(writing):
        sql = f"SELECT count(*), min(a.id), max(b.id) FROM {table.name} a JOIN {table.name} b USING (part)"
        is_last = False
        while not is_last:
            is_last, committed_id = writing.done(), committed_ids[-1]
            [(row_count, min_id, max_id)] = table.cluster.fetch_rows(sql)
            assert row_count == 4 and min_id == max_id >= committed_id

    table.upload_changes()
    with ThreadPoolExecutor(4) as executor:
        writing = executor.submit(commit_versions)
        list(executor.map(check_queries, [writing] * 3))
        writing.result()


def test_query_runs_again_if_its_files_are_vacuumed(table, writer):
    def replace_files():
        writer.replace_rows(5)
        writer.delete_old_files()
        table.upload_changes()

    table.upload_changes()
    assert fetch_after_change(table.cluster, f"SELECT sum(id) FROM {table.name}", replace_files) == 20


@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_restored_file_fails_no_query_whose_other_files_are_vacuumed(table):
    def replace_partition():
        rows = pa.table({"id": [5], "part": [1]})
        write_deltalake(table.directory, rows, mode="overwrite", predicate="part = 1")
        writer.delete_old_files()

    writer = DeltaWriter(table)
    [path] = table.directory.glob("part=0/*.parquet")
    content = path.read_bytes()
    path.unlink()
    with raises_sqlstate("XX001", "the table's version lists it"):
        table.fetch_ids()
    path.write_bytes(content)
    sql = f"SELECT sum(id) FROM {table.name} WHERE part = 1"
    assert fetch_after_change(table.cluster, sql, replace_partition) == 5


@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_restored_files_are_read(table, writer):
    assert table.fetch_ids() == [0] * 4
    for path in table.directory.rglob("*.parquet"):
        os.utime(path, (1, 1))
    assert table.fetch_ids() == [0] * 4


def test_earlier_versions_of_a_delta_table(table):
    write_deltalake(table.directory, pa.table({"id": [1, 2]}))
    write_deltalake(
        table.directory, pa.table({"id": [2, 3], "x": [0, 0]}), mode="overwrite", schema_mode="overwrite"
    )
    assert table.fetch_rows("SELECT * FROM @ VERSION AS OF 0 ORDER BY @.id") == [(1,), (2,)]
    assert table.fetch_rows("SELECT old.id FROM public.@ VERSION AS OF 0 old JOIN @ USING (id)") == [(2,)]
    table.cluster.execute(f"CREATE VIEW first_version AS SELECT sum(id) FROM {table.name} VERSION AS OF 0")
    assert table.fetch_rows("SELECT * FROM first_version") == [(3,)]
    assert table.fetch_rows("SELECT max(id) FROM @ TIMESTAMP AS OF '2999-01-01'") == [(3,)]
    for clause in ["VERSION AS OF 2", "VERSION AS OF 1772344800000", "TIMESTAMP AS OF '1999-01-01'"]:
        with raises_sqlstate("42704", table.name):
            table.fetch_rows(f"SELECT * FROM @ {clause}")


@pytest.mark.parametrize("data", ["directory"], indirect=True)
def test_time_of_a_delta_commit_is_in_the_session_time_zone(table):
    for version in range(2):
        write_deltalake(table.directory, pa.table({"id": [version]}), mode="overwrite")
        os.utime(table.directory / f"_delta_log/{version:020}.json", (0, 3600 * (version + 1)))
    with table.cluster.connect() as connection:
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
        for clock, expected in [("10:59:59", 0), ("11:00", 1)]:
            sql = f"SELECT id FROM {table.name} FOR SYSTEM_TIME AS OF TIMESTAMP '1970-01-01 {clock}'"
            assert connection.execute(sql).fetchall() == [(expected,)]


def test_earlier_snapshots_of_an_iceberg_table(table, create_iceberg):
    writer = create_iceberg(pa.table({"id": [1, 2], "dropped": [3, 4]}))
    first = writer.current_snapshot()
    writer.update_schema().delete_column("dropped").commit()
    commit_delete_file(writer, pa.table({"id": [1]}))
    assert table.fetch_rows(f"SELECT * FROM @ VERSION AS OF {first.snapshot_id} ORDER BY 1") == [
        (1, 3),
        (2, 4),
    ]
    assert table.fetch_rows("SELECT * FROM @ TIMESTAMP AS OF '2999-01-01'") == [(2,)]
    sql, time = (
        f"SELECT count(*) FROM {table.name} TIMESTAMP AS OF %s",
        EPOCH + timedelta(milliseconds=first.timestamp_ms),
    )
    with table.cluster.connect() as connection:
        assert connection.execute(sql, [time]).fetchall() == [(2,)]
        assert connection.execute(sql, [time.isoformat()]).fetchall() == [(2,)]
        with raises_sqlstate("42704"):
            connection.execute(sql, [time - timedelta(microseconds=1)])
    with raises_sqlstate("42704"):
        table.fetch_rows("SELECT * FROM @ VERSION AS OF 1")


def test_other_relations_have_no_earlier_versions(table):
    table.directory.mkdir()
    pa.parquet.write_table(build_rows(1), table.directory / "a.parquet")
    table.cluster.execute("CREATE TABLE managed AS SELECT 1 AS id")
    for name in ["@", "managed", "system.workers"]:
        with raises_sqlstate("0A000", "no earlier versions"):
            table.fetch_rows(f"SELECT * FROM {name} VERSION AS OF 0")
    assert table.fetch_rows(
        "SELECT count(*) FROM managed before, managed changes, managed at, managed version"
    ) == [(1,)]


def test_cte_has_no_earlier_versions(table):
    write_deltalake(table.directory, pa.table({"id": [1]}))
    for clause in ["VERSION AS OF 0", "TIMESTAMP AS OF '2999-01-01'"]:
        with raises_sqlstate("0A000", "no earlier versions"):
            table.fetch_rows(f"WITH @ AS (SELECT 99 AS id) SELECT (SELECT id FROM @ {clause})")
        sql = f"WITH @ AS (SELECT id + 1 FROM @ {clause}) SELECT * FROM @, public.@ {clause} old"
        assert table.fetch_rows(sql) == [(2, 1)]


@pytest.mark.parametrize("command", ["EXPLAIN", "EXPLAIN ANALYZE"])
def test_query_with_as_of_can_be_explained(table, command):
    write_deltalake(table.directory, pa.table({"id": [1]}))
    for clause in ["VERSION AS OF 0", "TIMESTAMP AS OF '2999-01-01'"]:
        assert f"Scan {table.name} [id]" in str(table.fetch_rows(f"{command} SELECT id FROM @ {clause}"))


def test_version_parameter_leaves_the_types_of_other_parameters(tmp_path):
    async def fetch_with_asyncpg(sql, *values):
        connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="analyst")
        rows = await connection.fetch(sql, *values)
        await connection.close()
        return [tuple(row) for row in rows]

    day, directory = date(2026, 3, 1), tmp_path / "data"
    for id_ in (1, 2):
        write_deltalake(directory / "orders", pa.table({"day": [day], "id": [id_]}), mode="overwrite")
    with Cluster(ClusterConfig(directory, 1), tmp_path) as cluster, cluster.connect() as connection:
        sql = """SELECT jsonb_build_object('id', id) || %(patch)s FROM orders TIMESTAMP AS OF %(time)s
            WHERE day >= %(day)s AND day <= %(day)s"""
        parameters = {"patch": '{"z": 1}', "time": "2100-01-01", "day": str(day)}
        assert connection.execute(sql, parameters).fetchall() == [({"id": 2, "z": 1},)]
        with raises_sqlstate("0A000", "AS OF"):
            connection.execute(sql, {**parameters, "time": None})
        sql = "SELECT id FROM orders TIMESTAMP AS OF $1 WHERE day = $2"
        assert asyncio.run(fetch_with_asyncpg(sql, "2100-01-01", day)) == [(2,)]
        assert asyncio.run(fetch_with_asyncpg("SELECT id FROM orders VERSION AS OF $1", "0")) == [(1,)]
