"""10,000 random `numeric` expressions have PostgreSQL's type and text, through every kind of operator.

PLIMSOLL_TEST_NUMERIC_SEED selects other rows and expressions.
"""

import os
import random

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from sql_fuzz.numeric_exprs import draw_expression, draw_table_query

SEED = os.environ.get("PLIMSOLL_TEST_NUMERIC_SEED", "0")
ROW_COUNT = 40
EXPRESSIONS_PER_QUERY = 20
SOURCE = "SELECT id, category, {values} FROM operands"

# Each reads the column `{x}`. Which of several equal values PostgreSQL returns depends on its plan, so those
# results are compared without trailing zeros.
SCALARS = ["{x}", "{x}", "{x} / 7", "{x} * 1.25", "round({x} / 3 * 15 / 100, 2)", "'EUR ' || {x}"]
TOTALS = [
    *(
        f"{name}({{x}})"
        for name in ["sum", "sum", "avg", "avg", "variance", "var_pop", "stddev", "stddev_pop"]
    ),
    "sum({x}) FILTER (WHERE id > 20)",
]
AGGREGATES = [*TOTALS, "trim_scale(min({x}))", "trim_scale(max({x}))", "sum({x}) / 3", "round(avg({x}), 2)"]
SORTING_AGGREGATES = [
    "count(DISTINCT {x})",
    "trim_scale(sum(DISTINCT {x}))",
    "avg(DISTINCT trim_scale({x}))",
    "stddev(DISTINCT trim_scale({x}))",
    "trim_scale(mode() WITHIN GROUP (ORDER BY {x}))",
    "trim_scale(percentile_disc(0.3) WITHIN GROUP (ORDER BY {x}))",
    "percentile_cont(0.4) WITHIN GROUP (ORDER BY round(mod({x}, 1e30), 30))",
    "(array_agg({x} ORDER BY {x} DESC, id))[2]",
]
FRAMES = [
    "()",
    "(ORDER BY id)",
    "(PARTITION BY category ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)",
]
WINDOW_AGGREGATES = [
    *(f"{total} OVER {frame}" for total in TOTALS for frame in FRAMES),
    *(f"trim_scale({name}({{x}}) OVER {frame})" for name in ["min", "max"] for frame in FRAMES),
    "lag({x}, 1, 0.0) OVER (ORDER BY id)",
    "first_value({x}) OVER (ORDER BY id ROWS 3 PRECEDING)",
]
WINDOW_KEYS = [
    "rank() OVER (ORDER BY {x})",
    "dense_rank() OVER (PARTITION BY category ORDER BY {x} DESC)",
    "sum({x}) OVER (PARTITION BY {x})",
    "sum({x}) OVER (ORDER BY {x})",
    "avg({x}) OVER (ORDER BY {x} RANGE BETWEEN 1.50 PRECEDING AND 1 FOLLOWING)",
]
JOINS = [
    "(SELECT sum(b.{x}) FROM source b WHERE b.{x} = a.{x})",
    "(SELECT max(a.{x} || '/' || b.{x}) FROM source b WHERE b.{x} <= a.{x})",
    "(SELECT count(*) FROM operands b WHERE b.fee = a.{x})",
    "(SELECT b.{x} FROM source b WHERE b.id = a.id + 1)",
    "{x} IN (SELECT years FROM operands)",
    "{x} NOT IN (SELECT amount FROM operands WHERE amount IS NOT NULL)",
    "(SELECT count(*) FROM (SELECT {x} FROM source UNION SELECT rate FROM operands) AS u)",
    "(SELECT count(*) FROM (SELECT {x} FROM source INTERSECT ALL SELECT ratio FROM operands) AS u)",
    "(SELECT sum({x}) FROM (SELECT {x} FROM source UNION ALL SELECT years FROM operands) AS u)",
]

FROM_SUBQUERY = f"SELECT id, {{readers}} FROM ({SOURCE}) AS source ORDER BY id"
GROUPED = f"SELECT category, {{readers}} FROM ({SOURCE}) AS source GROUP BY category ORDER BY 1"
FROM_CTE = f"WITH source AS MATERIALIZED ({SOURCE}) SELECT id, {{readers}} FROM source a ORDER BY id"


def list_relation_statements(kind):
    return [
        f"DROP {kind} IF EXISTS source_{kind}",
        f"CREATE {kind} source_{kind} AS {SOURCE}",
        f"SELECT id, {{readers}} FROM source_{kind} ORDER BY id",
    ]


