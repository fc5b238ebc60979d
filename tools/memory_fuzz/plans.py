"""Generates a query from a seed, as a chain of common table expressions.

Every relation has a unique, non-negative `id`, which makes each order total and each result deterministic.
Estimates of the row counts and sizes keep each relation within a budget of bytes, which bounds the run time.
"""

import math
import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from random import Random

from memory_fuzz.tables import TABLES, Column, build_text

MAX_ROW_BYTES = 8_000_000
# For all steps together, so that a plan is wide or deep. Planning both at once takes seconds.
MAX_COLUMN_COUNT = 900
# These plans have few steps, and read enough of the largest table to spill.
LARGE_PLAN_SHARE = 0.08
# What a value costs beyond its bytes.
VALUE_OVERHEAD_BYTES = 16


@dataclass(frozen=True)
class Relation:
    name: str
    row_count: int
    columns: list[Column]
    """All but `id`."""

    def get_mean_row_bytes(self) -> float:
        return measure_row(self.columns)


@dataclass(frozen=True)
class Plan:
    with_clause: str
    reference_with_clause: str
    """An equivalent clause that DuckDB runs in much less memory."""
    relation: Relation
    """The last one that the clause defines."""
    final_query: str
    """Reads only `relation`."""
    is_ordered: bool
    step_names: list[str]

    @property
    def sql(self) -> str:
        return self.with_clause + self.final_query

    @property
    def reference_sql(self) -> str:
        return self.reference_with_clause + self.final_query


def measure_row(columns: Iterable[Column]) -> float:
    return sum(column.mean_bytes + VALUE_OVERHEAD_BYTES for column in [Column("id"), *columns])


def qualify_columns(alias: str, columns: Iterable[Column]) -> list[Column]:
    return [replace(column, sql=f"{alias}.{column.sql}") for column in columns]


def wrap_column(template: str, column: Column) -> Column:
    return replace(column, sql=template.format(column.sql))


def build_checksum(column: Column) -> str:
    """Return an integer expression that depends on the value of `column`."""
    text = column.sql
    return f"length({text}) + ascii({text}) + 3 * ascii(right({text}, 1))" if column.is_text else text


