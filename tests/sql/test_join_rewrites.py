"""The rewrites of inequality joins, grouping sets and LIMIT keep the answers."""

import random
import re

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_same_rows, connect_duckdb, use_postgres_dialect
from sql_fuzz.tables import write_tables

KEYS = [
    "true",
    "a.skewed = b.skewed",
    "a.narrow = b.skewed AND a.flag",
    "b.flag IS NOT DISTINCT FROM a.flag",
    "a.label = b.label AND a.flag = b.flag",
    "a.ratio = b.ratio",
    "a.amount = b.amount AND b.id > 5",
]
OPERANDS = ["id", "skewed", "narrow", "amount", "ratio", "label", "created"]
AS_OF_PLAN = r"(?s)Window of .*Union"

# Each template, with a pattern that the plans of at least 5 of its 50 queries match.
TEMPLATES = {
    "exists": ("SELECT id FROM {a} WHERE {negation} EXISTS (SELECT FROM {b} WHERE {on})", r"(Max|Min)\("),
    "mark": ("SELECT id, EXISTS (SELECT FROM {b} WHERE {on}) FROM {a}", r"(Max|Min)\("),
    "unmatched": ("SELECT a.id FROM {a} LEFT JOIN {b} ON {on} WHERE b.{other} IS NULL", r"(Max|Min)\("),
    "distinct": (
        "SELECT DISTINCT {side}.narrow, {side}.flag FROM {a} {join} {b} ON {on}",
        "emitting matched",
    ),
    "shared": (
        """WITH pairs AS (SELECT a.id FROM {a} JOIN {b} ON {on})
            SELECT id, (SELECT {aggregate}(id) FROM pairs) FROM medium WHERE id IN (SELECT id FROM pairs)""",
        r"(Max|Min)\(",
    ),
    "lateral": (
        """SELECT a.id, n.id FROM {a} {join} LATERAL
            (SELECT b.id FROM {b} WHERE {on} ORDER BY b.{other} {order}, b.id LIMIT {limit}) n ON true""",
        AS_OF_PLAN,
    ),
    "scalar": ("SELECT id, (SELECT {aggregate}(b.{other}) FROM {b} WHERE {on}) FROM {a}", AS_OF_PLAN),
    "grouped": (
        """SELECT {side}.id % 50, {aggregate}(b.{other}) FROM {a} {join} {b} ON {on}
            LEFT JOIN tiny c ON c.id = {side}.skewed WHERE c.flag IS NOT TRUE GROUP BY 1""",
        AS_OF_PLAN,
    ),
    "ranked": (
        """SELECT x, y FROM (
            SELECT a.id AS x, b.id AS y, rank() OVER (PARTITION BY {side}.id ORDER BY b.{other} {order}) AS n
            FROM {a} {join} {b} ON {on}) ranked WHERE n <= {limit}""",
        AS_OF_PLAN,
    ),
    "ranges": (
        """SELECT a.id, count(b.id), sum(b.id) FROM {a} {join} {b} ON {keys}
            AND a.skewed >= b.narrow AND (a.skewed < b.skewed OR {side}.skewed IS NULL AND {is_open})
            GROUP BY 1""",
        "get_cell",
    ),
    "sets": (
        """SELECT {other}, flag, shifted, grouping({other}, shifted), {aggregate}(label), avg(ratio), count(*)
            FROM {a} WHERE id % {limit} = 1 OR {is_open} GROUP BY {sets} ({other}, flag, shifted)""",
        r"(?s)\A(?!.*Expand)",
    ),
    "limit": ("SELECT * FROM {a} WHERE flag ORDER BY {other} {order}, id LIMIT {limit} * 9", "Join on"),
}


