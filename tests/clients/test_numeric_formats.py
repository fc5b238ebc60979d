"""An unconstrained `numeric` is stored, exported and delivered without rounding."""

from decimal import Decimal

import adbc_driver_flightsql.dbapi as flight_sql
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_plimsoll

# Each has the texts of a column's values, and the Arrow type that holds them.
COLUMNS = {
    "short": (["1.5", "-0.250", "0", "12345678901234567890123456789012345"], pa.decimal128(38, 3)),
    "quotient": (["0.33333333333333333333", "12.5000000000000000"], pa.decimal128(38, 20)),
    "long": (["-0." + "3" * 40, "9" * 36, "0." + "0" * 39], pa.decimal256(76, 40)),
    "huge": (
        ["1" + "0" * 76, "-1.50", "0." + "0" * 80 + "12345", "-" + "7" * 2000 + "." + "1" * 2000],
        pa.string(),
    ),
    "special": (["1.50", "NaN", "Infinity", "-Infinity"], pa.string()),
}
each_column = pytest.mark.parametrize("name", COLUMNS)


@pytest.fixture(scope="module")
def export_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("exports")


@pytest.fixture(scope="module")
def cluster(data, export_directory, tmp_path_factory):
    config = ClusterConfig(data=data, coordinator_arguments=[f"--export-location={export_directory}"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        for name, (texts, _) in COLUMNS.items():
            rows = ", ".join(f"({index}, '{text}')" for index, text in enumerate(texts))
            cluster.execute(
                f"CREATE TABLE {name} AS SELECT id, x::numeric FROM (VALUES {rows}, (99, NULL)) AS v (id, x)"
            )
        yield cluster


@pytest.fixture
def flight_cursor(cluster):
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, autocommit=True) as client, client.cursor() as cursor:
        yield cursor


def build_query(table_name):
    return f"SELECT id, x FROM {table_name} ORDER BY id"


def fetch_texts(cluster, source):
    return [text for (text,) in cluster.fetch_rows(f"SELECT x::text FROM {source} WHERE x = x ORDER BY id")]


def check_arrow_column(column, texts, expected_type):
    assert (pa.string() if column.type == pa.string_view() else column.type) == expected_type
    assert column.to_pylist() == [*map(str if expected_type == pa.string() else Decimal, texts), None]


def check_parquet_file(cluster, path, name):
    texts, arrow_type = COLUMNS[name]
    expected_type = pa.string() if pa.types.is_decimal256(arrow_type) else arrow_type
    check_arrow_column(pq.read_table(path)["x"], texts, expected_type)
    cluster.execute(f"CREATE EXTERNAL TABLE {path.stem} LOCATION '{path}'")
    sql = f"SELECT count(*) FROM {path.stem} a JOIN {name} b USING (id) WHERE a.x = b.x"
    assert cluster.fetch_value(sql) == len(COLUMNS[name][0])


@each_column
def test_managed_table_keeps_each_scale(cluster, name):
    assert fetch_texts(cluster, name) == COLUMNS[name][0]


@each_column
@pytest.mark.parametrize("is_binary", [False, True])
def test_postgres_formats(connection, name, is_binary):
    values = [x for _, x in connection.execute(build_query(name), binary=is_binary)][:-1]
    assert [f"{value:f}" for value in values] == COLUMNS[name][0]
    for value in values:
        [(echo,)] = connection.execute("SELECT %b" if is_binary else "SELECT %t", [value])
        assert f"{echo:f}" == f"{value:f}"


@each_column
def test_csv_export(cluster, export_directory, name):
    cluster.execute(f"COPY (SELECT x FROM {name} ORDER BY id) TO '{name}.csv'")
    assert (export_directory / f"{name}.csv").read_text().split() == COLUMNS[name][0]


@each_column
def test_parquet_export(cluster, export_directory, name):
    cluster.execute(f"COPY ({build_query(name)}) TO 'copied_{name}.parquet'")
    check_parquet_file(cluster, export_directory / f"copied_{name}.parquet", name)


@each_column
def test_parquet_output_of_sql_command(cluster, export_directory, name):
    path = export_directory / f"printed_{name}.parquet"
    run_plimsoll("sql", f"--port={cluster.port}", "--format=parquet", "--output", path, build_query(name))
    check_parquet_file(cluster, path, name)


@each_column
def test_flight_sql(flight_cursor, name):
    flight_cursor.execute(build_query(name))
    check_arrow_column(flight_cursor.fetch_arrow_table()["x"], *COLUMNS[name])


def test_last_row_of_large_result_decides_its_arrow_type(flight_cursor):
    flight_cursor.execute(
        "SELECT CASE WHEN value < 299999 THEN value ELSE 1e-40 END AS x FROM numbers ORDER BY value"
    )
    column = flight_cursor.fetch_arrow_table()["x"]
    assert column.type == pa.decimal256(76, 40)
    assert column.to_pylist() == [*range(299_999), Decimal("1e-40")]


def test_empty_result_has_its_described_arrow_types(flight_cursor):
    sql = "SELECT avg(price), round(avg(price), 2) FROM shipments WHERE id < 0"
    expected_types = [pa.decimal128(38, 16), pa.decimal128(38, 2)]
    assert flight_cursor.adbc_execute_schema(sql).types == expected_types
    flight_cursor.execute(sql)
    assert flight_cursor.fetch_arrow_table().schema.types == expected_types


def test_exports_of_different_types_form_one_table(cluster, export_directory):
    for name in COLUMNS:
        cluster.execute(f"COPY {name} TO 'mixed/{name}.parquet'")
    union = " UNION ALL ".join(f"SELECT * FROM {name}" for name in COLUMNS)
    for table_name, column_list in [("inferred", ""), ("declared", "(id integer, x numeric)")]:
        cluster.execute(
            f"CREATE EXTERNAL TABLE {table_name} {column_list} LOCATION '{export_directory}/mixed'"
        )
        assert cluster.fetch_rows(f"({union}) EXCEPT ALL SELECT * FROM {table_name}") == []
        assert cluster.fetch_value(f"SELECT count(*) FROM {table_name} WHERE x IN (-0.25, 12.5)") == 2


@pytest.mark.parametrize("row_count", [10, 20_000])
def test_saved_result_keeps_each_scale(cluster, row_count):
    outputs = "value AS id, round(value / 7.0, value::integer % 50) AS x"
    source = f"SELECT {outputs} FROM numbers WHERE value < {row_count}"
    cluster.execute(source)
    query_id = cluster.fetch_value(f"SELECT query_id FROM system.queries WHERE sql = '{source}'")
    assert fetch_texts(cluster, f"query_result('{query_id}')") == fetch_texts(cluster, f"({source}) AS s")


@pytest.mark.parametrize(
    ("marker", "stored_values", "expected_texts"),
    [
        (
            "quotient 2",
            ["11.3142857142857143", "0.01131428571428571429", "26400"],
            ["11.3142857142857143", "0.01131428571428571429", "26400.000000000000"],
        ),
        ("rounded 2", ["12.3142857142857143"], ["12.3142857142857143"]),
        ("parsed 2", ["79.2", "0.125"], ["79.20", "0.125"]),
        ("float 0", ["26.4"], ["26.4"]),
        ("variance 0", ["1147.658789152831"], ["1147.658789152831"]),
    ],
)
def test_export_of_an_earlier_release_regains_its_scales(
    cluster, export_directory, marker, stored_values, expected_texts
):
    name = f"marked_{marker.split()[0]}"
    values = pa.array(stored_values).cast(pa.float64() if "variance" in marker else pa.decimal128(38, 20))
    table = pa.table({"id": range(len(values)), "x": values}, metadata={"plimsoll.variable_scale.x": marker})
    pq.write_table(table, export_directory / f"{name}.parquet")
    cluster.execute(f"CREATE EXTERNAL TABLE {name} LOCATION '{export_directory}/{name}.parquet'")
    assert fetch_texts(cluster, name) == expected_texts
    assert isinstance(cluster.fetch_value(f"SELECT min(x) FROM {name}"), Decimal)