class PlanGenerator:
    def __init__(self, seed: int, budget_bytes: int) -> None:
        self.random = Random(seed)
        self.is_large = self.random.random() < LARGE_PLAN_SHARE
        self.step_count = self.draw_size(1, 2 if self.is_large else 10)
        step_bytes = self.draw_size(budget_bytes // 20, budget_bytes) // (1 + self.step_count)
        self.budget_bytes = budget_bytes // 2 if self.is_large else step_bytes
        self.definitions: list[str] = []
        self.reference_definitions: list[str] = []
        self.step_names: list[str] = []

    def generate_plan(self, max_step_count: int | None = None) -> Plan:
        """With `max_step_count`, the plan has only that many of the seed's first steps."""
        weights: dict[Callable[[Relation], Relation], int] = {
            self.add_columns: 4,
            self.add_long_values: 5,
            self.add_filter: 3,
            self.add_join: 5,
            self.add_semi_join: 1,
            self.add_join_chain: 1,
            self.add_values_join: 1,
            self.add_aggregation: 5,
            self.add_distinct_counts: 1,
            self.add_cube: 1,
            self.add_distinct: 2,
            self.add_string_aggregation: 1,
            self.add_window: 4,
            self.add_sort: 4,
            self.add_union: 1,
        }
        relation = self.add_scan()
        steps = self.random.choices(list(weights), list(weights.values()), k=self.step_count)
        for step in steps[:max_step_count]:
            self.step_names.append(step.__name__.removeprefix("add_"))
            relation = step(relation)
        is_ordered = relation.row_count * len(relation.columns) < 50_000 and self.random.random() < 0.3
        if is_ordered:
            query = f"SELECT * FROM {relation.name} ORDER BY {self.draw_order(relation)}"
        else:
            sums = [f"sum(({build_checksum(column)}) * (1 + id % 7))" for column in relation.columns]
            query = f"SELECT count(*), sum(id), {', '.join(sums)} FROM {relation.name}"
        with_clause, reference_with_clause = (
            "WITH " + ",\n".join(definitions) + "\n"
            for definitions in (self.definitions, self.reference_definitions)
        )
        return Plan(with_clause, reference_with_clause, relation, query, is_ordered, self.step_names)

    def draw_size(self, low: int, high: float) -> int:
        """Draw from a log-uniform distribution."""
        return round(math.exp(self.random.uniform(math.log(low), math.log(max(low, high)))))

    def draw_columns(self, relation: Relation, max_count: int) -> list[Column]:
        return self.random.sample(relation.columns, self.draw_size(1, min(max_count, len(relation.columns))))

    def draw_integer(self, relation: Relation) -> str:
        return self.random.choice(["id", *(column.sql for column in relation.columns if not column.is_text)])

    def draw_short_text(self, relation: Relation) -> str:
        """Return an expression of at most 32 bytes."""
        texts = [f"left({column.sql}, 32)" for column in relation.columns if column.is_text]
        return self.random.choice(["md5(id::text)", *texts])

    def draw_order(self, relation: Relation) -> str:
        keys = self.draw_columns(relation, 40)
        return "".join(f"{key.sql} {self.random.choice(['ASC', 'DESC'])}, " for key in keys) + "id"

    def define_query(self, query: str, row_count: float, columns: list[Column]) -> Relation:
        name = f"r{len(self.definitions)}"
        self.definitions.append(f"{name} AS ({query})")
        self.reference_definitions.append(f"{name} AS MATERIALIZED ({query})")
        outputs = [replace(column, sql=f"c{index}") for index, column in enumerate(columns)]
        return Relation(name, max(1, int(row_count)), outputs)

    def define_select(self, id_sql: str, columns: list[Column], source: str, row_count: float) -> Relation:
        """Select those of `columns` that fit in a row, preferring the last ones."""
        kept: list[Column] = []
        row_bytes = 0
        for column in reversed(columns):
            if (
                len(kept) * self.step_count < MAX_COLUMN_COUNT
                and row_bytes + column.max_bytes <= MAX_ROW_BYTES
            ):
                kept.insert(0, column)
                row_bytes += column.max_bytes
        outputs = ", ".join(f"{column.sql} AS c{index}" for index, column in enumerate(kept))
        return self.define_query(f"SELECT {id_sql} AS id, {outputs} FROM {source}", row_count, kept)

    def rewrite_reference(self, pattern: str, replacement: str) -> None:
        self.reference_definitions[-1] = re.sub(pattern, replacement, self.reference_definitions[-1])

    def sample_rows(self, relation: Relation, row_bytes: float) -> Relation:
        """Keep as many rows as the budget allows if each takes `row_bytes`."""
        divisor = min(math.ceil(relation.row_count * row_bytes / self.budget_bytes), relation.row_count // 3)
        if divisor <= 1:
            return relation
        source = f"{relation.name} WHERE id % {divisor} = 0"
        return self.define_select(f"id / {divisor}", relation.columns, source, relation.row_count / divisor)

    def add_scan(self) -> Relation:
        table = (
            max(TABLES, key=lambda table: table.row_count) if self.is_large else self.random.choice(TABLES)
        )
        columns = [replace(column, sql=f"c{index}") for index, column in enumerate(table.columns)]
        columns = self.random.sample(columns, self.draw_size(2, len(columns)))
        row_count = min(table.row_count, max(8, int(self.budget_bytes / measure_row(columns))))
        return self.define_select("id", columns, f"{table.name} WHERE id < {row_count}", row_count)

    def add_columns(self, relation: Relation) -> Relation:
        text_share = self.random.choice([0, 0.3, 1])
        columns = relation.columns + [
            build_text(f"{self.draw_short_text(relation)} || '{index}'", 35)
            if self.random.random() < text_share
            else Column(f"({self.draw_integer(relation)} + {index}) % {self.draw_size(2, 1e6)}")
            for index in range(self.draw_size(2, 600))
        ]
        relation = self.sample_rows(relation, measure_row(columns))
        return self.define_select("id", columns, relation.name, relation.row_count)

    def add_long_values(self, relation: Relation) -> Relation:
        """Add columns that are long in every row, or each in a few different rows."""
        column_count, period = self.draw_size(1, 8), self.random.choice([1, 1, 11, 101, 10_007])
        count = self.draw_size(self.random.choice([4, 4000]), MAX_ROW_BYTES / 32 / column_count - 1)
        columns = list(relation.columns)
        for index in range(column_count):
            counts = f"CASE WHEN id % {period} = {index % period} THEN {count} ELSE 1 END"
            sql = f"repeat({self.draw_short_text(relation)}, {counts})"
            sql = self.random.choice(["{}", "{}", "upper({})", "replace({}, 'ab', 'ba')"]).format(sql)
            columns.append(build_text(sql, 32 + 32 * count / min(period, relation.row_count), 32 * count))
        relation = self.sample_rows(relation, measure_row(columns))
        return self.define_select("id", columns, relation.name, relation.row_count)

    def draw_long_condition(self, relation: Relation, integer: str) -> str:
        """Return a condition whose intermediate value is long in a few rows."""
        count = self.draw_size(1000, MAX_ROW_BYTES / 32)
        period = math.ceil(32 * count * relation.row_count / self.budget_bytes) * 30 + 1
        counts = f"CASE WHEN {integer} % {period} = 0 THEN {count} ELSE 1 END"
        return f"ascii(right(upper(repeat(md5({integer}::text), {counts})), 1)) <> 48"

    def add_filter(self, relation: Relation) -> Relation:
        integer, text = self.draw_integer(relation), self.draw_short_text(relation)
        terms = range(self.draw_size(1, min(400, self.budget_bytes / relation.row_count / 8)))
        elements = ", ".join(str(7 * index + 1) for index in range(self.draw_size(1, 8000)))
        condition = self.random.choice(
            [
                f"{integer} NOT IN ({elements})",
                " OR ".join(f"(id % {index + 2} = 0 AND {text} <> 'v{index}')" for index in terms),
                " AND ".join(f"regexp_replace({text}, '^[a-f]+{index}.*', '') <> ''" for index in terms[:6]),
                self.draw_long_condition(relation, "id"),
            ]
        )
        return self.define_select(
            "id", relation.columns, f"{relation.name} WHERE {condition}", relation.row_count
        )

    def add_join_input(self, left: Relation) -> tuple[Relation, str]:
        """Return a relation `b`, and a condition that at most one of its rows meets for each row of `a`."""
        right = self.add_scan()
        for step in self.random.sample([self.add_columns, self.add_long_values], self.random.randint(0, 1)):
            right = step(right)
        key = self.random.choice(["a.id", f"(a.id % {self.draw_size(1, 2 * right.row_count)})"])
        condition = self.random.choice(
            [f"{key} = b.id", f"{key} = b.id", f"md5({key}::text) = md5(b.id::text)"]
        )
        if self.random.random() < 0.15:
            condition += " AND " + self.draw_long_condition(left, "(a.id + b.id)")
        return right, condition

    def add_join(self, left: Relation) -> Relation:
        right, condition = self.add_join_input(left)
        columns = qualify_columns("a", left.columns) + qualify_columns("b", right.columns)
        # Every row of `left` may match the longest row of `right`.
        left = self.sample_rows(left, (measure_row(columns) + self.estimate_skew_bytes(right, condition)) / 2)
        kind = self.random.choice(["INNER", "LEFT", "LEFT", "RIGHT", "FULL"])
        source = f"{left.name} a {kind} JOIN {right.name} b ON {condition}"
        if kind in ("INNER", "LEFT"):
            return self.define_select("a.id", columns, source, left.row_count)
        id_sql = f"coalesce(a.id, b.id + {10**10 * len(self.definitions)})"
        return self.define_select(id_sql, columns, source, left.row_count + right.row_count)

    @staticmethod
    def estimate_skew_bytes(right: Relation, condition: str) -> float:
        return sum(column.max_bytes for column in right.columns) / 4 if "(a.id %" in condition else 0

    def add_semi_join(self, left: Relation) -> Relation:
        right, condition = self.add_join_input(left)
        operator = self.random.choice(["EXISTS", "NOT EXISTS", "id % 2 = 0 OR EXISTS"])
        source = f"{left.name} a WHERE {operator} (SELECT 1 FROM {right.name} b WHERE {condition})"
        return self.define_select("id", left.columns, source, left.row_count)

    def add_join_chain(self, relation: Relation) -> Relation:
        indexes = range(self.draw_size(2, 70))
        columns = qualify_columns("a", relation.columns) + [
            self.random.choice([Column(f"t{index}.c0"), build_text(f"t{index}.c2", 32)]) for index in indexes
        ]
        relation = self.sample_rows(relation, measure_row(columns) * len(indexes) / 4)
        joins = "".join(
            f" LEFT JOIN small t{index} ON t{index}.id = a.id % 3000 + {index}" for index in indexes
        )
        return self.define_select("a.id", columns, f"{relation.name} a{joins}", relation.row_count)

    def add_values_join(self, relation: Relation) -> Relation:
        rows = ", ".join(f"({index}, 'the name of row {index}')" for index in range(self.draw_size(1, 3000)))
        source = f"{relation.name} LEFT JOIN (VALUES {rows}) v(key, name) ON id % 3000 = key"
        return self.define_select(
            "id", [*relation.columns, build_text("name", 20)], source, relation.row_count
        )

    def draw_aggregate(self, column: Column) -> Column:
        templates = ["min({})", "max({})"]
        if not column.is_text:
            templates += ["count({})", "(sum({}) % 999983)::bigint", "sum(({} % 1000)::float8)::bigint"]
        return wrap_column(self.random.choice(templates), column)

    def add_aggregation(self, relation: Relation) -> Relation:
        group_count = self.random.choice([self.draw_size(1, relation.row_count), relation.row_count])
        keys = [f"id % {group_count}"]
        if self.random.random() < 0.4:
            keys += [column.sql for column in self.draw_columns(relation, 200)]
            group_count = relation.row_count
        reduction = relation.row_count / group_count
        columns = [
            replace(
                self.draw_aggregate(column), mean_bytes=min(column.max_bytes, column.mean_bytes * reduction)
            )
            for column in relation.columns
        ]
        return self.define_select(
            "min(id)", columns, f"{relation.name} GROUP BY {', '.join(keys)}", group_count
        )

    def add_distinct_counts(self, relation: Relation) -> Relation:
        values = [f"{self.draw_integer(relation)} + {index}" for index in range(self.draw_size(1, 500))]
        values += [column.sql for column in self.draw_columns(relation, 3)]
        relation = self.sample_rows(relation, 16 * len(values) ** 2)
        group_count = self.draw_size(1, relation.row_count)
        columns = [Column(f"count(DISTINCT {value})") for value in values]
        counts = self.define_select(
            "min(id)", columns, f"{relation.name} GROUP BY id % {group_count}", group_count
        )
        self.rewrite_reference(r"count\(DISTINCT (.*?)\)", r"list_unique(list(\1))::bigint")
        return counts

    def add_cube(self, relation: Relation) -> Relation:
        keys = [f"id % {index + 2}" for index in range(self.random.randint(1, 12))]
        columns = [self.draw_aggregate(column) for column in self.draw_columns(relation, 60)]
        # The longest value may be the extreme of one group in each grouping set.
        while len(keys) > 1 and sum(column.max_bytes for column in columns) << len(keys) > self.budget_bytes:
            keys.pop()
        relation = self.sample_rows(relation, (measure_row(columns) + 24 * len(keys)) * 2 ** len(keys))
        id_sql = f"row_number() OVER (ORDER BY min(id), GROUPING({', '.join(keys)})) - 1"
        source = f"{relation.name} GROUP BY CUBE ({', '.join(keys)}) HAVING count(*) > 0"
        cube = self.define_select(id_sql, columns, source, relation.row_count << len(keys))
        masked_keys = ", ".join(
            f"if(mask & {1 << bit}, NULL, {key})" for bit, key in enumerate(reversed(keys))
        )
        self.rewrite_reference(r"GROUPING\(.*?\)", "mask")
        self.rewrite_reference(
            r" GROUP BY CUBE \(.*?\)", f", range({1 << len(keys)}) m(mask) GROUP BY mask, {masked_keys}"
        )
        return cube

    def add_distinct(self, relation: Relation) -> Relation:
        query = f"SELECT * FROM {relation.name} UNION SELECT * FROM {relation.name} WHERE id % 3 = 0"
        return self.define_query(query, relation.row_count, relation.columns)

    def add_string_aggregation(self, relation: Relation) -> Relation:
        indexes = range(self.draw_size(1, 4))
        group_count = self.draw_size(1 + relation.row_count * len(indexes) // 100_000, relation.row_count)
        length = 34 * math.ceil(relation.row_count / group_count)
        columns = [
            build_text(f"string_agg({self.draw_short_text(relation)}, '{index}' ORDER BY id)", length)
            for index in indexes
        ]
        return self.define_select(
            "min(id)", columns, f"{relation.name} GROUP BY id % {group_count}", group_count
        )

    def add_window(self, relation: Relation) -> Relation:
        partition = self.random.choice(["", f"PARTITION BY id % {self.draw_size(1, relation.row_count)}"])
        window = f"{partition} ORDER BY {self.draw_order(relation)}"
        columns = [*relation.columns, Column(f"row_number() OVER ({window})")]
        for column in self.draw_columns(relation, 30)[self.random.randint(0, 1) :]:
            offset = self.draw_size(1, 5000)
            templates = [f"lag({{}}, {offset}) OVER ({window})", f"lead({{}}) OVER ({window})"]
            if column.max_bytes < 100:
                templates.append(f"max({{}}) OVER ({window} ROWS {offset} PRECEDING)")
            columns.append(wrap_column(self.random.choice(templates), column))
        return self.define_select("id", columns, relation.name, relation.row_count)

    def add_sort(self, relation: Relation) -> Relation:
        limit = self.random.choice([self.draw_size(1, relation.row_count), relation.row_count])
        clause = self.random.choice([f"LIMIT {limit}", "OFFSET 1"])
        query = f"SELECT * FROM {relation.name} ORDER BY {self.draw_order(relation)} {clause}"
        return self.define_query(query, relation.row_count, relation.columns)

    def add_union(self, relation: Relation) -> Relation:
        count = self.draw_size(2, min(100, 3000 / len(relation.columns)))
        relation = self.sample_rows(relation, relation.get_mean_row_bytes() * count / 8)
        branches = (f"SELECT * FROM {relation.name} WHERE id % {count} = {index}" for index in range(count))
        return self.define_query(" UNION ALL ".join(branches), relation.row_count, relation.columns)