def draw_query(rng, template):
    operand, operator = rng.choice(OPERANDS), rng.choice(["<", "<=", ">", ">=", "<>"])
    # Most queries ask for the nearest operand, and the others for a similar thing that no rewrite may change.
    is_descending = (operator[0] == "<") == (rng.random() < 0.8)
    keys = rng.choice(KEYS)
    return template.replace("SELECT FROM", "SELECT 1 FROM").format(
        a=rng.choice([*["medium", "small"] * 5, "empty"]) + " a",
        b=rng.choice([*["small"] * 8, "tiny", "empty"]) + " b",
        keys=keys,
        on=f"{keys} AND b.{operand} {operator} a.{operand}"
        + rng.choice([*[""] * 7, " AND a.id % 3 < b.id % 4"]),
        other=operand if rng.random() < 0.8 else rng.choice(OPERANDS),
        order=("DESC" if is_descending else "ASC") + rng.choice([" NULLS FIRST", " NULLS LAST"]),
        aggregate="count" if rng.random() < 0.15 else "max" if is_descending else "min",
        limit=rng.choice([1, 1, 1, 1, 2]),
        negation=rng.choice(["", "NOT"]),
        join=rng.choice(
            [*["JOIN", "LEFT JOIN"] * 3, *([] if "LATERAL" in template else ["RIGHT JOIN", "FULL JOIN"])]
        ),
        side=rng.choice("aaab"),
        is_open=rng.random() < 0.5,
        sets=rng.choice(["ROLLUP", "CUBE", "GROUPING SETS", "flag, ROLLUP", "ROLLUP (flag), ROLLUP"]),
    )


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    write_tables(directory := tmp_path_factory.mktemp("tables"), seed=0)
    return directory


@pytest.fixture(scope="module")
def connection(tables, tmp_path_factory):
    config = ClusterConfig(tables, worker_arguments=["--refusal-probability=0.1"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster, cluster.connect() as connection:
        connection.execute("SET force_distribution = hash")
        connection.execute("SET force_runtime_filters = always")
        yield connection


def fetch_plan(connection, sql):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN {sql}"))


@pytest.mark.parametrize("name", TEMPLATES)
def test_random_queries_equal_duckdb(connection, tables, name):
    (template, pattern), rewritten_count = TEMPLATES[name], 0
    reference = use_postgres_dialect(connect_duckdb(tables))
    for seed in range(50):
        sql = draw_query(random.Random(seed), template)
        print(sql)
        assert_same_rows(connection.execute(sql).fetchall(), reference.execute(sql).fetchall())
        rewritten_count += bool(re.search(pattern, fetch_plan(connection, sql)))
    assert rewritten_count >= 5


@pytest.mark.parametrize(
    "condition",
    ["10 / b.x > a.x", "b.x + 1 > a.x", "a.x BETWEEN b.x - 1 AND b.x + 1", "a.x BETWEEN -b.x AND 10 / b.x"],
)
def test_operand_does_not_fail_on_a_row_that_the_key_rejects(connection, condition):
    sql = f"""SELECT k FROM (VALUES (1, 1), (2, 1)) a (k, x) WHERE EXISTS
        (SELECT FROM (VALUES (1, 2), (3, 0), (4, 2147483647)) b (k, x) WHERE a.k = b.k AND {condition})"""
    assert connection.execute(sql).fetchall() == [(1,)]


def test_equal_numerics_of_different_scales_match(connection):
    source = (
        "FROM (VALUES (1.00, 2.50), (1, 2.5), (1.000, 1), (2, 9)) b (k, x) WHERE a.k = b.k AND b.x <= a.x"
    )
    sql = f"""SELECT EXISTS (SELECT {source}), (SELECT max(b.x) {source})::float
        FROM (VALUES (1.0, 2.500), (2.00, 3)) a (k, x) ORDER BY k"""
    assert connection.execute(sql).fetchall() == [(True, 2.5), (False, None)]


@pytest.mark.parametrize(
    ("value", "pattern"),
    [
        ("EXISTS (SELECT {})", r"Min\("),
        ("(SELECT b.price {} ORDER BY b.created_at DESC LIMIT 1)", AS_OF_PLAN),
        ("EXISTS (SELECT {} AND b.created_at > a.created_at - interval '1 minute')", "get_cell"),
    ],
)
def test_estimates_choose_the_rewrite(freight_cluster, value, pattern):
    source = "FROM parcels b WHERE b.service_level = a.service_level AND b.created_at < a.created_at"
    with freight_cluster.connect() as connection:
        assert re.search(pattern, fetch_plan(connection, f"SELECT {value.format(source)} FROM parcels a"))
