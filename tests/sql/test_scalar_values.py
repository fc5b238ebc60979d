"""Time zone data, and conversions that must be exact or fail."""

from decimal import Decimal

import duckdb
import psycopg
import pytest

VANCOUVER = "AT TIME ZONE 'America/Vancouver'"


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        (f"timestamptz '2026-01-05 12:00Z' {VANCOUVER}", "2026-01-05 04:00:00"),
        (f"timestamptz '2027-01-05 12:00Z' {VANCOUVER}", "2027-01-05 05:00:00"),
        (f"timestamptz '150000-01-05 12:00Z' {VANCOUVER}", "150000-01-05 05:00:00"),
        ("timestamptz '2100-03-28 00:59Z' AT TIME ZONE 'Europe/Paris'", "2100-03-28 01:59:00"),
        ("timestamptz '10100-03-28 01:00Z' AT TIME ZONE 'europe/paris'", "10100-03-28 03:00:00"),
        ("timestamptz '0100-01-01 00:00Z BC' AT TIME ZONE 'Europe/Paris'", "0100-01-01 00:09:21 BC"),
        ("timestamptz '2012-07-05 12:00Z' AT TIME ZONE 'MSK'", "2012-07-05 16:00:00"),
        ("timestamptz '2005-07-05 12:00Z' AT TIME ZONE 'MSK'", "2005-07-05 15:00:00"),
        ("timestamptz '1975-07-05 12:00Z' AT TIME ZONE 'SGT'", "1975-07-05 19:30:00"),
        ("to_timestamp(1.00000051)", "1970-01-01 00:00:01+00"),
        ("to_char(interval '-12 hours', 'HH12')", "012"),
        ("upper('ᾳᾀῳ')", "ᾼᾈῼ"),
    ],
)
def test_text_of_value(empty_cluster, expression, expected):
    assert empty_cluster.fetch_value(f"SELECT ({expression})::text") == expected


def test_session_and_series_use_the_same_zone_data(empty_cluster):
    with empty_cluster.connect() as connection:
        connection.execute("SET TIME ZONE 'America/Vancouver'")
        for year in (2026, 2400):
            series = (
                f"generate_series(date '{year}-10-14' + 1, make_timestamptz({year}, 12, 1, 0, 0, 0), '1 mon')"
            )
            rows = connection.execute(f"SELECT t::text FROM {series} t").fetchall()
            assert rows == [(f"{year}-10-15 00:00:00-07",), (f"{year}-11-15 00:00:00-07",)]


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("1e-20::float8::numeric", "1e-20"),
        ("(1 / 30000::float8)::numeric", "0.0000333333333333333"),
        ("1.5e-18::real::numeric", "1.5e-18"),
        ("'18446744073709551615.30000000000000004'::text::numeric", "18446744073709551615.30000000000000004"),
        ("round(1e-300::float8::numeric, 2)", "0"),
        ("round('0.004999999999999999999999'::text::numeric, 2)", "0"),
        ("trunc('0.999999999999999999999999'::text::numeric)", "0"),
        ("'-2.5000000000000000000000001'::text::numeric::int", "-3"),
        ("round(100 * (0.1::float8 + 0.2::float8 - 0.3::float8)::numeric, 2)", "0"),
        ("sum(2.14786795762177e-7::float8::numeric)", "2.14786795762177e-7"),
        ("1e-25::float8::numeric(38, 30)", "1e-25"),
        ("1e-10 / 1e10", "1e-20"),
    ],
)
def test_numeric_value(empty_cluster, expression, expected):
    assert empty_cluster.fetch_value(f"SELECT {expression}") == Decimal(expected)


@pytest.mark.parametrize(
    ("expression", "sqlstate"),
    [
        ("nullif('a'::bpchar, 'a ')", "0A000"),
        ("'a ' IN (SELECT 'a'::char)", "0A000"),
        ("'a'::char IN ('a '::text, 'b')", "0A000"),
        ("now() AT TIME ZONE '+0530'", "22023"),
        ("now() AT TIME ZONE 'UTC+0100'", "22023"),
        ("timestamptz '2026-01-05 12:00 GMT+0100'", "22007"),
    ],
)
def test_value_that_would_differ_is_refused(empty_cluster, expression, sqlstate):
    with pytest.raises(psycopg.Error) as error:
        empty_cluster.execute(f"SELECT {expression}")
    assert error.value.sqlstate == sqlstate


@pytest.mark.parametrize("function", ["round", "trunc"])
def test_float_with_a_digit_count_equals_duckdb(empty_cluster, function):
    sql = f"""SELECT n, digit_count, {function}(n::float8 / 1000, digit_count::int)
        FROM generate_series(-3000, 3000, 5) AS a (n), generate_series(-1, 3) AS b (digit_count)
        ORDER BY 1, 2"""
    assert empty_cluster.fetch_rows(sql) == duckdb.execute(sql).fetchall()
