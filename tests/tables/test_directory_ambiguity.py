"""What a directory's names, samples and empty files leave open gives the right rows or an error."""

import os
import time

import pandas as pd
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import raises_sqlstate

UNSAMPLED_INDEX = 1


def write_file(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path)


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    """One file of `parcels` has a further column, and one of `addresses` has further fields."""
    directory = tmp_path_factory.mktemp("data")
    for index in range(300):
        is_wider = index == UNSAMPLED_INDEX
        write_file(
            directory / f"parcels/{index:03}",
            id=[index],
            weight=[2],
            **({"depot": ["Kiel"]} if is_wider else {}),
        )
        address = {"city": "Bern", "street": "Markt"} | ({"locker": 17} if is_wider else {})
        nested = {"address": [address], "stops": [[address]], "sender": [{"address": address}]}
        write_file(directory / f"addresses/{index:03}", id=[index], **nested)
    return directory


@pytest.fixture
def table(data, tmp_path_factory):
    """The directory of a new table."""
    return data / tmp_path_factory.mktemp("table").name


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * EXCLUDE (weight) FROM parcels",
        "SELECT p.* REPLACE (0 AS weight) FROM parcels p",
        "SELECT count(*) FROM (SELECT DISTINCT * EXCLUDE (id) FROM parcels) p",
        "SELECT count(p.depot) FROM (SELECT * FROM parcels UNION ALL BY NAME SELECT 'Ulm' AS depot) p",
        "SELECT id FROM (TABLE parcels UNION ALL BY NAME SELECT 'Ulm' AS depot) p WHERE depot = 'Kiel'",
        "SELECT (address).* FROM addresses",
        "SELECT ((sender).address).* FROM addresses",
        "SELECT stop.* FROM addresses, unnest(stops) stop",
        "SELECT * EXCLUDE (street) FROM (SELECT (address).* FROM addresses) a",
        "SELECT count(*) FROM addresses WHERE address IS NOT NULL",
        "SELECT (sender).address IS NULL FROM addresses",
    ],
)
def test_query_that_depends_on_an_unsampled_column_fails(cluster, sql):
    with raises_sqlstate("42804", "the sampled files lack"):
        cluster.fetch_rows(sql)


def test_query_that_names_its_columns_ignores_an_unsampled_one(cluster):
    assert cluster.fetch_rows("SELECT * EXCLUDE (weight) FROM parcels WHERE id = 2") == [(2,)]
    sql = f"SELECT (address).city, (address).street FROM addresses WHERE id = {UNSAMPLED_INDEX}"
    assert cluster.fetch_rows(sql) == [("Bern", "Markt")]
    assert cluster.fetch_value("SELECT count(*) FROM addresses WHERE (address).city IS NOT NULL") == 300


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count((address).city || (address).street) FROM addresses WHERE id IS NOT NULL",
        "WITH a AS (SELECT (address).city || (address).street FROM addresses)"
        " SELECT count(x) FROM (TABLE a) b (x)",
        "SELECT count(city || street) FROM addresses, unnest(stops) WHERE ROW(id, id)::text IS NOT NULL",
        "SELECT count((address).city || (address).street) FROM addresses, (SELECT ROW(1) r) q"
        " WHERE r IS NOT NULL",
    ],
)
def test_null_test_or_wildcard_of_another_value_permits_a_struct_field(cluster, sql):
    assert cluster.fetch_value(sql) == 300


def test_partition_key_is_no_field_of_a_struct(cluster, table):
    write_file(table / "country=CH/0", destination=[{"Country": "DE"}])
    write_file(table / "country=AT/0", destination=[{"city": "Linz"}])
    assert cluster.fetch_rows(
        f"""SELECT country FROM {table.name} WHERE (destination)."Country" = 'DE'"""
    ) == [("CH",)]
    sql = f'SELECT (destination)."Country" FROM {table.name} ORDER BY country'
    assert cluster.fetch_rows(sql) == [(None,), ("DE",)]


