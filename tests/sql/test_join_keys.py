"""Joins on alternatives, arrays and ranges get further keys, and return PostgreSQL's rows."""

import random
from collections import Counter

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate

ROW_COUNTS = {"a": 90, "b": 70, "empty": 0}
# Each type with the literals of its three columns. A pair of them is often an empty or an inverted range.
DOMAINS = {
    "int": ("int", [*range(-6, 12), -(2**31) + 2, 2**31 - 3]),
    "big": ("bigint", [*range(-4, 14), -(2**63), 2**63 - 1]),
    "num": ("numeric", ["1", "1.0", "1.00", "2.5", "2.50", "-3", "0.000001", "7", "1e30", "NaN"]),
    "flt": ("float8", ["0", "-0", "1", "2.5", "-3", "7", "1e-300", "1e300", "NaN", "Infinity", "-Infinity"]),
    "txt": (
        "text",
        ["", "a", "a ", "ab", "b", "é", *(f"a/long/common/prefix/{index}" for index in range(5))],
    ),
    "day": ("date", [*(f"2026-03-{day:02}" for day in range(1, 12)), "0001-01-01", "9999-12-31"]),
    "arr": ("int[]", ["{}", "{1}", "{1,1,2}", "{NULL,3}", "{4,5,-6}", "{NULL}", "{2,1}"]),
    "nrr": ("numeric[]", ["{}", "{1.0,1.00}", "{1,1}", "{2.50,NULL}", "{NaN,7}"]),
}
SCALAR_NAMES = ["int", "big", "num", "flt", "txt", "day"]
COMPARABLE_NAMES = {"int": ["int", "big", "num"], "big": ["int", "big"], "num": ["num", "int"]}
JOINS = {
    "inner": "SELECT a.id, b.id FROM {a} a JOIN {b} b ON {on}",
    "left": "SELECT a.id, b.id, a.num0::text FROM {a} a LEFT JOIN {b} b ON {on}",
    "right": "SELECT a.id, b.id FROM {a} a RIGHT JOIN {b} b ON {on}",
    # PostgreSQL refuses a full join without an equality, so its rows are those of `FULL_JOIN_REFERENCE`.
    "full": "SELECT a.id, b.id FROM {a} a FULL JOIN {b} b ON {on}",
    "semi": "SELECT id FROM {a} a WHERE EXISTS (SELECT FROM {b} b WHERE {on})",
    "anti": "SELECT id FROM {a} a WHERE NOT EXISTS (SELECT FROM {b} b WHERE {on})",
    "mark": "SELECT id, EXISTS (SELECT FROM {b} b WHERE {on}) FROM {a} a",
}
FULL_JOIN_REFERENCE = """SELECT a.id, b.id FROM {a} a LEFT JOIN {b} b ON {on}
    UNION ALL SELECT NULL, id FROM {b} b WHERE NOT EXISTS (SELECT FROM {a} a WHERE {on})"""


def format_table(name):
    rng = random.Random(name)

    def draw_value(type_name, literals):
        return f"NULL::{type_name}" if rng.random() < 0.15 else f"'{rng.choice(literals)}'::{type_name}"

    columns = ", ".join(f"{prefix}{index}" for prefix in DOMAINS for index in range(3))
    rows = (
        f"({row}, {', '.join(draw_value(*domain) for domain in DOMAINS.values() for _ in range(3))})"
        for row in range(ROW_COUNTS[name] or 1)
    )
    values = f"(VALUES {', '.join(rows)}) v (id, {columns})"
    return f"CREATE TABLE {name} AS SELECT * FROM {values} WHERE id < {ROW_COUNTS[name]}"


def draw_operands(rng, tables, name=None):
    """Return a column of each of `tables`. They can be compared."""
    name = name or rng.choice(SCALAR_NAMES)
    names = COMPARABLE_NAMES.get(name, [name]) if rng.random() < 0.3 else [name]
    return [f"{table}.{rng.choice(names)}{rng.randrange(3)}" for table in tables]


def draw_key(rng):
    return rng.choice(["{} = {}", "{} = {}", "{} IS NOT DISTINCT FROM {}"]).format(*draw_operands(rng, "ab"))


