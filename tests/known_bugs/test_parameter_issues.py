"""Rare uses of parameters and rows that differ from PostgreSQL."""

import pytest
from known_issues import check_equal, deterministic_issue

from harness.postgres import fetch_text_or_sqlstate

pytestmark = deterministic_issue


@pytest.fixture(scope="module")
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        yield connection


def test_char_ignores_spaces_in_an_array_whose_type_is_not_inferred(connection):
    sql = "SELECT 'b'::char(2) = ANY ($1), ($1)[1] IS NULL"
    check_equal(fetch_text_or_sqlstate(connection, sql, [(None, '{"b "}')]), [[b"t", b"f"]])
