"""Unfinished copies, backups and symbolic links do not repeat a table's rows."""

import pytest

from harness.parquet_bytes import encode_parquet
from harness.session import raises_sqlstate

ONE_ROW = encode_parquet(v=[1])


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return tmp_path_factory.mktemp("data")


@pytest.fixture
def table(data, tmp_path_factory):
    """The directory of a new table."""
    return data / tmp_path_factory.mktemp("table").name


def create_entries(directory, entries, outside=None):
    """Each entry is the name of a file, or `NAME -> TARGET`, in which `OUTSIDE` stands for `outside`."""
    for entry in entries:
        name, _, target = entry.partition(" -> ")
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(target.replace("OUTSIDE", str(outside))) if target else path.write_bytes(ONE_ROW)


@pytest.mark.parametrize(
    "name",
    [
        "a.parquet._COPYING_",  # hadoop fs -put
        "000000_0._COPYING_",
        "day=1._COPYING_/a.parquet",
        "_tmp.day=1/a.parquet",  # Hive
        "tmp_a.parquet",  # DuckDB
        "b.parquet.6eF5b5da",  # AWS CLI
        "a.parquet.6ef5b5da",
        "b.parquet.fozuqir4.partial",  # rclone
        "b.parquet_.gstmp",  # gsutil
        "b.parquet.part.minio",
        "b.parquet.filepart",  # WinSCP
        "b.parquet.crdownload",
        "b.parquet.part",
        "b.parquet.inprogress.3f2a",  # Flink
        "b.parquet.tmp",
        "b.parquet.tmp-1234",
        "b.TMP",
        "a.tmp.parquet",
        "a.parquet.bak",
        "a.parquet~",
        "load.tmp/a.parquet",
    ],
)
def test_staging_file_is_skipped(cluster, table, name):
    create_entries(table, ["a.parquet", name])
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(1,)]
    (table / name).write_bytes(ONE_ROW[:50])
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(1,)]


def test_similar_names_of_data_are_read(cluster, table):
    names = ["a.parquet.gzip", "b.parquet.20260301", "c.parquet-000001", "d.parquet.0a1b2c3d", "1.part"]
    names += ["tmp_e.parquet", "f.tmp.parquet", "temp.parquet", "g.parquet.part-1", "tmp/a", "file=a.tmp/a"]
    create_entries(table, names)
    assert cluster.fetch_value(f"SELECT sum(v) FROM {table.name}") == len(names)


@pytest.mark.parametrize("original", ["A.PARQUET", "a.pq", "a.parquet.gzip", "000000_0"])
@pytest.mark.parametrize("suffix", [".6eF5b5da", "#1", ".part"])
def test_staging_file_is_skipped_with_any_extension(cluster, table, original, suffix):
    create_entries(table, [original, original + suffix])
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(1,)]


@pytest.mark.parametrize("name", ["_day=1", "_old_day=1"])
def test_partition_with_an_underscore_before_its_key_is_skipped(cluster, table, name):
    create_entries(table, ["day=1/_shard=2/a", f"{name}/_shard=2/a"])
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(1, 1, 2)]


@pytest.mark.parametrize(
    ("original", "name"),
    [("a.parquet", "a.parquet.1"), ("a.parquet.gzip", "a.parquet.gzip.1"), ("cpu.load/a", "cpu.temp/a")],
)
def test_file_that_may_be_a_copy_is_refused(cluster, table, original, name):
    create_entries(table, [original, name])
    with raises_sqlstate("0A000", name.removesuffix("/a")):
        cluster.execute(f"TABLE {table.name}")


@pytest.mark.parametrize(
    ("entries", "expected"),
    [
        (["2026/a", "latest -> 2026"], [(1,)]),
        (["2026/a", "0 -> 2026", "b -> 2026/a", "views/c -> ../b"], [(1,)]),
        (["day=2/a", "latest -> day=2", "day=latest -> day=2", "day=new/a -> ../day=2/a"], [(1, 2)]),
        (["day=2 -> OUTSIDE", "day=latest -> day=2", "current -> OUTSIDE"], [(1, 2)]),
        (["x -> OUTSIDE", "y/z -> OUTSIDE", "b -> x/a", "y/b -> OUTSIDE/a"], [(1,)]),
        (["_versions/1/a", "_versions/2/a", "current -> _versions/2", "stable -> current"], [(1,)]),
        (["day=1 -> OUTSIDE", "day=2 -> OUTSIDE", "day=3/a -> OUTSIDE/a"], [(1, 1), (1, 2), (1, 3)]),
    ],
)
def test_links_do_not_repeat_rows(cluster, table, tmp_path, entries, expected):
    create_entries(tmp_path, ["a"])
    create_entries(table, entries, tmp_path)
    assert cluster.fetch_rows(f"TABLE {table.name} ORDER BY {len(expected[0])}") == expected


def test_limit_counts_a_linked_file_once(cluster, table, tmp_path):
    create_entries(tmp_path, ["a"])
    create_entries(table, ["1 -> OUTSIDE", "2 -> OUTSIDE", "3/a"], tmp_path)
    assert cluster.fetch_rows(f"TABLE {table.name} LIMIT 2") == [(1,), (1,)]


def test_link_that_puts_rows_in_a_second_partition_is_refused(cluster, table):
    create_entries(table, ["day=2/a", "day=3 -> day=2"])
    with raises_sqlstate("0A000", "day=3"):
        cluster.execute(f"TABLE {table.name}")


@pytest.mark.parametrize("original", ["a.parquet", "000000_0"])
def test_checksum_file_is_skipped(cluster, table, original):
    create_entries(table, [original])
    for extension in ["md5", "sha256", "crc", "asc"]:
        (table / f"{original}.{extension}").write_text("d41d8cd98f00b204e9800998ecf8427e\n")
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(1,)]
