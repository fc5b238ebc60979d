"""An expression has one value in every context, with a column, a literal or a parameter as its operand."""

import pytest

from harness.postgres import fetch_text_or_sqlstate
from harness.session import fetch_with_id

# A saved result of more values is read by the workers, and a smaller one is part of the plan.
MAX_INLINED_VALUE_COUNT = 8192
# Each is an expression of the operand `{}`, and that operand's type and text.
CASES = [
    ("ARRAY[1.5] || {}", "numeric[]", "{2.25}"),
    ("ARRAY[1.5, 2.0]::numeric(5,1)[] @> {}", "numeric[]", "{1.54}"),
    ("ARRAY[1.5] = {}", "numeric[]", "{1.46}"),
    ("ARRAY[1.5] IN ({}, '{{7}}')", "numeric[]", "{1.46}"),
    ("ARRAY[1.5] && {}", "numeric[]", "{1.5,123456.7}"),
    ("coalesce(NULL::numeric(5,1)[], {})", "numeric[]", "{0.04}"),
    ("CASE WHEN false THEN ARRAY[1.5] ELSE {} END", "numeric[]", "{0.04}"),
    ("1.5 = ANY ({})", "numeric[]", "{1.54}"),
    ("1.5 + {}", "numeric", "0.25"),
    ("ARRAY[0.1::real] || {}::integer", "integer", "1"),
    ("ARRAY[{0}::text[], {0}::text[]]::bigint[]::text", "text[]", "{1,2}"),
    ("ARRAY[{}::numeric[]]::numeric(3,1)[]::text", "numeric[]", "{1.25}"),
    ("({}::integer, NULL::integer) BETWEEN (1, 1) AND (2, 2)", "integer", "1"),
    ("({}::integer, NULL::integer) NOT BETWEEN SYMMETRIC (2, 2) AND (1, 1)", "integer", "2"),
    ("(({}::integer, NULL::integer)) = ((1, NULL::integer))", "integer", "1"),
    ("({}::date, 1) BETWEEN ('2026-02-01', 1) AND ('2026-03-01', 0)", "date", "2026-02-01"),
    ("ROW(1, ROW({}::integer, NULL::integer)) IS NOT NULL", "integer", "2"),
    ("NOT (CASE WHEN {}::boolean THEN ROW(1, NULL::integer) END IS NULL)", "boolean", "t"),
    ("NOT (CASE WHEN {}::boolean THEN ROW(1, NULL::integer) END IS NOT NULL)", "boolean", "t"),
    ("{}::text::char(5) = 'KI   '", "text", "KI"),
    ("{}::text::char(5) IN ('KI   ', 'HH   ')", "text", "KI"),
    ("'KI'::char(5) = {}::varchar", "varchar", "KI   "),
    ("'KI'::char(5) BETWEEN {}::varchar AND 'KI'", "varchar", "KI   "),
    ("{}::text::\"char\" = 'r '", "text", "r"),
    ("{0}::integer::bigint || ' ' || {0}::integer::regtype", "integer", "23"),
    ("{}::integer::oid::bigint", "integer", "-1"),
    ("length({}::text::name)", "text", "é" * 40),
    ("{} - date '2026-01-01'", "date", "2026-03-01"),
    ("timestamptz '2026-01-01 00:00+00' < {}", "timestamptz", "2026-01-01 00:30+01"),
    ("interval '1 day' + {}::interval", "interval", "-1.5 hours"),
    ("-{}::double precision * 0", "double precision", "1.5"),
    ("{}::jsonb -> 'a'", "jsonb", '{"a": [1.50]}'),
]


@pytest.fixture(scope="module")
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        connection.execute("SET TIME ZONE 'UTC'")
        yield connection


@pytest.mark.parametrize(("template", "type_name", "text"), CASES)
def test_expression_has_the_value_of_postgres_on_every_path(connection, postgres, template, type_name, text):
    literal, of_column = f"'{text}'", template.format("operand")
    expected = fetch_text_or_sqlstate(postgres, f"SELECT {template.format(literal)}")
    assert isinstance(expected, list)

    def check_query(sql, parameters=()):
        assert fetch_text_or_sqlstate(connection, sql, parameters) == expected, sql

    def check_saved_result(sql, result_sql):
        for row_count in (1, MAX_INLINED_VALUE_COUNT + 1):
            query_id, _ = fetch_with_id(connection, f"{sql}, generate_series(1, {row_count})")
            check_query(f"SELECT {result_sql} FROM query_result('{query_id}') LIMIT 1")

    connection.execute("DROP VIEW IF EXISTS results")
    connection.execute(
        f"CREATE OR REPLACE TABLE operands AS SELECT 1 AS id, {literal}::{type_name} AS operand"
    )
    check_query(f"SELECT {template.format('$1')}", [(None, text)])
    check_query(f"SELECT {template.format(f'$1::{type_name}')}", [(None, text)])
    if not type_name.endswith("[]"):
        check_query(f"SELECT {template.format('$1')}", [(type_name, text)])
    for expression in (of_column, template.format(literal), template.format(f"$${text}$$")):
        check_query(f"SELECT {expression} FROM operands")
        check_query(
            f"SELECT {expression} FROM operands GROUP BY ROLLUP (id, operand) HAVING grouping(operand) = 0"
        )
        check_query(f"SELECT first_value({expression}) OVER (ORDER BY id) FROM operands")
        connection.execute(f"CREATE OR REPLACE VIEW results AS SELECT {expression} AS result FROM operands")
        check_query("SELECT result FROM results")
    check_saved_result("SELECT result FROM results", "result")
    check_saved_result("SELECT operand FROM operands", of_column)


@pytest.mark.parametrize("type_name", ["text", "varchar"])
@pytest.mark.parametrize(
    ("expression", "text"),
    [
        ("ARRAY['a'] || $1", "{b,c}"),
        ("$1 || ARRAY['a']", "fragile"),
        ("'{}'::jsonb || $1", "{}"),
        ("'a'::bytea || $1", "b"),
        ("'a'::char(3) = $1", "a "),
        ("1 = $1", "1"),
        ("$1::date - 1, $1::varchar(4)", "2026-03-01"),
        ("ARRAY[$1] || current_setting('standard_conforming_strings')", "a"),
        ("cardinality(ARRAY[$1] || current_user::text || version()) ORDER BY pg_backend_pid()", "a"),
    ],
)
def test_string_parameter_has_its_declared_type(connection, postgres, expression, text, type_name):
    expected, actual = (
        fetch_text_or_sqlstate(server, f"SELECT {expression}", [(type_name, text)])
        for server in (postgres, connection)
    )
    assert actual == expected
