"""Seeded joins, groupings and windows on a few recurring keys. Each answer depends on every input row."""

import random
from dataclasses import dataclass

from cache_fuzz.tables import DAY_COUNT, FIRST_ORDINARY_KEY

KeyPairs = list[tuple[str, str]]
KEY_PAIRS: list[KeyPairs] = [
    *([(name, name)] for name in ("k64", "name", "cents", "ratio", "instant")),
    [("high", "high"), ("low", "low")],
    [("name", "name"), ("day", "day")],
    [("k32", "k64")],
    [("k32", "cents")],
    [("cents", "mills")],
    [("mills", "cents")],
    [("k32", "ratio")],
    [("moment", "instant")],
]
JOIN_KINDS = ["INNER", "INNER", "LEFT", "RIGHT", "FULL"]
TIME_ZONES = ["UTC", "UTC", "Asia/Kolkata", "America/New_York"]


@dataclass(frozen=True)
class Query:
    sql: str
    time_zone: str
    reference_sql: str


def draw_input(rng: random.Random, table: str, alias: str) -> str:
    predicates = [
        f"v <> {rng.randrange(100)}",
        f"v > {rng.randrange(0, 110, 10)}",
        f"g IN {tuple(rng.sample(range(12), 4))}",
        f"(v IS NULL OR name LIKE '%{rng.randrange(10)}')",
        f"k32 < {rng.choice([3, 100, 10_000])}",
        f"day {rng.choice(['=', '>=', '<'])} '2026-01-0{rng.randint(1, DAY_COUNT)}'",
        "day >= TIMESTAMPTZ '2026-01-02 00:00:00+00'",
        "instant >= '2026-01-20 03:00:00'",
        # It makes the tasks last long enough for a fault to hit them.
        "(name IS NULL OR md5(repeat(name, 100)) > '1')",
    ]
    condition = " AND ".join(rng.sample(predicates, rng.choice([0, 0, 1, 2]))) or "true"
    return f"(SELECT * FROM {table} AS t WHERE {condition}) AS {alias}"


def draw_measures(rng: random.Random, alias: str) -> str:
    optional = ["count(@.v)", "max(@.name)", "sum(@.mills)", "sum(extract(epoch FROM @.day)::bigint)"]
    return ", ".join(["sum(@.id)", *rng.sample(optional, rng.randint(0, 2))]).replace("@", alias)


