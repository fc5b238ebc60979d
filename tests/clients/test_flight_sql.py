"""Arrow Flight SQL, through the ADBC driver and, for what that does not send, a plain Flight client."""

from decimal import Decimal

import adbc_driver_flightsql.dbapi as flight_sql
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import find_free_port
from harness.session import ENDLESS_QUERY


@pytest.fixture
def flight_client(cluster):
    with flight_sql.connect(
        f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}", autocommit=True
    ) as client:
        yield client


def test_arrow_data(flight_client, data):
    with flight_client.cursor() as cursor:
        cursor.execute("SELECT * FROM shipments ORDER BY id")
        assert cursor.fetch_arrow_table().to_pylist() == pq.read_table(data / "shipments.parquet").to_pylist()
        cursor.execute(
            "SELECT id FROM shipments WHERE city = $1 AND price = $2", ('Zürich, "HB"', Decimal("12.50"))
        )
        assert cursor.fetchall() == [(1,)]
        cursor.execute("SELECT count(*) FROM system.workers")
        assert cursor.fetchall() == [(2,)]
    sql = "SELECT value FROM numbers ORDER BY value DESC"
    with flight_client.cursor() as cursor:
        cursor.execute("SELECT value, value + 1, value + 2 FROM numbers")
        assert len(cursor.fetch_arrow_table().to_batches()) < 100
    assert pl.read_database(sql, flight_client)["value"].to_list() == list(reversed(range(300_000)))
    assert pd.read_sql(sql, flight_client)["value"].sum() == sum(range(300_000))


def test_metadata_and_definitions(flight_client):
    with flight_client.cursor() as cursor:
        cursor.execute("CREATE TABLE through_flight AS SELECT id FROM shipments")
        assert flight_client.adbc_get_table_schema("through_flight").names == ["id"]
        cursor.executescript("DROP TABLE through_flight")
    [catalog] = flight_client.adbc_get_objects().read_all().to_pylist()
    tables = catalog["catalog_db_schemas"][0]["db_schema_tables"]
    assert {table["table_name"]: len(table["table_columns"]) for table in tables} == {
        "numbers": 1,
        "shipments": 7,
    }


def test_errors_and_timeouts(cluster, flight_client):
    with flight_client.cursor() as cursor:
        with pytest.raises(flight_sql.Error, match="42P01"):
            cursor.execute("SELECT * FROM missing")
        cursor.adbc_statement.set_options(**{"adbc.flight.sql.rpc.timeout_seconds.query": "1"})
        with pytest.raises(flight_sql.Error):
            cursor.execute(ENDLESS_QUERY)
    cluster.wait_until_released()
    assert cluster.fetch_rows("SELECT state FROM system.queries WHERE sql LIKE '%1000003%'") == [
        ("cancelled",)
    ]


def test_statement_with_parameters_is_described_without_running(flight_client):
    with flight_client.cursor() as cursor:
        schema = cursor.adbc_execute_schema("SELECT city, 1 / (id - id) AS failure FROM shipments")
        assert schema == pa.schema({"city": pa.string(), "failure": pa.int32()})
        sql = "SELECT id + $1 AS total FROM shipments"
        cursor.adbc_prepare(sql)
        assert cursor.adbc_execute_schema(sql) == pa.schema({"total": pa.int32()})


@pytest.mark.parametrize(
    ("sql_type", "value"),
    [
        ("boolean", pa.scalar(True)),
        ("smallint", pa.scalar(1, pa.int16())),
        ("integer", pa.scalar(1, pa.int32())),
        ("bigint", pa.scalar(1)),
        ("real", pa.scalar(1.5, pa.float32())),
        ("float8", pa.scalar(1.5)),
        ("text", pa.scalar("a")),
        ("bytea", pa.scalar(b"a")),
        ("date", pa.scalar(1, pa.date32())),
        ("interval", pa.scalar((1, 2, 3000), pa.month_day_nano_interval())),
        ("bigint[]", pa.scalar([1, 2])),
    ],
)
def test_parameter_is_described_with_a_type_that_can_be_bound(flight_client, sql_type, value):
    sql = f"SELECT $1::{sql_type}"
    with flight_client.cursor() as cursor:
        schema = cursor.adbc_prepare(sql)
        assert schema.types == [value.type]
        cursor.execute(sql, pa.record_batch([pa.repeat(value, 1)], schema=schema))
        assert cursor.fetchall() == [(value.as_py(),)]


@pytest.mark.parametrize("sql_type", ["numeric", "time", "timestamp", "timestamptz[]", "jsonb"])
def test_parameter_is_not_described_with_a_type_that_could_change_its_value(flight_client, sql_type):
    with flight_client.cursor() as cursor:
        assert cursor.adbc_prepare(f"SELECT $1::{sql_type}").types == [pa.null()]


@pytest.fixture
def plain_client(cluster):
    with flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}") as client:
        yield client


def build_descriptor(command_name):
    """Return a descriptor whose command is a `google.protobuf.Any` with an empty message."""
    type_url = f"type.googleapis.com/arrow.flight.protocol.sql.{command_name}".encode()
    return flight.FlightDescriptor.for_command(bytes([0x0A, len(type_url)]) + type_url)