def draw_disjunction(rng):
    def draw_branch():
        side = rng.choice("ab")
        others = [draw_key(rng), f"{side}.id % 3 = 1", "a.id < b.id", f"{side}.int0 IS NULL"]
        return rng.choice([draw_key(rng), f"{draw_key(rng)} AND {rng.choice(others)}"])

    extra_branches = rng.choice([[], [], [draw_branch()], [f"{rng.choice('ab')}.flt1 IS NULL"]])
    branches = [draw_branch(), draw_branch(), *extra_branches]
    rng.shuffle(branches)
    return " OR ".join(branches)


def draw_list(rng):
    template = rng.choice(["{} IN ({}, {})", "{} = ANY (ARRAY[{}, {}])"])
    return template.format(*draw_operands(rng, rng.choice(["abb", "baa"])))


def draw_array(rng):
    value_table, array_table = rng.sample("ab", 2)
    value_name, array_name = rng.choice([("int", "arr"), ("big", "arr"), ("num", "nrr")])
    return f"{value_table}.{value_name}0 = ANY ({array_table}.{array_name}{rng.randrange(3)})"


def draw_null_safe_equality(rng):
    left, right = draw_operands(rng, "ab")
    # With another column, the condition is no null-safe equality.
    tested = right if rng.random() < 0.8 else "b.day0"
    return " OR ".join(rng.sample([f"{left} = {right}", f"{tested} IS NULL AND {left} IS NULL"], 2))


def draw_unknown_equality(rng):
    equalities = " AND ".join("{} = {}".format(*draw_operands(rng, "ab")) for _ in range(rng.randint(1, 3)))
    return f"({equalities}) {rng.choice(['IS NULL', 'IS NOT FALSE'])}"


def draw_overlap(rng):
    return "a.{0}0 {1} b.{0}2 AND b.{0}1 {2} a.{0}1".format(
        rng.choice(SCALAR_NAMES), *rng.choices(["<", "<="], k=2)
    )


def draw_range(rng):
    name, (first, second) = rng.choice(SCALAR_NAMES), rng.choice(["ab", "ab", "ba"])
    template = rng.choice(
        [
            "{0}0 BETWEEN {1}1 AND {1}2",
            "{0}0 > {1}1 AND {0}0 < {1}2",
            "{0}0 >= {1}1 AND ({0}0 < {1}2 OR {1}2 IS NULL)",
            "{0}0 <= {1}2 AND {1}1 <= {0}1",
            *(["{0}0 BETWEEN {1}1 - 1 AND {1}1 + 2"] if name in ("int", "num", "flt", "day") else []),
        ]
    )
    return template.format(f"{first}.{name}", f"{second}.{name}")


# Each kind of condition, with texts of which most of its plans have one.
CONDITIONS = {
    "disjunction": (draw_disjunction, ["Expand", " OR is_matched"]),
    "list": (draw_list, ["Expand", " OR is_matched"]),
    "array": (draw_array, ["Unnest"]),
    "null_safe": (draw_null_safe_equality, ["IS NOT DISTINCT FROM"]),
    "unknown": (draw_unknown_equality, ["Expand", " OR is_matched"]),
    "overlap": (draw_overlap, ["Union", " OR is_matched"]),
    "range": (draw_range, ["get_cell"]),
}


