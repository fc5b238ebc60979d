"""Seeded groups of different queries on the same tables and keys."""

import random
from dataclasses import dataclass
from enum import Enum

from sharing_fuzz.tables import DAY_COUNT

KEY_SETS = [["k"], ["wide"], ["name"], ["high", "low"], ["amount"], ["ratio"], ["moment"]]
KEPT_COLUMNS = ["id", "g", "category", "moment", "day", "instant", "payload", "amount", "ratio"]
TIME_ZONES = ["UTC", "Asia/Kolkata", "America/New_York"]


class Behavior(Enum):
    ORDINARY = "ordinary"
    DIVISION = "may divide by zero"
    OVERFLOW = "may overflow"
    QUOTA = "may exceed the result quota"
    LIMIT = "LIMIT"
    VOLATILE = "random()"
    TIME_ZONE = "time zone"
    CANCELLATION = "cancellation"


@dataclass(frozen=True)
class Member:
    sql: str
    shape: str
    behavior: Behavior
    time_zone: str
    has_failing_rows: bool
    """Whether an expression fails on some rows of `fact`. A plan may drop them before it evaluates that."""


class GroupGenerator:
    def __init__(self, rng: random.Random) -> None:
        self.rng = rng
        self.keys = rng.choice(KEY_SETS)
        self.has_payload = rng.random() < 0.08
        shapes = ["inner"] * 4 + ["left", "left", "right", "full", "semi", "anti", "mark", "reverse anti"]
        shapes += ["rollup", "window", "scan", "self"]
        self.shapes = rng.sample(shapes, rng.choice([1, 2, 4, len(shapes)]))
        self.group_keys = rng.sample(
            ["f.g", "p.g", "f.category", "p.category", "extract(month FROM f.moment)::int", "f.day"], 3
        )

    def draw_predicates(self, alias: str, is_fact: bool) -> list[str]:
        rng = self.rng
        predicates = [
            f"{alias}.v <> {rng.randrange(100)}",
            f"{alias}.v > {rng.randrange(0, 110, 10)}",
            f"{alias}.g IN {tuple(rng.sample(range(12), 4))}",
            f"{alias}.category {rng.choice(['=', '<>', 'IS DISTINCT FROM'])} '{rng.choice('abc')}'",
            f"({alias}.v IS NULL OR {alias}.name LIKE '%{rng.randrange(10)}')",
            f"{alias}.k < {rng.choice([9, 100, 2000])}",
            f"{alias}.v + {alias}.g < {rng.randrange(120)}",
        ]
        if is_fact:
            predicates += [f"{alias}.day {operator} {rng.randrange(DAY_COUNT)}" for operator in ("=", ">=")]
        return rng.sample(predicates, rng.choice([0, 1, 1, 2]))

    def draw_source(self, shape: str, fact_predicates: list[str]) -> str:
        """Return a FROM clause in which the aliases f and p have all columns of `fact` and `parent`."""
        rng, parent_predicates = self.rng, self.draw_predicates("p", is_fact=False)
        if rng.random() < 0.4:
            parent_predicates = []
        fact = f"(SELECT * FROM fact f WHERE {' AND '.join(fact_predicates) or 'true'}) f"
        parent_table = "(SELECT * FROM fact WHERE k > 11 AND g < 3)" if shape == "self" else "parent"
        parent = f"(SELECT * FROM {parent_table} p WHERE {' AND '.join(parent_predicates) or 'true'}) p"
        conditions = [f"f.{key} = p.{key}" for key in rng.sample(self.keys, len(self.keys))]
        condition = " AND ".join(conditions + rng.choice([[]] * 5 + [["f.v < p.v"], ["f.g = p.g"]]))
        keys = ", ".join(f"f.{key}" for key in self.keys)
        match shape:
            case "inner" | "self":
                return " JOIN ".join(rng.sample([fact, parent], 2)) + f" ON {condition}"
            case "left" | "right" | "full":
                return f"{fact} {shape} JOIN {parent} ON {condition}"
            case "semi" | "anti" | "mark":
                prefix = {"semi": "", "anti": "NOT", "mark": "f.g = 3 OR"}[shape]
                exists = f"EXISTS (SELECT 1 FROM {parent} WHERE {condition})"
                return f"(SELECT * FROM {fact} WHERE {prefix} {exists}) f"
            case "reverse anti":
                exists = f"EXISTS (SELECT 1 FROM {fact} WHERE {condition})"
                return f"(SELECT *, 0 AS day FROM {parent} WHERE {rng.choice(['', 'NOT'])} {exists}) f"
            case "rollup":
                minimums = ", ".join(f"min({name}) AS {name}" for name in KEPT_COLUMNS)
                return f"(SELECT count(v)::int AS v, {minimums} FROM {fact} GROUP BY {keys}) f"
            case "window":
                rank = f"(row_number() OVER (PARTITION BY {keys} ORDER BY id))::int"
                return f"(SELECT {rank} AS v, {', '.join(KEPT_COLUMNS)} FROM {fact}) f"
        return fact

    def draw_member(self) -> Member:
        rng, shape = self.rng, self.rng.choice(self.shapes)
        behavior = rng.choice(list(Behavior)) if rng.random() < 0.35 else Behavior.ORDINARY
        predicates = self.draw_predicates("f", is_fact=True)
        keys = self.group_keys[: rng.choice([0, 1, 2, 2, 3])]
        measures = ["count(*)", "count(p.v)", "sum(f.id)", "sum(p.id)", "max(p.category)", "sum(p.amount)"]
        measures += [
            "sum(f.ratio)",
            "count(DISTINCT p.g)",
            "count(*) FILTER (WHERE f.v > p.v)",
            "sum(f.v + p.g)",
        ]
        measures = rng.sample(measures, rng.randint(1, 3))
        if self.has_payload:
            measures.append("count(*) FILTER (WHERE f.payload < p.payload)")
        subtrahend, factor = rng.choice([5, 50, 1000000]), rng.choice([1000, 30_000_000])
        has_failing_rows = {Behavior.DIVISION: subtrahend < 100, Behavior.OVERFLOW: factor > 1000}
        fallible = {
            Behavior.DIVISION: f"100 / (f.v - {subtrahend})",
            Behavior.OVERFLOW: f"f.v * {factor}",
            Behavior.VOLATILE: "floor(random())::int + f.v",
        }.get(behavior)
        if fallible and rng.random() < 0.5:
            predicates.append(f"{fallible} >= 1")
        elif fallible:
            measures.append(f"sum({fallible})")
        if behavior is Behavior.TIME_ZONE:
            predicates.append("f.instant >= '1970-01-02 03:00'")
            keys = [*keys, "f.instant::date"]
        source = self.draw_source(shape, predicates)
        if rng.random() < 0.2:
            lookup_filter = rng.choice(["true", "l.k < 5", "l.k > 99"])
            condition = f"l.k = {rng.choice(['f', 'PARENT'])}.g AND {lookup_filter}"
            source += f" {rng.choice(['', 'LEFT'])} JOIN lookup l ON {condition}"
            keys = [*keys, "l.name"]
        parent_alias = "p" if shape in ("inner", "self", "left", "right", "full") else "f"
        columns = ", ".join(keys + measures).replace("p.", "PARENT.")
        positions = ", ".join(str(index + 1) for index in range(len(keys)))
        sql = f"SELECT {columns} FROM {source}" + (f" GROUP BY {positions}" if keys else "")
        if behavior is Behavior.QUOTA:
            sql = f"SELECT md5(f.id::text), md5((f.id + PARENT.id)::text), f.id FROM {source}"
        elif behavior is Behavior.LIMIT:
            rows = f"SELECT f.id, PARENT.id AS parent_id FROM {source}"
            sql = rng.choice(
                [
                    f"SELECT count(*) FROM ({rows} LIMIT {rng.choice([1, 9000])}) t",
                    f"{rows} ORDER BY 1, 2 LIMIT 20",
                ]
            )
        time_zone = rng.choice(TIME_ZONES) if behavior is Behavior.TIME_ZONE else "UTC"
        sql = sql.replace("PARENT", parent_alias)
        return Member(sql, shape, behavior, time_zone, has_failing_rows.get(behavior, False))