@pytest.mark.parametrize(
    "values",
    [
        ["1", "1.0"],
        ["true", "True"],
        ["0.0", "-0.0"],
        ["1.5", "nan", "NaN"],
        ["09:30:00", "09:30:00.0"],
        ["2026-03-01", "2026-03-01 00:00:00"],
        ["2026-03-01 01:00:00+01", "2026-03-01 00:00:00Z"],
        [*(f"{index}.5" for index in range(100)), "11", "11.0"],
    ],
    ids=lambda values: values[-1],
)
def test_distinct_partition_names_stay_distinct(cluster, table, values):
    for value in values:
        write_file(table / f"label={value}/0", amount=[1])
    assert sorted(cluster.fetch_rows(f"SELECT label FROM {table.name}")) == sorted(zip(values))


def test_equal_partition_values_outside_the_sample_fail(cluster, table):
    for index in range(40):
        write_file(
            table / f"day={index:02}/flag={'True' if index == UNSAMPLED_INDEX else 'true'}/0", amount=[1]
        )
    with raises_sqlstate("42804", '"True" and "true"'):
        cluster.fetch_rows(f"SELECT DISTINCT flag FROM {table.name}")


def test_pandas_period_is_refused(cluster, table):
    table.mkdir()
    pd.DataFrame({"id": [1], "month": pd.period_range("2024-01", periods=1, freq="M")}).to_parquet(
        table / "0"
    )
    assert cluster.fetch_value(f"SELECT id FROM {table.name}") == 1
    with raises_sqlstate("0A000", "pandas.period"):
        cluster.fetch_rows(f"SELECT month FROM {table.name}")


@pytest.mark.parametrize("is_single_file", [False, True])
def test_file_that_is_being_overwritten_fails_the_query(cluster, table, is_single_file):
    path = table.with_suffix(".parquet") if is_single_file else table / "february.parquet"
    write_file(path, id=[1])
    if not is_single_file:
        write_file(table / "january.parquet", id=[2])
    with path.open("wb"):
        os.utime(path, (time.time() + 1,) * 2)
        with raises_sqlstate("XX001", path.name):
            cluster.fetch_rows(f"SELECT count(*) FROM {table.name}")


@pytest.mark.parametrize("name", ["000000_0", "part-00001"])
def test_truncated_file_without_an_extension_fails_the_query(cluster, table, name):
    write_file(table / "000001_0", id=[1])
    write_file(path := table / name, id=[2])
    with path.open("wb"):
        os.utime(path, (path.stat().st_atime, time.time() + 1))
        with raises_sqlstate("XX001", name):
            cluster.fetch_rows(f"SELECT count(*) FROM {table.name}")


@pytest.mark.parametrize("file_name", ["000000_0", "0.parquet"])
def test_marker_that_is_written_again_is_skipped(cluster, table, file_name):
    write_file(table / file_name, id=[1])
    now = time.time()
    for name, access_time in {"DONE": now, "job_1.lock": now, "DONE_1": now + 1}.items():
        (table / name).touch()
        os.utime(table / name, (access_time, now + 1))
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(1,)]


def truncate_file(path):
    """Give `path` the state that it has long after its creation, while a writer overwrites it."""
    path.write_bytes(b"")
    os.utime(path, (time.time(), time.time() + 1))


@pytest.mark.parametrize(
    ("other_name", "name", "is_read_first"),
    [
        ("east", "west", True),
        ("east", "west", False),
        ("east.dat", "west.dat", False),
        ("part.0", "part.1", False),
        ("day=1/out_0", "day=2/out_0", False),
        ("log-00001", "log-00002", False),
        ("day=1/data", "day=2/data", False),
        ("east.parquet", "west", True),
        ("east", "done", True),
    ],
)
def test_empty_file_with_an_unusual_name_is_not_skipped(cluster, table, other_name, name, is_read_first):
    write_file(table / other_name, id=[1])
    write_file(table / name, id=[2])
    if is_read_first:
        assert cluster.fetch_value(f"SELECT sum(id) FROM {table.name}") == 3
    truncate_file(table / name)
    with raises_sqlstate("XX001", name):
        cluster.fetch_value(f"SELECT sum(id) FROM {table.name}")


