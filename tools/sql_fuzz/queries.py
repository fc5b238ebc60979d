"""Random queries that have exactly one right answer, as a multiset of rows."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import count
from random import Random

from sql_fuzz.expressions import COMPARISONS, EXACT_KINDS, ExpressionGenerator, Scope, Value
from sql_fuzz.tables import COLUMN_KINDS, ROW_COUNTS, Kind

MAX_JOIN_ROW_COUNT = 20_000
KEY_SELECTIVITY = 0.03


@dataclass(frozen=True)
class Source:
    """A FROM clause."""

    sql: str
    scope: Scope
    estimated_row_count: float


@dataclass(frozen=True)
class Select:
    """A query whose columns are named c0, c1 and so on."""

    sql: str
    kinds: list[Kind]
    estimated_row_count: float


@dataclass(frozen=True)
class Query:
    sql: str
    is_ordered: bool
    distribution: str
    """The value of `force_distribution`, without which such small tables would need only one worker."""
    routing: str
    """The value of `force_routing`."""
    features: set[str]

    @property
    def runtime_filters(self) -> str:
        """The value of `force_runtime_filters`."""
        return "always" if len(self.sql) % 3 else "off"


def generate_queries(seed: int) -> Iterator[Query]:
    random = Random(seed)
    while True:
        yield QueryGenerator(random).build_query()


def format_columns(values: Scope) -> str:
    return ", ".join(f"{value.sql} AS c{index}" for index, value in enumerate(values))


def build_select(values: Scope, source: Source, clauses: str = "", modifier: str = "") -> Select:
    sql = f"SELECT {modifier}{format_columns(values)} FROM {source.sql}{clauses}"
    return Select(sql, [value.kind for value in values], source.estimated_row_count)


class QueryGenerator(ExpressionGenerator):
    def __init__(self, random: Random) -> None:
        super().__init__(random)
        self.aliases = (f"t{index}" for index in count())
        self.common_table: Select | None = None

    def build_query(self) -> Query:
        prefix = ""
        if self.draw_chance(0.15):
            self.common_table = self.build_any_select(1)
            prefix = f"WITH shared AS ({self.common_table.sql}) "
        select = self.build_any_select(self.random.randint(1, 3))
        is_ordered = self.draw_chance(0.2)
        if is_ordered:
            self.features.add("order: ORDER BY")
            source = self.wrap_select(select)
            select = build_select(source.scope, source, f" ORDER BY {self.build_total_order(source.scope)}")
        distribution = self.choose_feature("distribution", ("off", "hash", "broadcast"))
        routing = self.choose_feature("routing", ("direct", "relay"))
        return Query(prefix + select.sql, is_ordered, distribution, routing, self.features)

    def wrap_select(self, select: Select, sql: str = "") -> Source:
        alias = next(self.aliases)
        scope = [Value(f"{alias}.c{index}", kind) for index, kind in enumerate(select.kinds)]
        return Source(f"{sql or f'({select.sql})'} AS {alias}", scope, select.estimated_row_count)

    def build_table(self, max_row_count: float = float("inf")) -> Source:
        names = [
            name
            for name, row_count in ROW_COUNTS.items()
            if row_count <= max(max_row_count, ROW_COUNTS["tiny"])
        ]
        [name] = self.random.choices(names, [{"empty": 1, "tiny": 3}.get(name, 20) for name in names])
        alias = next(self.aliases)
        scope = [Value(f"{alias}.{column}", kind) for column, kind in COLUMN_KINDS.items()]
        return Source(f"{name} AS {alias}", scope, ROW_COUNTS[name])

    def build_relation(self, depth: int, max_row_count: float = float("inf")) -> Source:
        """Return one table, CTE or derived table."""
        if (
            self.common_table
            and self.common_table.estimated_row_count <= max_row_count
            and self.draw_chance(0.5)
        ):
            self.features.add("relation: CTE")
            return self.wrap_select(self.common_table, "shared")
        if depth == 0 or self.draw_chance(0.4):
            return self.build_table(max_row_count)
        source = self.wrap_select(self.build_any_select(depth - 1))
        if source.estimated_row_count > max_row_count:
            source = self.wrap_select(self.limit_rows(source, max(int(max_row_count), 1)))
        return source

    def build_source(self, depth: int) -> Source:
        source = self.build_relation(depth)
        for _ in range(self.random.choice((0, 0, 1, 1, 2)) if depth else 0):
            source = self.build_join(source, depth - 1)
        return source

    def build_key_condition(self, left: Scope, right: Scope, operator: str = "=") -> str:
        """Compare two columns, preferably with the same name. Integers may meet decimals."""
        pairs = [
            (first, second)
            for first in left
            for second in right
            if (first.kind == second.kind != Kind.BOOLEAN) or {first.kind, second.kind} == set(EXACT_KINDS)
        ]
        if not pairs:
            return "false"
        weights = [
            30 if first.sql[-4:] == second.sql[-4:] or first.kind in (Kind.TEXT, Kind.DATE) else 1
            for first, second in pairs
        ]
        [(first, second)] = self.random.choices(pairs, weights)
        return f"{first.sql} {operator} {second.sql}"

    def build_range_condition(self, left: Scope, right: Scope) -> str:
        points, ranges = self.random.sample((left, right), 2)
        kind = self.random.choice((*EXACT_KINDS, Kind.DATE))
        point, low = self.choose_column(points, kind), self.choose_column(ranges, kind)
        width = f"CAST({self.choose_column(ranges, Kind.INTEGER)} % 9 AS integer)"
        lower, upper = self.random.choice((">", ">=")), self.random.choice(("<", "<="))
        return f"{point} {lower} {low} - 1 AND {point} {upper} {low} + {width}"

    def build_join(self, left: Source, depth: int) -> Source:
        join_type = self.choose_feature("join", ("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "CROSS"))
        forms = (
            "one key",
            "one key",
            "composite key",
            "residual",
            "NULL-safe key",
            "inequality",
            "range",
            "OR",
        )
        form = "none" if join_type == "CROSS" else self.choose_feature("join condition", forms)
        selectivity = {"none": 1, "inequality": 0.4, "range": 0.3, "NULL-safe key": 0.08, "OR": 0.08}.get(
            form, KEY_SELECTIVITY
        )
        right = self.build_relation(
            depth, MAX_JOIN_ROW_COUNT / selectivity / max(left.estimated_row_count, 1)
        )
        scope = [*left.scope, *right.scope]

        def compare(operator: str = "=") -> str:
            return self.build_key_condition(left.scope, right.scope, operator)

        condition = {
            "none": "",
            "one key": f" ON {compare()}",
            "composite key": f" ON {compare()} AND {compare()}",
            "residual": f" ON {compare()} AND {self.build_predicate(scope)}",
            "NULL-safe key": f" ON ({compare('IS NOT DISTINCT FROM')})",
            "inequality": f" ON {compare('<')} AND {compare('>=')}",
            "range": f" ON {self.build_range_condition(left.scope, right.scope)}",
            "OR": f" ON {compare()} OR {compare()}",
        }[form]
        row_counts = (left.estimated_row_count, right.estimated_row_count)
        row_count = max(row_counts[0] * row_counts[1] * selectivity, *row_counts)
        return Source(f"{left.sql} {join_type} JOIN {right.sql}{condition}", scope, row_count)

    def build_subquery_source(self, outer: Source, depth: int) -> tuple[Source, str]:
        """Return a subquery's FROM and WHERE clauses."""
        form = self.choose_feature(
            "correlation", ("none", "equality", "equality", "residual", "inequality", "range")
        )
        selectivity = {"none": 0.001, "inequality": 0.4, "range": 0.3}.get(form, KEY_SELECTIVITY)
        inner = self.build_relation(
            depth, 20 * MAX_JOIN_ROW_COUNT / selectivity / max(outer.estimated_row_count, 1)
        )
        conditions = [self.build_predicate(inner.scope, 0)] * self.draw_chance(0.5)
        if form == "range":
            conditions.append(self.build_range_condition(inner.scope, outer.scope))
        elif form != "none":
            conditions.append(
                self.build_key_condition(inner.scope, outer.scope, "<" if form == "inequality" else "=")
            )
        if form == "residual":
            conditions.append(
                self.build_key_condition(inner.scope, outer.scope, self.random.choice(COMPARISONS))
            )
        if depth > 0 and self.draw_chance(0.15):
            self.features.add("subquery: nested")
            conditions.append(self.build_subquery_predicate(inner, depth - 1))
        return inner, f" WHERE {' AND '.join(conditions)}" if conditions else ""

    def build_scalar_subquery(self, outer: Source, depth: int) -> Value:
        self.features.add("subquery: scalar")
        inner, where = self.build_subquery_source(outer, depth)
        aggregate = self.build_aggregate(inner.scope)
        return Value(f"(SELECT {aggregate.sql} FROM {inner.sql}{where})", aggregate.kind)

    def build_subquery_predicate(self, outer: Source, depth: int) -> str:
        form = self.choose_feature(
            "subquery", ("EXISTS", "NOT EXISTS", "IN", "NOT IN", "ANY", "ALL", "comparison")
        )
        operator = self.random.choice(COMPARISONS)
        if form == "comparison":
            value = self.build_scalar_subquery(outer, depth)
            return f"({self.choose_column(outer.scope, value.kind)} {operator} {value.sql})"
        inner, where = self.build_subquery_source(outer, depth)
        kind = self.random.choice(inner.scope).kind
        column = self.build_scalar(inner.scope, kind, 1)
        if self.draw_chance(0.6):
            # One NULL makes NOT IN and ALL unknown for every row.
            column = f"coalesce({column}, {self.build_literal(kind)})"
        subquery = f"(SELECT {column} FROM {inner.sql}{where})"
        if form.endswith("EXISTS"):
            return f"({form} {subquery})"
        comparison = form if form.endswith("IN") else f"{operator} {form}"
        return f"({self.choose_column(outer.scope, kind)} {comparison} {subquery})"

    def build_where(self, source: Source, depth: int) -> str:
        conditions = [self.build_predicate(source.scope)] * self.draw_chance(0.3)
        if depth > 0 and self.draw_chance(0.35):
            conditions.append(self.build_subquery_predicate(source, depth - 1))
        return f" WHERE {self.random.choice((' AND ', ' OR ')).join(conditions)}" if conditions else ""

    def build_any_select(self, depth: int) -> Select:
        source = self.build_source(depth)
        where = self.build_where(source, depth)
        values = [
            Value(self.build_scalar(source.scope, value.kind), value.kind)
            for value in self.sample_values(source.scope, 2, 5)
        ]
        match self.random.choice(
            ("plain", "plain", "group", "group", "window", "window", "set", "set", "distinct", "limit")
        ):
            case "group":
                return self.build_grouping(source, where)
            case "window" if self.draw_chance(0.3):
                name = self.choose_feature("window", ("first ranks", "first dense ranks"))
                call = "rank()" if name == "first ranks" else "dense_rank()"
                keys = ", ".join(key.sql for key in self.sample_values(source.scope, 1, 2))
                order = self.build_order(self.sample_values(source.scope, 1, 2))
                rank = f"{call} OVER (PARTITION BY {keys} ORDER BY {order})"
                return build_select(values, source, f"{where} QUALIFY {rank} <= {self.random.randint(1, 5)}")
            case "window":
                functions = [
                    self.build_window_function(source.scope, index == 0)
                    for index in range(self.random.randint(1, 3))
                ]
                return build_select(values[:3] + functions, source, where)
            case "set":
                return self.build_set_operation(build_select(values[:3], source, where), depth)
            case "distinct" if self.choose_feature("distinct", ("DISTINCT", "DISTINCT ON")) == "DISTINCT":
                return build_select(values, source, where, "DISTINCT ")
            case "distinct":
                source = self.wrap_select(build_select(values, source, where))
                order = f" ORDER BY {self.build_order(source.scope)}"
                return build_select(source.scope, source, order, f"DISTINCT ON ({source.scope[0].sql}) ")
            case "limit":
                return self.limit_rows(
                    self.wrap_select(build_select(values, source, where)), self.random.choice((1, 20, 2000))
                )
        if depth > 0 and self.draw_chance(0.4):
            self.features.add("subquery: in the select list")
            is_scalar = self.draw_chance(0.5)
            values.append(
                self.build_scalar_subquery(source, depth - 1)
                if is_scalar
                else Value(self.build_subquery_predicate(source, depth - 1), Kind.BOOLEAN)
            )
        return build_select(values, source, where)

    def limit_rows(self, source: Source, row_count: int) -> Select:
        offset = self.random.choice((0, 0, 3, int(source.estimated_row_count) // 50))
        self.features.add("order: OFFSET" if offset else "order: LIMIT")
        clauses = f" ORDER BY {self.build_total_order(source.scope)} LIMIT {row_count} OFFSET {offset}"
        select = build_select(source.scope, source, clauses)
        return Select(select.sql, select.kinds, min(row_count, source.estimated_row_count))

    def build_grouping(self, source: Source, where: str) -> Select:
        form = self.choose_feature(
            "grouping", ("no key", "keys", "keys", "keys", "ROLLUP", "CUBE", "GROUPING SETS")
        )
        keys = [] if form == "no key" else self.sample_values(source.scope, 1, 2)
        key_list = ", ".join(key.sql for key in keys)
        values = keys + [self.build_aggregate(source.scope) for _ in range(self.random.randint(1, 3))]
        if form.isupper():
            values.append(Value(f"CAST(grouping({key_list}) AS integer)", Kind.INTEGER))
        clauses = where + {
            "no key": "",
            "keys": f" GROUP BY {key_list}",
            "GROUPING SETS": f" GROUP BY GROUPING SETS (({key_list.replace(', ', '), (')}), ())",
        }.get(form, f" GROUP BY {form} ({key_list})")
        if self.draw_chance(0.2):
            self.features.add("grouping: HAVING")
            clauses += f" HAVING {self.build_predicate([*keys, self.build_aggregate(source.scope)], 0)}"
        select = build_select(values, source, clauses)
        return Select(select.sql, select.kinds, source.estimated_row_count if keys else 1)

    def build_set_operation(self, left: Select, depth: int) -> Select:
        operators = [name + suffix for name in ("UNION", "INTERSECT", "EXCEPT") for suffix in ("", " ALL")]
        operator = self.choose_feature("set operation", operators)
        # Unrelated inputs rarely have a whole row in common.
        if self.draw_chance(0.4):
            source = self.wrap_select(left)
            values = list(source.scope)
            values[-1] = Value(self.build_scalar(values, values[-1].kind, 1), values[-1].kind)
        else:
            source = self.build_source(max(depth - 1, 0))
            values = [Value(self.build_scalar(source.scope, kind, 1), kind) for kind in left.kinds]
        right = build_select(values, source, self.build_where(source, 0))
        row_count = left.estimated_row_count + right.estimated_row_count * operator.startswith("UNION")
        return Select(f"({left.sql}) {operator} ({right.sql})", left.kinds, row_count)
