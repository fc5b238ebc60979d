"""A partitioned directory of Parquet files appears whole or not at all."""

from datetime import date

import duckdb
import pyarrow.dataset
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.lake import list_sorted_rows
from harness.process import wait_until
from harness.session import raises_sqlstate

ROWS_SQL = """SELECT * FROM (VALUES (1, '007', DATE '2026-03-01'), (2, 'a/b=c %41 größe', NULL),
    (3, NULL, NULL), (4, '007', DATE '2026-03-01')) AS v (id, code, day)"""
ROWS = [
    (1, "007", date(2026, 3, 1)),
    (2, "a/b=c %41 größe", None),
    (3, None, None),
    (4, "007", date(2026, 3, 1)),
]


@pytest.fixture(scope="module")
def exports(tmp_path_factory):
    return tmp_path_factory.mktemp("exports")


@pytest.fixture(scope="module")
def cluster(exports, tmp_path_factory):
    config = ClusterConfig(coordinator_arguments=[f"--export-location={exports}"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


def test_other_engines_read_the_partitions(connection, exports):
    sql = f"COPY ({ROWS_SQL}) TO 'copied/' (FORMAT parquet, PARTITION_BY (code, day))"
    assert connection.execute(sql).statusmessage == "COPY 4"
    with raises_sqlstate("58P02"):
        connection.execute(sql)
    assert len(list(exports.glob("copied/code=*/day=*/*.parquet"))) == 3
    schema = pyarrow.schema({"code": pyarrow.string(), "day": pyarrow.date32()})
    partitioning = pyarrow.dataset.partitioning(schema, flavor="hive")
    dataset = pyarrow.dataset.dataset(exports / "copied", partitioning=partitioning)
    assert list_sorted_rows(dataset.to_table()) == ROWS
    assert duckdb.sql(f"FROM '{exports}/copied/*/*/*.parquet' ORDER BY id").fetchall() == ROWS


@pytest.mark.parametrize(("name", "condition", "rows"), [("filled", "true", ROWS), ("empty", "false", [])])
def test_created_table_keeps_its_types(connection, name, condition, rows):
    properties = f"external_location = '{name}', format = 'PARQUET', partitioned_by = ARRAY['code']"
    connection.execute(f"CREATE TABLE {name} WITH ({properties}) AS {ROWS_SQL} WHERE {condition}")
    assert connection.execute(f"SELECT id, code, day FROM {name} ORDER BY id").fetchall() == rows


def test_failed_or_uncommitted_export_leaves_nothing(connection, exports):
    rows_sql = "SELECT i AS id, left(i::text, 100 - i::integer) AS code FROM generate_series(1, 100) AS s (i)"
    for sql, sqlstate in [
        (f"({rows_sql}) TO 'failed/a' (PARTITION_BY (code))", "22023"),
        ("(SELECT 1 AS id, 0.5::float8 AS code) TO 'failed/a' (PARTITION_BY (code))", "0A000"),
        (f"({ROWS_SQL}) TO 'failed/a' (PARTITION_BY (other))", "42703"),
        (f"({ROWS_SQL}) TO 'failed/a' (FORMAT csv, PARTITION_BY (code))", "0A000"),
        (f"({ROWS_SQL}) TO '../a' (PARTITION_BY (code))", "42501"),
    ]:
        with raises_sqlstate(sqlstate):
            connection.execute(f"COPY {sql}")
    with connection.transaction(force_rollback=True):
        connection.execute(f"COPY ({ROWS_SQL}) TO 'failed/a' (PARTITION_BY (code))")
        assert not (exports / "failed/a").exists()
    with raises_sqlstate("58P02"), connection.transaction():
        connection.execute(f"COPY ({ROWS_SQL}) TO 'failed/b' (PARTITION_BY (code))")
        (exports / "failed/b").mkdir()
    (exports / "failed/b").rmdir()
    wait_until(lambda: not list((exports / "failed").iterdir()), "the staged files are deleted")
