"""Statements that PostgreSQL accepts and Plimsoll refuses. Each test is expected to fail."""

import psycopg
import pytest


@pytest.mark.xfail(raises=psycopg.errors.FeatureNotSupported, strict=True, reason="a known issue")
def test_recursive_query_finds_the_element_of_an_array_type(empty_cluster):
    sql = """WITH RECURSIVE types AS (
            SELECT oid, typelem FROM pg_type WHERE oid = 1007
            UNION ALL SELECT element.oid, element.typelem FROM pg_type element, types
            WHERE element.oid = types.typelem
        ) SELECT oid FROM types ORDER BY 1"""
    assert empty_cluster.fetch_rows(sql) == [(23,), (1007,)]


@pytest.mark.xfail(raises=psycopg.errors.ProgramLimitExceeded, strict=True, reason="a known issue")
def test_copy_accepts_a_volatile_default_of_several_kilobytes(empty_cluster):
    empty_cluster.execute("CREATE TABLE padded (id int, pad text DEFAULT repeat(md5(random()::text), 100))")
    with empty_cluster.connect() as client, client.cursor().copy("COPY padded (id) FROM STDIN") as copy:
        copy.write(b"1\n" * 10_000)
    assert empty_cluster.fetch_value("SELECT count(*) FROM padded") == 10_000
