"""A table with a commit log gives its committed rows or is refused, in a directory and on S3."""

import json
import re
from urllib.parse import quote

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from harness.cluster import Cluster, ClusterConfig
from harness.parquet_bytes import encode_parquet
from harness.session import Store, raises_sqlstate

FILE_BYTES = len(encode_parquet(v=[1]))


@pytest.fixture(scope="module", params=["directory", "s3"])
def data(request, tmp_path_factory):
    minio = request.getfixturevalue("minio") if request.param == "s3" else None
    return Store.create(tmp_path_factory.mktemp("data"), minio)


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    config = ClusterConfig(data=data.url, environment=data.environment, worker_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


class Table:
    def __init__(self, name, data, cluster):
        self.name, self.data, self.cluster = name, data, cluster

    def write_files(self, contents):
        """An integer stands for a Parquet file with that value in the column `v`."""
        for path, content in contents.items():
            encoded = encode_parquet(v=[content]) if isinstance(content, int) else content.encode()
            self.data.write_object(f"{self.name}/{path}", encoded)

    def fetch_sum(self, path="", condition="true"):
        self.cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE t LOCATION '{self.name}/{path}'")
        return self.cluster.fetch_value(f"SELECT sum(v) FROM t WHERE {condition}")


@pytest.fixture
def table(request, data, cluster):
    return Table(re.sub(r"\W", "_", request.node.name), data, cluster)


def format_batch(*paths, root="s3a://old/run=7/stream", action="add"):
    records = [
        {"path": f"{root}/{quote(path, '/=')}", "size": FILE_BYTES, "action": action} for path in paths
    ]
    return "\n".join(["v1", *map(json.dumps, records)])


def test_stream_log_excludes_the_files_of_failed_tasks(table):
    table.write_files({"a": 1, "b": 2, "retried": 4, "unfinished": "PAR1", "_spark_metadata/.3.tmp": "v"})
    batches = [format_batch("a"), format_batch(), format_batch("b", root="file:///moved")]
    table.write_files({f"_spark_metadata/{index}": batch for index, batch in enumerate(batches)})
    assert table.fetch_sum() == 3
    table.write_files({"_spark_metadata/3": format_batch("a", action="delete")})
    assert table.fetch_sum() == 2


def test_stream_log_starts_at_its_latest_compaction(table):
    table.write_files({"a": 1, "b": 2, "c": 4, "expired": 8})
    batches = {"9.compact": ["expired", "a"], "98": ["expired"], "99.compact": ["a", "b"], "100": ["c"]}
    table.write_files({f"_spark_metadata/{name}": format_batch(*paths) for name, paths in batches.items()})
    assert table.fetch_sum() == 7


def test_stream_log_applies_above_and_below_the_location(table):
    committed = {"day=1/at=10%3A00 x/a": 1, "day=2/at=11/a": 2}
    files = committed | {
        "day=1/at=10%3A00 x/b": 4,
        "day=3/at=11/a": 8,
        "_spark_metadata/0": format_batch(*committed),
    }
    table.write_files({f"run=1/{path}": content for path, content in files.items()} | {"run=2/day=1/a": 16})
    assert [table.fetch_sum(path) for path in ("", "run=1", "run=1/day=1", "run=1/day=2/at=11")] == [
        19,
        3,
        1,
        2,
    ]
    assert table.fetch_sum("run=1", "at = '10:00 x'") == 1


def test_missing_committed_partition_fails_only_its_queries(table):
    table.write_files({"day=2/a": 2, "_spark_metadata/0": format_batch("day=1/lost", "day=2/a")})
    with raises_sqlstate("22000", "file lost is missing"):
        table.fetch_sum()
    assert table.fetch_sum(condition="day = 2") == 2


@pytest.mark.parametrize(
    ("files", "sqlstate", "fragment"),
    [
        ({"_spark_metadata/1": format_batch("a")}, "22000", "lacks batch 0"),
        ({"_spark_metadata/9.compact": "v1", "_spark_metadata/11": "v1"}, "22000", "lacks batch 10"),
        ({"_spark_metadata/0": format_batch("a")[:-5]}, "22000", "log is invalid"),
        ({"_spark_metadata/0": format_batch("a", "b"), "b": "PAR1"}, "22000", "4 bytes instead of"),
        ({"_spark_metadata/0": "v2"}, "0A000", "version"),
        ({"_committed_1": '{"added":["a"'}, "22000", "marker is incomplete"),
        ({"_started_1": ""}, "0A000", "uncommitted transaction"),
    ],
)
def test_log_that_leaves_doubt_is_refused(table, files, sqlstate, fragment):
    table.write_files({"a": 1} | files)
    with raises_sqlstate(sqlstate, fragment):
        table.fetch_sum()


def test_commit_markers_exclude_removed_and_uncommitted_files(table):
    def format_commit(added, removed):
        return json.dumps({"added": added, "removed": removed})

    table.write_files({"k=1/a": 1, "k=1/b": 2, "k=1/_committed_2": format_commit(["b"], ["a"])})
    assert table.fetch_sum() == 2
    # The markers of transaction 1 were vacuumed, 2 had a retried task, and 3 has not committed.
    table.write_files({"k=2/p-tid-1-a": 4, "k=2/p-tid-2-a": 8, "k=2/p-tid-2-b": 16, "k=2/p-tid-3-a": 32})
    table.write_files({"k=2/_started_2": "", "k=2/_committed_2": format_commit(["p-tid-2-a"], [])})
    table.write_files({"k=2/_started_3": "", "k=2/_committed_vacuum9": format_commit([], ["_started_1"])})
    assert table.fetch_sum() == 2 + 4 + 8
    table.write_files({"k=2/_committed_3": format_commit(["p-tid-3-a"], ["p-tid-1-a", "p-tid-2-a"])})
    assert table.fetch_sum("k=2") == 32


@pytest.mark.parametrize(
    ("format_name", "markers"),
    [
        ("Delta Lake", ["_delta_log/00000000000000000000.json"]),
        ("Iceberg", ["metadata/v1.metadata.json"]),
        ("Iceberg", ["metadata/00003-6f1c.gz.metadata.json"]),
        ("Hudi", [".hoodie/hoodie.properties"]),
        ("Paimon", ["schema/schema-0", "snapshot/snapshot-1"]),
    ],
)
def test_files_of_a_table_format_are_not_read_as_a_directory(table, format_name, markers):
    table.write_files({"lake/data/day=1/a": 1, "plain/a": 2} | {f"lake/{marker}": "{}" for marker in markers})
    roots = [] if format_name in ("Delta Lake", "Iceberg") else ["lake"]
    for path in ("lake/data/day=1/a", "lake/data/day=1", "lake/data", *roots, ""):
        with raises_sqlstate("0A000", format_name):
            table.fetch_sum(path)
    assert table.fetch_sum("plain") == 2


@pytest.mark.parametrize(
    ("format_name", "path"),
    [
        ("Hive ACID", "base_0000005_v0000123/000000_0"),
        ("Hive ACID", "delta_0000006_0000006_0000/000000_0"),
        ("Hive ACID", "delta_6_6/4b4f-9a00_1402_data.0.parq"),
        ("DuckLake", "orders/ducklake-0197a1b2-0c3d-7e4f-8a5b-6c7d8e9f0a1b.parquet"),
    ],
)
def test_format_without_a_log_directory_is_refused(table, format_name, path):
    table.write_files({f"day=1/{path}": 1})
    for location in ("", "day=1", f"day=1/{path.split('/')[0]}"):
        with raises_sqlstate("0A000", format_name):
            table.fetch_sum(location)


def test_similar_names_are_ordinary_directories(table):
    paths = [
        "metadata/a",
        "schema/a",
        "snapshot/snapshot-1.parquet",
        "base_2026/a",
        "delta_20260101_20260131/a",
    ]
    table.write_files({f"t/{path}": 1 for path in paths} | {"t/_started_at": "noon", "t/_committed_by": "me"})
    table.write_files({"metadata/t.metadata.json": "{}", "metadata/2026-01-01.metadata.json": "{}"})
    assert table.fetch_sum("t") == len(paths)


def test_files_of_a_failed_first_delta_write_are_not_read(table, tmp_path):
    write_deltalake(tmp_path / "written", pa.table({"v": [1]}))
    # delta-rs creates the log after the files.
    [path] = (tmp_path / "written").glob("*.parquet")
    for name in [f"failed/{path.name}", "renamed/a.parquet"]:
        table.data.write_object(f"{table.name}/{name}", path.read_bytes())
    with raises_sqlstate("0A000", "no log"):
        table.fetch_sum("failed")
    assert table.fetch_sum(f"failed/{path.name}") == table.fetch_sum("renamed") == 1
