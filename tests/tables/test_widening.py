"""An unsampled file with a wider type widens its column for the statements that need that."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate
from harness.wire import build_flight_descriptor

UNSAMPLED_DAY = 37


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return tmp_path_factory.mktemp("data")


@pytest.fixture
def table(data, tmp_path_factory):
    """The directory of a new table."""
    return data / tmp_path_factory.mktemp("table").name


def write_day(table, day, values):
    (table / f"day={day}").mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"x": values}), table / f"day={day}/0.parquet")


def write_days(table, usual_values, unsampled_values):
    for day in range(100):
        write_day(table, day, unsampled_values if day == UNSAMPLED_DAY else usual_values)


@pytest.fixture
def readings(table):
    write_days(table, pa.array([0.5], pa.float32()), pa.array([0.1]))
    return table.name


@pytest.mark.parametrize(
    ("usual_values", "value"),
    [
        (pa.array([0.5], pa.float32()), 0.5),
        (pa.array([0.5], pa.float32()), 0.1),
        (pa.array([Decimal("0.5")]), Decimal("0.125")),
        (pa.array([date(2026, 3, 1)]), datetime(2026, 3, 1, 9, 30)),
        (pa.array([1], pa.int32()), 2**40),
        (pa.array([1]), 0.5),
        (pa.nulls(1), "fragile"),
        (pa.nulls(1, pa.float64()), "fragile"),
        (pa.array([[0.5]], pa.list_(pa.float32())), [0.1]),
    ],
)
def test_unsampled_file_widens_a_column(cluster, table, usual_values, value):
    write_days(table, usual_values, [value])
    rows = cluster.fetch_rows(f"SELECT x FROM {table.name} ORDER BY day")
    assert (len(rows), rows[UNSAMPLED_DAY]) == (100, (value,))


@pytest.mark.parametrize(
    ("usual_values", "value", "expression"),
    [
        (pa.array([{"a": 0.5}], pa.struct({"a": pa.float32()})), {"a": 0.1}, "sum((x).a) - 49.5"),
        (pa.nulls(1), 0.1, "sum(x)"),
        (pa.nulls(1), 0.1, "max(x) FILTER (WHERE x > 0)"),
        (pa.nulls(1), "a", "count(*) FILTER (WHERE x = 'a') / 10.0::float8"),
    ],
)
def test_expression_has_the_wider_type(cluster, table, usual_values, value, expression):
    write_days(table, usual_values, [value])
    assert cluster.fetch_value(f"SELECT {expression} FROM {table.name}") == pytest.approx(0.1)


def test_several_files_widen_a_column_in_turn(cluster, table):
    write_days(table, [Decimal("0.5")], [Decimal("0.25")])
    write_day(table, UNSAMPLED_DAY + 1, [Decimal("0.125")])
    assert cluster.fetch_value(f"SELECT sum(x) FROM {table.name}") == Decimal("49.375")


def test_change_of_rows_runs_again(connection, table):
    write_days(table, pa.nulls(1), [0.5])
    connection.execute("CREATE TEMP TABLE totals AS SELECT 0::float8 AS total")
    sql = f"UPDATE totals SET total = (SELECT max(x)::float8 FROM {table.name}) RETURNING total"
    assert connection.execute(sql).fetchall() == [(0.5,)]


def test_widened_table_keeps_the_files_of_its_transaction(connection, table):
    write_days(table, [Decimal("0.5")], [Decimal("0.25")])
    write_day(table, UNSAMPLED_DAY + 1, [Decimal("0.125")])
    connection.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT x FROM {table.name} WHERE day = 0")
    pq.write_table(pa.table({"x": [Decimal("0.5")]}), table / "day=0/later.parquet")
    assert connection.execute(f"SELECT sum(x) FROM {table.name}").fetchall() == [(Decimal("49.375"),)]


def test_values_that_fit_change_no_type(connection, table):
    write_days(table, pa.array([1], pa.int32()), [2])
    for _ in range(2):
        cursor = connection.execute(f"SELECT max(x) FROM {table.name}")
        assert (cursor.fetchall(), cursor.description[0].type_display) == ([(2,)], "int4")


def test_incompatible_type_still_fails(cluster, table):
    write_days(table, [1], ["one"])
    for _ in range(2):
        with raises_sqlstate("42804", f"day={UNSAMPLED_DAY}"):
            cluster.execute(f"SELECT sum(x) FROM {table.name}")
    assert cluster.fetch_value(f"SELECT sum(x) FROM {table.name} WHERE day < 10") == 10


def test_other_statements_and_columns_keep_their_types(connection, table):
    for day in range(100):
        (table / f"day={day}").mkdir(parents=True)
        rows = {"x": [0.5], "n": [8.0], "extra": [1]} if day == UNSAMPLED_DAY else {"x": [1], "n": [7]}
        pq.write_table(pa.table(rows), table / f"day={day}/0.parquet")
    assert connection.execute(f"SELECT min(x), min(n / 2) FROM {table.name}").fetchall() == [(0.5, 3)]
    assert connection.execute(f"SELECT x / 2, * FROM {table.name} WHERE day = 1").fetchall() == [(0, 1, 7, 1)]


def test_wider_type_fails_no_other_parameter(connection, table):
    write_days(table, [2**60 + 1], [0.5])
    with raises_sqlstate("22000"):
        connection.execute(f"SELECT max(x) FROM {table.name}")
    for day, expected in [(1, 2**60 + 1), (UNSAMPLED_DAY, 0.5)] * 2:
        cursor = connection.execute(f"SELECT x FROM {table.name} WHERE day = %s", [day], prepare=False)
        assert cursor.fetchall() == [(expected,)]


def test_many_columns_are_widened_at_once(cluster, table):
    for day in range(100):
        (table / f"day={day}").mkdir(parents=True)
        rows = {f"note_{index}": ["a" if day == UNSAMPLED_DAY else None] for index in range(20)}
        pq.write_table(pa.table(rows), table / f"day={day}/0.parquet")
    assert cluster.fetch_rows(f"TABLE {table.name} ORDER BY 1 LIMIT 1") == [(*"a" * 20, UNSAMPLED_DAY)]


@pytest.mark.parametrize(
    "statement", ["CREATE TABLE {0}_copy AS", "CREATE TABLE {0}_copy (x float8); INSERT INTO {0}_copy"]
)
def test_write_in_a_transaction_runs_again(connection, readings, statement):
    with connection.transaction():
        connection.execute(f"{statement.format(readings)} SELECT x FROM {readings}")
    assert connection.execute(f"SELECT count(*), min(x) FROM {readings}_copy").fetchall() == [(100, 0.1)]


def test_concurrent_statements_all_run_again(cluster, readings):
    def fetch_minimum(_):
        with cluster.connect() as connection:
            return connection.execute(f"SELECT min(x) FROM {readings} WHERE day >= %s", [0]).fetchone()[0]

    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(fetch_minimum, range(8))) == [0.1] * 8


def test_wider_type_does_not_outlast_its_file(connection, table):
    write_days(table, [7], [0.5])
    sql = f"SELECT count(*) FROM {table.name} WHERE x / 2 = 3"
    assert connection.execute(sql).fetchall() == [(0,)]
    shutil.rmtree(table / f"day={UNSAMPLED_DAY}")
    assert connection.execute(sql).fetchall() == [(99,)]


def test_flight_sql_returns_the_result_of_the_last_run(cluster, readings):
    with flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}") as client:
        info = client.get_flight_info(build_flight_descriptor(f"SELECT min(x) FROM {readings}"))
        assert client.do_get(info.endpoints[0].ticket).read_all().column(0).to_pylist() == [0.1]


@pytest.mark.parametrize(
    ("null_type", "value", "expected"),
    [(pa.int32(), 5.0, 2.5), (pa.float64(), 5, 2), (pa.float64(), 2**53 + 1, 2**52)],
    ids=["integer_division", "float_division", "large_integer"],
)
def test_null_sample_changes_no_quotient(tmp_path, null_type, value, expected):
    for name, file_count in [("small", 5), ("large", 260)]:
        (directory := tmp_path / "data" / name).mkdir(parents=True)
        for index in range(file_count):
            values = pa.array([value]) if index == 2 else pa.array([None], null_type)
            pq.write_table(pa.table({"x": values}), directory / f"{index:03}.parquet")
    config = ClusterConfig(data=tmp_path / "data", worker_count=1)
    with Cluster(config, tmp_path / "state") as cluster, cluster.connect() as connection:
        assert connection.execute("SELECT max(x / 2) FROM small").fetchall() == [(expected,)]
        assert connection.execute("SELECT max(x / 2) FROM large").fetchall() == [(expected,)]


@pytest.mark.parametrize("values", [{2: 3, 3: 5.0}, {2: 5.0, 3: 3}], ids=["integer_first", "float_first"])
def test_null_sample_gets_the_common_type_of_the_unsampled_files(tmp_path, values):
    (directory := tmp_path / "data/readings").mkdir(parents=True)
    for index in range(260):
        column = pa.array([values[index]]) if index in values else pa.array([None], pa.float64())
        pq.write_table(pa.table({"x": column}), directory / f"{index:03}.parquet")
    with Cluster(ClusterConfig(data=tmp_path / "data", worker_count=1), tmp_path / "state") as cluster:
        assert cluster.fetch_value("SELECT sum(x / 2) FROM readings") == 4