@pytest.mark.parametrize("file_name", ["000000_0", "0.parquet", "east"])
def test_locks_and_logs_are_skipped_in_any_directory(cluster, table, file_name):
    write_file(table / "day=1" / file_name, id=[1])
    (table / "day=2").mkdir()
    truncate_file(table / "last_run")
    for name in ["DONE", "job_1.lock", "errors.log", "write-lock"]:
        truncate_file(table / "day=1" / name)
        truncate_file(table / "day=2" / name)
    assert cluster.fetch_rows(f"TABLE {table.name}") == [(1, 1)]


def wait_until_ambiguous(cluster, name):
    def is_refused():
        try:
            assert cluster.fetch_rows(f"TABLE {name}") == [(1,)]
        except psycopg.errors.DuplicateTable:
            return True

    # A search of --data that takes over a second decides only for later statements.
    wait_until(is_refused, f"the name {name} is ambiguous", 60)


def test_stored_table_hides_no_later_directory(cluster, table):
    cluster.execute(f"CREATE TABLE {table.name} AS SELECT 1 AS id; CREATE VIEW bound AS TABLE {table.name}")
    write_file(table / "0.parquet", id=[2])
    wait_until_ambiguous(cluster, table.name)
    for sql in [f"TABLE public.{table.name}", f"CREATE TABLE copied AS TABLE {table.name}"]:
        with raises_sqlstate("42P07", "ambiguous"):
            cluster.execute(sql)
    assert cluster.fetch_rows("TABLE bound") == [(1,)]
    assert cluster.fetch_rows(f"SELECT 1 FROM information_schema.columns WHERE table_name = '{table.name}'")
    cluster.execute(f"ALTER TABLE {table.name} RENAME TO renamed")
    assert cluster.fetch_rows(f"TABLE bound UNION ALL TABLE {table.name} ORDER BY 1") == [(1,), (2,)]


def test_export_or_empty_directory_disables_no_stored_table(tmp_path):
    (data := tmp_path / "data").mkdir()
    config = ClusterConfig(data, 1, coordinator_arguments=[f"--export-location={data}"])
    with Cluster(config, tmp_path / "state") as cluster:
        cluster.execute("CREATE TABLE orders AS SELECT 1 AS id")
        (data / "orders").mkdir()
        assert cluster.fetch_rows("TABLE orders") == [(1,)]
        for location in ["orders.parquet", "orders/1.csv", "orders/1.parquet"]:
            cluster.execute(f"COPY orders TO '{location}'")
            assert cluster.fetch_rows("TABLE orders") == [(1,)]
        write_file(data / "source/0.parquet", id=[1])
        cluster.execute(f"CREATE EXTERNAL TABLE linked LOCATION '{data}/source'")
        (data / "linked").symlink_to("source")
        assert cluster.fetch_rows("TABLE linked") == [(1,)]
        write_file(data / "orders/2.parquet", id=[2])
        wait_until_ambiguous(cluster, "orders")


def test_partition_may_have_a_space_before_its_offset(cluster, table):
    write_file(table / "hour=2026-03-01%2009%3A00%3A00%20%2B01%3A00/0.parquet", id=[1])
    assert cluster.fetch_rows(f"SELECT id FROM {table.name} WHERE hour = '2026-03-01T08:00Z'") == [(1,)]


def test_dated_marker_fails_no_partitioned_table(cluster, data):
    (partition := data / "dated_marker/day=1").mkdir(parents=True)
    pq.write_table(pa.table({"x": [7]}), partition / "0.parquet")
    (marker := partition.parent / "done_20270110").write_bytes(b"")
    # These are the times of a file that was truncated a second after its creation.
    os.utime(marker, (marker.stat().st_atime, marker.stat().st_mtime + 1))
    assert cluster.fetch_value("SELECT count(*) FROM dated_marker") == 1