def draw_query(rng: random.Random, key_pairs: KeyPairs) -> Query:
    def draw_condition(right_alias: str) -> str:
        equalities = [
            f"f.{left} = {right_alias}.{right}" for left, right in rng.sample(key_pairs, len(key_pairs))
        ]
        return " AND ".join(equalities + [f"f.v < {right_alias}.v"] * (rng.random() < 0.15))

    fact = draw_input(rng, rng.choice(["fact", "fact", "zoned"]), "f")
    parent = draw_input(rng, rng.choice(["parent", "parent", "stored"]), "p")
    second_fact = draw_input(rng, f"(SELECT * FROM fact WHERE k32 >= {FIRST_ORDINARY_KEY})", "s")
    condition, keys = draw_condition("p"), ", ".join(f"f.{left}" for left, _ in key_pairs)
    fact_measures, parent_measures = draw_measures(rng, "f"), draw_measures(rng, "p")
    join = f"{fact} {rng.choice(JOIN_KINDS)} JOIN {parent} ON {condition}"
    pair_measures = f"count(*), sum(f.id % 997 * (p.id % 991)), {fact_measures}, {parent_measures}"
    negation, (left_key, right_key) = rng.choice(["", "NOT"]), key_pairs[0]
    statements = [
        *[f"SELECT f.g, p.g, {pair_measures} FROM {join} GROUP BY 1, 2"] * 4,
        f"SELECT {pair_measures}, sum(s.id) FROM {join} LEFT JOIN {second_fact} ON {draw_condition('s')}",
        f"""SELECT g, count(*), {fact_measures} FROM {fact}
            WHERE {rng.choice(["", "g = 3 OR"])} {negation} EXISTS (SELECT 1 FROM {parent} WHERE {condition})
            GROUP BY 1""",
        f"""SELECT g, count(*), {parent_measures} FROM {parent}
            WHERE {negation} EXISTS (SELECT 1 FROM {fact} WHERE {condition}) GROUP BY 1""",
        f"""SELECT count(*), {fact_measures} FROM {fact} WHERE {left_key} {negation} IN (
            SELECT {right_key} FROM {parent} WHERE {rng.choice(["true", f"{right_key} IS NOT NULL"])})""",
        f"""SELECT n, count(*), sum(total) FROM (
            SELECT count(*) AS n, sum(f.id) AS total FROM {rng.choice([fact, join])}
            GROUP BY {keys} {rng.choice(["", ", f.g"])}) AS t GROUP BY 1""",
        f"SELECT count(*) FROM (SELECT DISTINCT {keys} FROM {fact}) AS t",
        f"""SELECT g, sum(id % 997 * n), max(n) FROM (
            SELECT id, g, row_number() OVER (PARTITION BY {keys} ORDER BY id) AS n FROM {fact}
            ) AS t GROUP BY 1""",
    ]
    groups = f"""SELECT {keys}, count(*) AS n, max(f.v) AS v,
        min(f.id) AS id FROM {rng.choice([fact, join])} GROUP BY {keys}"""
    same_key = " AND ".join(f"f.{left} = s.{left}" for left, _ in key_pairs)
    # No region includes a LIMIT, so this input is exchanged to the readers of the other.
    streamed = f"(SELECT * FROM {rng.choice([fact, parent])} ORDER BY id LIMIT 1000000)"
    streamed_inputs = (f"{streamed} AS f", parent) if "AS f" in streamed else (fact, f"{streamed} AS p")
    mixed_join = f"{f' {rng.choice(JOIN_KINDS)} JOIN '.join(streamed_inputs)} ON {condition}"
    row_limit = rng.choice([1, 100, 5000, 20_000, 1_000_000])
    # DuckDB can return more rows than a LIMIT over a FULL JOIN allows.
    limit_references = {
        f"SELECT count(*) FROM ({rows} LIMIT {row_limit} OFFSET {offset}) AS t": (
            f"SELECT least(greatest(count(*) - {offset}, 0), {row_limit}) FROM ({rows}) AS t"
        )
        for rows, offset in [(f"SELECT f.id, p.id AS p_id FROM {join}", 0), (groups, 7)]
    }
    statements += [
        f"SELECT f.g, p.g, {pair_measures} FROM {mixed_join} GROUP BY 1, 2",
        # These group or join by the key again, above a loop whose rows may be on any worker.
        f"""SELECT n, count(*), sum(total) FROM (
            SELECT count(*) AS n, sum(f.id) AS total FROM {mixed_join} GROUP BY {keys}) AS t GROUP BY 1""",
        f"""WITH groups AS MATERIALIZED ({groups})
            SELECT f.n, count(*), sum(s.id), sum(p.id) FROM groups AS f JOIN groups AS s ON {same_key}
            LEFT JOIN {parent} ON {condition} GROUP BY 1""",
        f"""SELECT n, count(*), sum(total) FROM (
            SELECT count(*) AS n, sum(f.id + copy) AS total FROM (
                SELECT *, unnest(ARRAY[1, 2]) AS copy FROM ({groups} UNION ALL {groups}) AS u) AS f
            GROUP BY {keys}) AS t GROUP BY 1""",
        f"""SELECT {pair_measures} FROM {fact} {rng.choice(JOIN_KINDS)} JOIN {parent}
            ON {" AND ".join(f"f.{left} IS NOT DISTINCT FROM p.{right}" for left, right in key_pairs)}""",
        f"""SELECT d.n, {pair_measures} FROM {join}
            JOIN (SELECT g, count(*) AS n FROM stored WHERE v < 20 GROUP BY g) AS d ON d.g = f.g
            GROUP BY 1""",
        f"""SELECT count(*), sum(id % 997 * (previous_id % 991)), sum(total) FROM (
            SELECT f.id, lag(f.id) OVER w AS previous_id, sum(p.v) OVER w AS total FROM {join}
            WINDOW w AS (PARTITION BY {keys} ORDER BY f.id, p.id)) AS t""",
        f"""SELECT count(*), sum(id) FROM (
            SELECT id, rank() OVER (PARTITION BY {keys} ORDER BY v) AS n FROM {fact}) AS t WHERE n <= 2""",
        *limit_references,
        f"SELECT f.id, p.id FROM {join} ORDER BY 1, 2 LIMIT {min(row_limit, 5000)} OFFSET 7",
        f"SELECT f.id, p.id FROM {join}",
    ]
    sql = rng.choice(statements)
    return Query(sql, rng.choice(TIME_ZONES), limit_references.get(sql, sql))