@pytest.fixture(scope="module")
def connection(postgres, tmp_path_factory):
    config = ClusterConfig(worker_arguments=["--refusal-probability=0.1"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster, cluster.connect() as connection:
        for name in ROW_COUNTS:
            connection.execute(format_table(name))
            postgres.execute(format_table(name))
        connection.execute("SET force_distribution = hash")
        connection.execute("SET force_runtime_filters = always")
        yield connection
        cluster.check_memory_cap()


def fetch_plan(connection, sql):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN {sql}"))


@pytest.mark.parametrize("join_name", JOINS)
@pytest.mark.parametrize("condition_name", CONDITIONS)
def test_random_joins_equal_postgres(connection, postgres, condition_name, join_name):
    (draw_condition, plan_texts), rewritten_count = CONDITIONS[condition_name], 0
    for seed in range(12):
        rng = random.Random(f"{condition_name} {join_name} {seed}")
        other = rng.choice(
            ["true", "true", draw_key(rng), "a.id % 4 <> b.id % 4", "a.id > 9", draw_range(rng)]
        )
        sources = [
            rng.choice([*[name] * 16, "empty", *[f"(SELECT * FROM {name} ORDER BY id LIMIT 60)"] * 3])
            for name in "ab"
        ]
        parts = {"a": sources[0], "b": sources[1], "on": f"({draw_condition(rng)}) AND {other}"}
        sql = JOINS[join_name].format(**parts)
        reference_sql = FULL_JOIN_REFERENCE.format(**parts) if join_name == "full" else sql
        assert Counter(connection.execute(sql)) == Counter(postgres.execute(reference_sql)), sql
        plan = fetch_plan(connection, sql)
        rewritten_count += any(text in plan for text in plan_texts)
    assert rewritten_count >= 6


def test_row_membership_equals_postgres(connection, postgres):
    for seed in range(15):
        rng = random.Random(seed)
        pairs = [draw_operands(rng, "ab") for _ in range(rng.randint(2, 3))]
        left, right = (", ".join(columns) for columns in zip(*pairs, strict=True))
        sql = f"SELECT id, ({left}) NOT IN (SELECT {right} FROM b WHERE id < {rng.choice([3, 9, 70])}) FROM a"
        assert Counter(connection.execute(sql)) == Counter(postgres.execute(sql)), sql


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
def test_bound_fails_only_on_a_row_that_the_key_matches(connection, join):
    sql = f"""SELECT count(b.k) FROM (VALUES (1, 5), ({{}}, 5)) a (k, x)
        {join} (VALUES (1, 4), (2, 2147483647), (3, 9)) b (k, x)
        ON a.k = b.k AND a.x BETWEEN -b.x AND b.x * 2 AND a.x > b.k"""
    assert "get_cell" in fetch_plan(connection, sql.format(3))
    assert connection.execute(sql.format(3)).fetchall() == [(2,)]
    with raises_sqlstate("22003"):
        connection.execute(sql.format(2))


@pytest.mark.parametrize("join_name", ["left", "full", "semi"])
@pytest.mark.parametrize(
    "condition",
    [
        "a.id = 4 / b.divisor OR a.id IS NULL AND 4 / b.divisor IS NULL",
        "a.id = b.size + 1 OR a.id = b.size",
        "a.id = ANY (ARRAY[b.size + 1, b.size])",
        "a.day < b.day + b.size",
        "a.day BETWEEN b.day AND b.day + b.size",
    ],
)
def test_operand_does_not_fail_on_a_row_that_the_key_rejects(connection, postgres, condition, join_name):
    sql = JOINS[join_name].format(
        a="(SELECT * FROM (VALUES (1, 0, date '2026-01-02'), (4, 0, '2026-01-09')) v (id, num0, day))",
        b="""(SELECT * FROM (VALUES (1, 4, 1, date '2026-01-02'), (3, 0, 2147483647, '2026-01-02'),
            (4, 2, 3, '2026-01-02')) v (id, divisor, size, day))""",
        on=f"a.id = b.id AND ({condition})",
    )
    with connection.transaction():
        # A run-time filter would drop the failing row first.
        connection.execute("SET LOCAL force_runtime_filters = never")
        assert Counter(connection.execute(sql)) == Counter(postgres.execute(sql)), sql


@pytest.mark.parametrize(
    ("join", "text"),
    [
        ("JOIN parcels b ON b.parcel_id IN (a.parcel_id, a.customer_id)", "Expand"),
        ("LEFT JOIN parcels b ON b.parcel_id = a.parcel_id OR b.parcel_id = a.customer_id", "Expand"),
        ("LEFT JOIN parcels b ON a.parcel_id BETWEEN b.parcel_id AND b.customer_id", "floor_to_cell"),
        (
            """JOIN parcels b ON a.service_level = b.service_level
                AND a.parcel_id BETWEEN b.parcel_id - 5 AND b.parcel_id + 5""",
            "get_cell",
        ),
    ],
)
def test_estimates_choose_further_keys_only_without_a_selective_one(freight_cluster, join, text):
    sql = f"SELECT count(b.price) FROM parcels a {join}"
    with freight_cluster.connect() as connection:
        assert text in fetch_plan(connection, sql)
        sql = sql.replace(" ON ", " ON a.tracking_number = b.tracking_number AND (") + ")"
        assert text not in fetch_plan(connection, sql)
