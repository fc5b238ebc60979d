"""Guards, keys, literals and parameters that differ from PostgreSQL. Each test is expected to fail."""

import pytest

from harness.postgres import fetch_text_or_sqlstate


class ResultMismatch(Exception):
    pass


pytestmark = pytest.mark.xfail(raises=ResultMismatch, strict=True, reason="a known issue")


@pytest.fixture(scope="module")
def compare_results(empty_cluster, postgres):
    """A function that raises `ResultMismatch` unless `sql` returns the same text rows as in PostgreSQL."""
    with empty_cluster.connect() as connection:
        for server in (connection, postgres):
            server.execute("CREATE TABLE items (id int, divisor int, code varchar(3))")
            server.execute("INSERT INTO items VALUES (1, 1, 'a '), (2, 0, 'a')")

        def compare(sql, parameters=()):
            expected = fetch_text_or_sqlstate(postgres, sql, parameters)
            assert isinstance(expected, list), f"PostgreSQL failed with SQLSTATE {expected}"
            actual = fetch_text_or_sqlstate(connection, sql, parameters)
            if actual != expected:
                raise ResultMismatch(f"expected {expected}, got {actual}")

        yield compare


def test_in_subquery_filters_rows_before_left_join_condition(compare_results):
    compare_results(
        """SELECT l.id FROM items AS l LEFT JOIN items AS r ON l.id = r.id AND 10 / l.divisor > r.divisor
            WHERE l.divisor IN (SELECT id FROM items)"""
    )


def test_where_filters_rows_before_right_join_condition_with_subquery(compare_results):
    compare_results(
        """SELECT l.id FROM (SELECT id, divisor, 10 / divisor AS x FROM items) AS l
            RIGHT JOIN items AS r
                ON l.id = r.id AND (x IN (SELECT id FROM items))::int < r.id
            WHERE l.divisor::boolean"""
    )
