"""Each `numeric` function and cast on edge values, against PostgreSQL's type, text and SQLSTATE."""

import itertools

import psycopg
import pytest

# They lie around the limits of 64 bits, 20 digits and 38 digits.
VALUES = [
    *("0", "0.000", "1", "-1", "1.00", "2", "-3", "0.5", "-2.5", "7.25", "9999", "10000", "0.0001", "1e-30"),
    *("-9223372036854775808.5", "99999999999999999999", "1.000000000000000000001", "9" * 38, "0." + "9" * 38),
    *("-" + "7" * 45 + ".125", "1e100", "NaN", "Infinity", "-Infinity"),
]
UNARY_TEMPLATES = [
    *(f"{name}({{x}})" for name in ["-", "abs", "sign", "round", "trunc", "floor", "ceil", "sqrt", "|/"]),
    *(f"{name}({{x}})" for name in ["exp", "ln", "log", "scale", "min_scale", "trim_scale", "sin"]),
    *(f"{name}({{x}}, {scale})" for name in ["round", "trunc"] for scale in [-50, -1, 2, 38, 120]),
    *(f"{{x}}::{name}" for name in ["int2", "int8", "float4", "float8::numeric", "text::numeric"]),
    *(f"{{x}}::numeric({digits})" for digits in ["60,10", "5,-2", "2,5"]),
    "nullif({x}, 'NaN')::numeric(38,2)",
    "{x} IN (1, 0.50, 'NaN')",
    f"{{x}} IN ({', '.join(str(index / 4) for index in range(40))}, 1e100)",
    "CASE {x} WHEN 1 THEN 0 WHEN 2 THEN 0.10 ELSE {x} END",
    "concat({x}, '|') || {x}",
]
BINARY_TEMPLATES = [
    *(f"{{x}} {operator} {{y}}" for operator in ["+", "-", "*", "/", "%", "^", "=", "<"]),
    *(f"{name}({{x}}, {{y}})" for name in ["div", "log", "gcd", "lcm", "greatest", "least", "nullif"]),
    "width_bucket({x}, -1, {y}, 7)",
]
EXPRESSIONS = [
    "coalesce(NULL::real, 3e38)",
    "1e300 + 1",
    "123456789012345678901234567890123456789012345.678 * 2",
    "99999999999999999999999999999999999999 + 1",
    "12345678901234567890.123456789::numeric(38,9) * 98765432109876543210.5::numeric(38,9)",
    "round(99999999999999999999999999999999999999, 5)",
    "round(99999999999999999999999999999999999999, -1)",
    "1e37::numeric(38,0) > 1e-37::numeric(38,38)",
    "1e37::numeric(38,0) % 0.000007",
    "power(3::numeric, 40) = power(3::numeric, 40) + 1",
    "1e-21::float8::numeric",
    "sum(1e-21::float8::numeric)",
    "1.23456e-18::real::numeric",
    "'0.1234567890123456789'::text::numeric",
    "'1e-40'::numeric",
    "100000000000000000000000000000000000000001 - 1e41",
    "1e-15 / 3e10",
    "(1e-12 / 1.0) * (1e-12 / 1.0) * (1e-15 / 1.0)",
    # Their scales depend on how an estimate of the result is rounded.
    *("power(100, 0.5)", "power(10000, -0.25)", "power(9999.9999999, 0.75)", "ln(22026.466)"),
    "power(2, 0.5)",
    "power(2, 10)",
    "round('1.25', 1)",
    "log(2, 8)",
    "width_bucket(0.3, 0, 3, 10)",
    "factorial(30)",
    "factorial(-1)",
    "gcd(1.5, '0.25')",
    "interval '1 day' * (1 / 3.0)",
    "to_char(1e40 / 7, repeat('9', 45) || '.99')",
    r"""to_char(48, 'FM99"\""')""",
    r"""to_char(48, '"a\\b\c"99\\')""",
    "extract(julian FROM timestamp '2026-03-01 00:00:01')",
    "extract(julian FROM timestamp '2026-03-01')",
    """(SELECT string_agg(pg_catalog.extract(unit, timestamp '2026-03-01 10:11:12.5')::text,
        ' ' ORDER BY unit)
        FROM (VALUES ('year'), ('second'), ('millisecond')) AS v (unit))""",
    "(SELECT string_agg(round(15.789, n)::text, ' ' ORDER BY n) FROM generate_series(-2, 45) AS n)",
    *(
        f"(SELECT string_agg(x::text, ' ' ORDER BY x) FROM generate_series({arguments}) AS x)"
        for arguments in [
            "1, 2.5",
            "1, 2, 0.25",
            "3, 1.0, '-0.50'",
            "2, 1.5",
            "1e40, 1e40 + 2",
            "1, 'NaN'::numeric",
        ]
    ),
    "1::numeric(1001)",
]


@pytest.fixture(scope="module")
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        yield connection


def fetch_outcome(connection, sql):
    """Return the type and text of the only value, or the SQLSTATE."""
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        return error.sqlstate
    return result.ftype(0), result.get_value(0, 0)


def assert_same_outcomes(connection, postgres, statements):
    differences = []
    for sql in statements:
        actual, expected = fetch_outcome(connection, sql), fetch_outcome(postgres, sql)
        is_past_limit = isinstance(expected, tuple) and len(expected[1] or b"") > 2000
        if actual != expected and not (is_past_limit and actual == "22003"):
            differences.append((sql, actual, expected))
    assert not differences


@pytest.mark.parametrize("template", UNARY_TEMPLATES)
def test_unary_function(connection, postgres, template):
    # A literal has a decimal type if it fits one, and a cast of text has a scale for each value.
    operands = [f"('{value}'{cast}::numeric)" for value in VALUES for cast in ["", "::text"]]
    assert_same_outcomes(connection, postgres, (f"SELECT {template.format(x=x)}" for x in operands))


@pytest.mark.parametrize("template", BINARY_TEMPLATES)
def test_binary_function(connection, postgres, template):
    pairs = itertools.product([f"('{value}'::numeric)" for value in VALUES], repeat=2)
    assert_same_outcomes(connection, postgres, (f"SELECT {template.format(x=x, y=y)}" for x, y in pairs))


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_expression(connection, postgres, expression):
    assert_same_outcomes(connection, postgres, [f"SELECT {expression}"])


@pytest.mark.parametrize(
    "expression",
    [
        "1e2000",
        "1e-2001",
        "1e1999 * 10",
        "power(1.5, 100000)",
        "exp(5000.0)",
        "round(1.5, 2001)",
        "factorial(999)",
    ],
)
def test_more_than_2000_digits_are_refused(connection, expression):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match="more than 2000 digits"):
        connection.execute(f"SELECT {expression}")


def test_error_names_the_sql_type(connection):
    with pytest.raises(psycopg.errors.DatatypeMismatch, match=r"not type numeric$"):
        connection.execute("SELECT 1 WHERE 1 / 3.0")
