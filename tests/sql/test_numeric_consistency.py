"""A computed `numeric` gives the same results as an operand and as a column of any kind."""

import random

import pytest

TABLE = """CREATE TABLE prices AS SELECT n AS id, (n * 7919 % 400000 / 100.0 + 0.01)::numeric(12,2) AS fee,
    (n * 37 % 1000 / 1000.0 + 0.001)::numeric(4,3) AS rate, n::bigint * n * n AS quantity, n % 9 - 2 AS years,
    (CASE WHEN n % 2 = 0 THEN n * 1.25 END)::numeric(12,2) AS tip FROM generate_series(1, 150) AS n"""
VALUES = [
    "fee / 30",
    "rate / 7000",
    "quantity / 3.0",
    "fee * id / 7",
    "fee / rate * (1 - rate / 100)",
    "coalesce(tip, 0)",
    "CASE WHEN years > 0 THEN fee / years ELSE 1 END",
    "greatest(rate / 3, 0.1)",
    "sqrt(fee)",
    "ln(fee / 7 + 2)",
    "(fee / 7) ^ 2",
    "power(0.5, id / 1.5)",
    "fee * power(1.1, years)",
    "fee::numeric(38,20)",
    "(fee / 7)::numeric(38,20)",
    "fee / 7 + 1",
    "id::text::numeric",
    "id::float8::numeric",
]
# Each reads the value `{x}`.
READERS = [
    "{x}",
    "{x} * 100",
    "{x} * 1.0837",
    "{x} / 7",
    "fee / ({x} + 1)",
    "sign({x} - 0.1)",
    "sqrt({x})",
    "{x}::float8",
    "concat(id, '|', {x})",
]
COMPUTED = "(SELECT *, {value} AS x FROM prices)"
# Each has an operand that stands for `{value}`, and a query whose `{readers}` read that operand.
BOUNDARIES = [
    ("x", "SELECT id, {readers} FROM " + COMPUTED + " AS p"),
    ("x", "WITH p AS " + COMPUTED + " SELECT id, {readers} FROM p WHERE id IN (SELECT id FROM p)"),
    ("x", "SELECT id, {readers} FROM (" + COMPUTED + " UNION " + COMPUTED + ") AS p"),
    ("x", "SELECT id, {readers} FROM prices, LATERAL (VALUES ({value})) AS v (x)"),
    ("x", "SELECT id, {readers} FROM " + COMPUTED + " p GROUP BY id, ROLLUP ((fee, x)) HAVING fee > 0"),
    ("x", "SELECT id, (SELECT {readers} FROM prices q WHERE q.id = p.id) FROM " + COMPUTED + " AS p"),
    ("x", "SELECT id, {readers} FROM stored_prices"),
    ("x", "SELECT id, {readers} FROM viewed_prices"),
    (
        "x",
        """SELECT id, {readers} FROM (SELECT id, fee, {value} AS x FROM prices UNION ALL SELECT 0, 1, 0) AS p
            WHERE id > 0""",
    ),
    ("x", "SELECT id, {readers} FROM (" + COMPUTED + " INTERSECT " + COMPUTED + ") AS p"),
    ("x", "SELECT id, {readers} FROM " + COMPUTED + " p FULL JOIN " + COMPUTED + " q USING (id, fee, x)"),
    ("(array_agg({value} ORDER BY id))[1]", "SELECT id, {readers} FROM prices GROUP BY id, fee"),
    ("(lead({value}, 0, 0) OVER (ORDER BY id))", "SELECT id, {readers} FROM prices"),
    ("max({value})", "SELECT id, {readers} FROM prices GROUP BY id, fee"),
    ("(lag({value}, 0) OVER (ORDER BY id))", "SELECT id, {readers} FROM prices"),
    ("(SELECT {value} FROM prices q WHERE q.id = prices.id)", "SELECT id, {readers} FROM prices"),
]


@pytest.fixture(scope="module")
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        connection.execute(TABLE)
        yield connection


def build_readers(operand):
    return f"concat_ws(';', {', '.join(reader.format(x=operand) for reader in READERS)})"


@pytest.mark.parametrize("value", VALUES)
def test_value_is_the_same_through_each_boundary(connection, value):
    connection.execute("DROP TABLE IF EXISTS stored_prices")
    connection.execute(f"CREATE TABLE stored_prices AS SELECT *, {value} AS x FROM prices")
    connection.execute("DROP VIEW IF EXISTS viewed_prices")
    connection.execute(f"CREATE VIEW viewed_prices AS SELECT *, {value} AS x FROM prices")
    expected = sorted(connection.execute(f"SELECT id, {build_readers(f'({value})')} FROM prices"))
    for operand, template in BOUNDARIES:
        sql = template.format(value=value, readers=build_readers(operand.format(value=value)))
        assert sorted(connection.execute(sql)) == expected, sql


@pytest.mark.parametrize(
    "copy",
    [
        "max(x) OVER ()",
        "lag(x, 1, x) OVER ()",
        "(SELECT min(x) FROM p)",
        "(SELECT sum(x) FROM p WHERE id = 0)",
    ],
)
def test_average_equals_its_copy(connection, copy):
    averages = "SELECT id % 5 AS id, avg((id % 3 = 0)::int::bigint) AS x FROM prices GROUP BY 1"
    sql = f"WITH p AS ({averages}) SELECT x * 100 = {copy} * 100, sign(x - {copy}), x / {copy} FROM p"
    assert connection.execute(sql).fetchall() == [(True, 0, 1)] * 5


def test_random_expression_equals_its_steps(connection):
    rng = random.Random(0)
    operands = ["fee", "rate", "quantity", "3", "0.07", "12345.678", "(fee / 7)", "(rate / 900)"]
    steps = [
        *(f"({{x}} {operator} {{y}})" for operator in "+-**///%"),
        "({y} / (abs({x}) + 0.003))",
        "round({x}, 18)",
        "sqrt(abs({x}))",
        "ln(abs({x}) + 2)",
        "least({x}, {y})",
        "coalesce(nullif({x}, {y}), 1)",
    ]
    for _ in range(150):
        direct, source = "fee", "(SELECT *, fee AS x FROM prices)"
        for step in rng.choices(steps, k=4):
            operand = rng.choice(operands)
            direct = step.format(x=direct, y=operand)
            source = (
                f"(SELECT id, fee, rate, quantity, {step.format(x='x', y=operand)} AS x FROM {source} AS p)"
            )
        expected = sorted(connection.execute(f"SELECT id, x FROM {source} AS p"))
        assert sorted(connection.execute(f"SELECT id, {direct} FROM prices")) == expected, direct


@pytest.mark.parametrize(
    ("reader", "value"), [("{x}::text", "fee::text::numeric"), ("floor({x})", "fee * power(10.0, years)")]
)
def test_operand_equals_its_column(connection, reader, value):
    direct = f"SELECT id, {reader.format(x=f'({value})')} FROM prices"
    indirect = f"SELECT id, {reader.format(x='x')} FROM (SELECT id, {value} AS x FROM prices) AS p"
    assert sorted(connection.execute(direct)) == sorted(connection.execute(indirect))
