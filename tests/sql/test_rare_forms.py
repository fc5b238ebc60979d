"""Rare forms of expressions for which PostgreSQL is not the reference."""

import duckdb


def test_interval_keeps_a_fraction_of_its_milliseconds(empty_cluster):
    sql = "SELECT (INTERVAL '1.5' MILLISECOND)::text"
    assert empty_cluster.fetch_rows(sql) == duckdb.connect().execute(sql).fetchall()


def test_row_is_compared_with_an_array_of_rows_as_a_record(empty_cluster):
    sql = "SELECT (a, b) = ALL (ARRAY[(a, b)]) FROM (VALUES (1, NULL::int)) t (a, b)"
    assert empty_cluster.fetch_value(sql) is True