@pytest.mark.parametrize(
    ("command_name", "column_count", "row_count"),
    [("CommandGetTableTypes", 1, 2), ("CommandGetPrimaryKeys", 6, 0), ("CommandGetImportedKeys", 13, 0)],
)
def test_flight_info_repeats_its_descriptor(plain_client, command_name, column_count, row_count):
    descriptor = build_descriptor(command_name)
    info = plain_client.get_flight_info(descriptor)
    table = plain_client.do_get(info.endpoints[0].ticket).read_all()
    assert (info.descriptor, table.shape) == (descriptor, (row_count, column_count))
    assert table.schema == info.schema == plain_client.get_schema(descriptor).schema


def test_only_supported_actions_are_listed(plain_client):
    names = [action.type for action in plain_client.list_actions()]
    assert names == ["CreatePreparedStatement", "ClosePreparedStatement"]
    with pytest.raises(pa.ArrowNotImplementedError, match="0A000"):
        list(plain_client.do_action("BeginTransaction"))


@pytest.mark.parametrize(
    "list_type", [pa.list_(pa.string()), pa.large_list(pa.string()), pa.list_(pa.string(), 2)]
)
def test_list_parameter(flight_client, list_type):
    with flight_client.cursor() as cursor:
        cursor.execute(
            "SELECT 'a' = ANY($1), 'b' = ANY($1)",
            pa.record_batch([pa.array([["a\v", "b"]], list_type)], ["1"]),
        )
        assert cursor.fetchall() == [(False, True)]


@pytest.mark.parametrize(("values", "expected"), [(["a", "b"], "b"), ([1, 2], 2), (["a", None], None)])
def test_dictionary_parameter(flight_client, values, expected):
    with flight_client.cursor() as cursor:
        cursor.execute("SELECT $1", pa.record_batch([pa.array(values).dictionary_encode()[1:]], ["1"]))
        assert cursor.fetchall() == [(expected,)]


@pytest.mark.parametrize(
    ("value", "value_type", "sqlstate"),
    [
        (1_500, pa.timestamp("ns"), "22008"),
        (1_500, pa.time64("ns"), "22008"),
        ([1_500], pa.list_(pa.duration("ns")), "22008"),
        ([None] * 200_000, pa.list_(pa.null()), "54000"),
        ([[1]], pa.list_(pa.list_(pa.int8())), "0A000"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_parameter_that_no_literal_can_hold_is_refused(flight_client, value, value_type, sqlstate):
    with flight_client.cursor() as cursor:
        cursor.execute("SELECT $1::text", pa.record_batch([pa.array([2_000], pa.timestamp("ns"))], ["1"]))
        assert cursor.fetchall() == [("1970-01-01 00:00:00.000002",)]
        with pytest.raises(flight_sql.Error, match=sqlstate):
            cursor.execute("SELECT $1 IS NULL", pa.record_batch([pa.array([value], value_type)], ["1"]))


def test_list_of_only_nulls_has_no_type(flight_client):
    with flight_client.cursor() as cursor:
        cursor.execute("SELECT 1 = ANY($1)", pa.record_batch([pa.array([[None, None]])], ["1"]))
        assert cursor.fetchall() == [(None,)]


@pytest.mark.parametrize("decimal_type", [pa.decimal32, pa.decimal64, pa.decimal128, pa.decimal256])
def test_decimal_parameter_of_any_width_is_numeric(flight_client, decimal_type):
    values = pa.array([Decimal("9.25"), Decimal("10.00")], decimal_type(9, 2))
    parameters = pa.record_batch(
        [values[:1], values[1:], pa.ListArray.from_arrays([0, 2], values)], ["1", "2", "3"]
    )
    with flight_client.cursor() as cursor:
        cursor.execute("SELECT $1 < $2, 9.25 = ANY($3), $1::text", parameters)
        assert cursor.fetchall() == [(True, True, "9.25")]


def test_rows_of_a_query_that_gives_a_warning_before_it_reaches_the_workers(tmp_path):
    unreachable_catalog = f"--iceberg-catalog=http://127.0.0.1:{find_free_port()}"
    with Cluster(
        ClusterConfig(worker_count=1, coordinator_arguments=[unreachable_catalog]), tmp_path
    ) as cluster:
        columns = ", ".join(f"column_{index} integer" for index in range(1000))
        cluster.execute("; ".join(f"CREATE TABLE table_{index} ({columns})" for index in range(51)))
        url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
        with flight_sql.connect(url, autocommit=True) as client, client.cursor() as cursor:
            cursor.execute("SELECT column_name FROM information_schema.columns WHERE table_schema = 'public'")
            assert cursor.fetch_arrow_table().num_rows == 51_000


@pytest.mark.parametrize("template", ["{}", "ARRAY[NULL, {}]", "ROW(1, ARRAY[{}])"])
@pytest.mark.parametrize("source", ["", "FROM shipments"])
def test_end_of_a_day_is_refused_as_an_arrow_time(flight_client, template, source):
    with flight_client.cursor() as cursor:
        cursor.execute("SELECT " + template.format("time '23:59:59.999999'") + source)
        cursor.fetch_arrow_table().validate(full=True)
        with pytest.raises((flight_sql.Error, OSError, pa.ArrowException), match="22008"):
            cursor.execute("SELECT " + template.format("time '24:00'") + source)
            cursor.fetch_arrow_table()
