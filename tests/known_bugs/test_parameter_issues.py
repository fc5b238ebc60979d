"""Known issues of parameters."""

import adbc_driver_flightsql.dbapi as flight_sql
import pyarrow as pa
import pytest
from known_issues import check_equal, deterministic_issue

from harness.postgres import fetch_text_or_sqlstate

pytestmark = deterministic_issue


@pytest.fixture(scope="module")
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        connection.execute("""CREATE TABLE parcels AS
            SELECT 1 AS id, 5::float8 AS weight, date '2026-03-02' AS day, timestamp '2026-03-01 12:00' AS scanned_at""")
        yield connection


def test_time_parameter_of_flight_sql_has_a_type(empty_cluster):
    """Arrow's JDBC driver binds a value only in the described type."""
    url = f"grpc://127.0.0.1:{empty_cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, autocommit=True) as client, client.cursor() as cursor:
        check_equal(cursor.adbc_prepare("SELECT $1::timestamp").types, [pa.timestamp("us")])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FILTER (WHERE scanned_at >= $1 AND scanned_at < $1 + interval '1 day') FROM parcels",
        "SELECT sum(CASE WHEN day >= $1 AND day < $1 + 7 THEN 1 END) FROM parcels",
    ],
)
def test_repeated_parameter_in_date_arithmetic(connection, sql):
    check_equal(fetch_text_or_sqlstate(connection, sql, [(None, "2026-03-01")]), [[b"1"]])


@pytest.mark.parametrize("call", ["ntile($1)", "lag(id, $1, 1)", "nth_value(id, $1)"])
def test_untyped_window_offset(connection, call):
    sql = f"SELECT {call} OVER (ORDER BY id) FROM parcels"
    check_equal(fetch_text_or_sqlstate(connection, sql, [(None, "1")]), [[b"1"]])


def test_padded_element_needs_no_more_memory(connection):
    text = "{" + ",".join(['"a "', *map(str, range(99_999))]) + "}"
    sql = "SELECT count(*) FROM unnest($1::varchar[])"
    check_equal(fetch_text_or_sqlstate(connection, sql, [(None, text)]), [[b"100000"]])


def test_untyped_upper_bound_gets_the_type_of_the_value(connection):
    sql, parameters = (
        "SELECT $1 BETWEEN day AND $2 FROM parcels",
        [(None, "2026-03-02"), (None, "2026-03-03")],
    )
    check_equal(fetch_text_or_sqlstate(connection, sql, parameters), [[b"t"]])


@pytest.mark.parametrize(
    ("sql", "text", "expected"),
    [
        ("UPDATE parcels SET weight = $1 RETURNING $1 / 2", "5", b"2"),
        ("UPDATE parcels SET id = $1 RETURNING $1 + weight", "1.25", b"6.25"),
    ],
)
def test_parameter_of_set_and_returning_gets_its_type_from_returning(connection, sql, text, expected):
    with connection.transaction(force_rollback=True):
        outcome = fetch_text_or_sqlstate(connection, sql, [(None, text)])
    check_equal(outcome, [[expected]])
