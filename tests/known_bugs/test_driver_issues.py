"""Known issues of parameters, uploads and metadata, with the drivers that meet them."""

import asyncio
from contextlib import suppress

import asyncpg
import pyarrow as pa
import pytest
from known_issues import (
    check_at_most,
    check_equal,
    deterministic_issue,
)
from pyarrow import flight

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
def test_flight_sends_the_end_of_a_day_as_a_valid_time(cluster):
    with flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}") as client:
        with suppress(flight.FlightError, pa.ArrowInvalid):
            [endpoint] = client.get_flight_info(build_flight_descriptor("SELECT time '24:00'")).endpoints
            [column] = client.do_get(endpoint.ticket).read_all().columns
            check_at_most(column.cast(pa.int64())[0].as_py(), 86_400_000_000 - 1)
