"""Values have the bytes that PostgreSQL 15 sent for them, which `postgres_values.tsv` records."""

import csv
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from harness.postgres import run_statement
from harness.session import fetch_with_id

with Path(__file__).with_name("postgres_values.tsv").open(encoding="utf-8") as file:
    CASES = list(csv.DictReader(file, delimiter="\t", quoting=csv.QUOTE_NONE))


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["expression"])
def test_value_matches_postgres(connection, case):
    connection.execute("SET TIME ZONE 'America/St_Johns'")
    text = connection.execute(f"SELECT {case['expression']}").pgresult
    binary = connection.execute(f"SELECT {case['expression']}", binary=True).pgresult
    actual = (str(text.ftype(0)), text.get_value(0, 0).decode(), binary.get_value(0, 0).hex())
    assert actual == (case["type_oid"], case["text"], case["binary"])


@pytest.mark.parametrize("is_binary", [False, True])
def test_consecutive_values_match_python(connection, is_binary):
    sql = """SELECT DATE '1600-01-01' + value::int, value * value * 37 - 5000, (value * value - 9999) * 0.001
        FROM numbers ORDER BY value"""
    expected = [
        (date(1600, 1, 1) + timedelta(value), value**2 * 37 - 5000, Decimal(value**2 - 9999) / 1000)
        for value in range(300_000)
    ]
    assert connection.execute(sql, binary=is_binary).fetchall() == expected


@pytest.mark.parametrize("value", ["row()", "ARRAY[row(1, row())]"])
def test_export_of_an_empty_row_is_refused(connection, value):
    assert run_statement(connection, f"COPY (SELECT {value}) TO 'empty.parquet'") == "0A000"
    query_id, _ = fetch_with_id(connection, f"SELECT {value} AS item FROM numbers")
    source = f"query_result('{query_id}')"
    assert run_statement(connection, f"COPY (SELECT * FROM {source}) TO 'empty.parquet'") == "0A000"
    assert connection.execute(f"SELECT count(item::text) FROM {source}").fetchone() == (300_000,)