# Each has its expression count, its readers, and statements of which the last returns the result.
SHAPES = {
    "direct": (4000, ["{x}"], [f"{SOURCE} ORDER BY id"]),
    "subquery": (1000, SCALARS, [FROM_SUBQUERY]),
    "view": (600, SCALARS, list_relation_statements("view")),
    "table": (1000, SCALARS, list_relation_statements("table")),
    "aggregate": (1000, AGGREGATES, [GROUPED]),
    "rollup": (200, AGGREGATES, [GROUPED.replace("BY category", "BY ROLLUP (category)")]),
    "sorting_aggregate": (200, SORTING_AGGREGATES, [GROUPED]),
    "window_aggregate": (1000, WINDOW_AGGREGATES, [FROM_SUBQUERY]),
    "window_key": (200, WINDOW_KEYS, [FROM_SUBQUERY]),
    "join": (200, JOINS, [FROM_CTE]),
}
SPILLING_SHAPES = ["aggregate", "sorting_aggregate", "window_aggregate", "window_key", "join"]
SPILLING_EXPRESSION_COUNT = 120
# Each reader of these adds operators to the plan, so their queries have fewer.
SMALL_QUERY_SHAPES = ["sorting_aggregate", "window_key", "join"]


def create_operands(connection):
    connection.execute(f"CREATE TABLE operands AS {draw_table_query(random.Random(SEED), ROW_COUNT)}")
    return connection


@pytest.fixture(scope="module")
def reference(postgres):
    return create_operands(postgres)


@pytest.fixture(scope="module")
def connection(tmp_path_factory):
    with (
        Cluster(ClusterConfig(), tmp_path_factory.mktemp("state")) as cluster,
        cluster.connect() as connection,
    ):
        yield create_operands(connection)


@pytest.fixture(scope="module")
def spilling_connection(tmp_path_factory):
    """Every reservation is refused, so every operator spills."""
    config = ClusterConfig(worker_arguments=["--refusal-probability=1"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster, cluster.connect() as connection:
        connection.execute("SET force_distribution = hash")
        connection.execute("SET force_runtime_filters = always")
        yield create_operands(connection)


def fetch_texts(connection, statements, cases):
    """Return the type ids of the result and then its rows, as the server's text."""
    values = ", ".join(f"{expression} AS x{index}" for index, (expression, _) in enumerate(cases))
    readers = ", ".join(reader.format(x=f"x{index}") for index, (_, reader) in enumerate(cases))
    for statement in statements:
        result = connection.execute(statement.format(values=values, readers=readers), prepare=False).pgresult
    columns = range(result.nfields)
    rows = ([result.get_value(row, column) for column in columns] for row in range(result.ntuples))
    return [[result.ftype(column) for column in columns], *rows]


def list_differences(connection, reference, statements, cases):
    expected = fetch_texts(reference, statements, cases)
    try:
        actual = fetch_texts(connection, statements, cases)
    except psycopg.DatabaseError as error:
        actual = [repr(error)]
    if actual == expected:
        return []
    halves = [cases[: len(cases) // 2], cases[len(cases) // 2 :]] if len(cases) > 1 else []
    differences = [
        text for half in halves for text in list_differences(connection, reference, statements, half)
    ]
    pairs = zip([*actual, "no row"], [*expected, "no row"], strict=False)
    actual_row, expected_row = next(pair for pair in pairs if pair[0] != pair[1])
    return differences or [f"{cases}: got {actual_row}, expected {expected_row}"]


def check_shape(connection, reference, shape, expression_count):
    rng, differences = random.Random(f"{SEED} {shape} {expression_count}"), []
    _, readers, statements = SHAPES[shape]
    cases = [
        (draw_expression(rng, rng.randint(0, 3) + (shape == "direct")), rng.choice(readers))
        for _ in range(expression_count)
    ]
    step = 4 if shape in SMALL_QUERY_SHAPES else EXPRESSIONS_PER_QUERY
    for start in range(0, expression_count, step):
        differences += list_differences(connection, reference, statements, cases[start : start + step])
        if len(differences) >= 40:
            break
    shortest = "\n".join(sorted(differences, key=len)[:8])
    assert len(differences) == 0, (
        f"{len(differences)} of the first {start + step} differ, such as\n{shortest}"
    )


@pytest.mark.parametrize("shape", SHAPES)
def test_text_matches_postgres(connection, reference, shape):
    check_shape(connection, reference, shape, SHAPES[shape][0])


@pytest.mark.parametrize("shape", SPILLING_SHAPES)
def test_spilled_text_matches_postgres(spilling_connection, reference, shape):
    check_shape(spilling_connection, reference, shape, SPILLING_EXPRESSION_COUNT)
