"""Known issues of parameters, uploads and metadata, with the drivers that meet them."""

import asyncio
from contextlib import suppress
from datetime import date
from decimal import Decimal

import asyncpg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import (
    check_at_most,
    check_equal,
    deterministic_issue,
    fetch_rows_or_sqlstate,
)
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import run_statement
from harness.wire import build_flight_descriptor


@pytest.fixture(scope="module")
def cluster(empty_cluster):
    empty_cluster.execute("CREATE TABLE parcels (weight integer)")
    return empty_cluster


async def fetch_with_asyncpg(cluster, sql, value):
    connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="analyst")
    try:
        return await connection.fetchval(sql, value)
    except (asyncpg.PostgresError, asyncpg.InterfaceError) as error:
        return error
    finally:
        await connection.close()


@deterministic_issue
@pytest.mark.parametrize(
    ("sql", "value", "expected"),
    [
        ("INSERT INTO parcels VALUES (1) RETURNING weight + $1", 2, 3),
    ],
    ids=["returning"],
)
def test_described_parameter_has_its_type(cluster, sql, value, expected):
    check_equal(asyncio.run(fetch_with_asyncpg(cluster, sql, value)), expected)


@deterministic_issue
def test_maximum_date_is_a_parameter(cluster):
    check_equal(asyncio.run(fetch_with_asyncpg(cluster, "SELECT current_date < $1", date.max)), True)


@deterministic_issue
@pytest.mark.parametrize("text", ["1e-120", "1e120"])
def test_binary_numeric_may_have_many_zeros(connection, text):
    check_equal(fetch_rows_or_sqlstate(connection, "SELECT %b", [Decimal(text)]), [(Decimal(text),)])


@deterministic_issue
@pytest.mark.parametrize(
    ("encoding", "content"),
    [("BIG5", b"\xc6\xa1"), ("GB18030", b"\xa8\xbc"), ("EUC_JP", b"\x8f\xa2\xc3")],
    ids=["BIG5", "GB18030", "EUC_JP"],
)
def test_upload_decodes_as_postgres_does(connection, postgres, encoding, content):
    def upload_content(server):
        with server.transaction(force_rollback=True):
            server.execute("CREATE TABLE notes (note text)")
            outcome = run_statement(server, f"COPY notes FROM STDIN (ENCODING '{encoding}')", [content])
            return outcome, run_statement(server, "TABLE notes")

    check_equal(upload_content(connection), upload_content(postgres))


@deterministic_issue
def test_flight_sends_the_end_of_a_day_as_a_valid_time(cluster):
    with flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}") as client:
        with suppress(flight.FlightError, pa.ArrowInvalid):
            [endpoint] = client.get_flight_info(build_flight_descriptor("SELECT time '24:00'")).endpoints
            [column] = client.do_get(endpoint.ticket).read_all().columns
            check_at_most(column.cast(pa.int64())[0].as_py(), 86_400_000_000 - 1)


@deterministic_issue
def test_flight_batch_of_null_structs_fits_a_message(tmp_path):
    (data := tmp_path / "data").mkdir()
    value = {f"field_{index}": index for index in range(300)}
    pq.write_table(
        pa.table({"id": range(20_000), "details": [value] + [None] * 19_999}), data / "events.parquet"
    )
    with Cluster(ClusterConfig(data, 1), tmp_path) as cluster:
        with flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}") as client:
            info = client.get_flight_info(build_flight_descriptor("TABLE events ORDER BY id"))
            sizes = [
                chunk.data.nbytes for endpoint in info.endpoints for chunk in client.do_get(endpoint.ticket)
            ]
    # This is the default limit of ADBC's Flight SQL driver.
    check_at_most(max(sizes), 16 << 20)
