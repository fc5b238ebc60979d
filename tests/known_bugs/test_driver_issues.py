"""Known issues of parameters, uploads and metadata, with the drivers that meet them."""

import asyncio

import asyncpg
import pytest
from known_issues import (
    check_equal,
    deterministic_issue,
)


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
