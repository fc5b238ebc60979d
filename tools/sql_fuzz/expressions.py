"""Random scalar, aggregate and window expressions that mean the same in PostgreSQL and DuckDB."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from random import Random

from sql_fuzz.tables import Kind, format_label

COMPARISONS = ("=", "<>", "<", "<=", ">", ">=")
EXACT_KINDS = (Kind.INTEGER, Kind.DECIMAL)
ORDERED_KINDS = (Kind.INTEGER, Kind.DECIMAL, Kind.FLOAT, Kind.TEXT, Kind.DATE)


@dataclass(frozen=True)
class Value:
    sql: str
    kind: Kind


Scope = Sequence[Value]


class ExpressionGenerator:
    def __init__(self, random: Random) -> None:
        self.random = random
        self.features: set[str] = set()

    def draw_chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def choose_feature(self, group: str, names: Sequence[str]) -> str:
        name = self.random.choice(names)
        self.features.add(f"{group}: {name}")
        return name

    def sample_values(self, scope: Scope, min_count: int, max_count: int) -> list[Value]:
        return self.random.sample(scope, min(len(scope), self.random.randint(min_count, max_count)))

    def build_literal(self, kind: Kind) -> str:
        key = self.random.randrange(20)
        return {
            Kind.INTEGER: str(key),
            Kind.DECIMAL: str(key / 2),
            Kind.FLOAT: f"CAST({key / 4} AS double precision)",
            Kind.TEXT: f"CAST('{format_label(key)}' AS text)",
            Kind.DATE: f"DATE '2026-02-{key + 1:02}'",
            Kind.BOOLEAN: "true" if key % 2 else "false",
        }[kind]

    def choose_column(self, scope: Scope, kind: Kind) -> str:
        """Return a column of `kind`, or a literal if `scope` has none."""
        columns = [value.sql for value in scope if value.kind == kind]
        return self.random.choice(columns) if columns else self.build_literal(kind)

    def build_scalar(self, scope: Scope, kind: Kind, depth: int = 2) -> str:
        if depth == 0 or self.draw_chance(0.65):
            return self.choose_column(scope, kind)
        if kind == Kind.BOOLEAN:
            return self.build_predicate(scope, depth - 1)

        def build(operand_kind: Kind = kind) -> str:
            return self.build_scalar(scope, operand_kind, depth - 1)

        templates: list[Callable[[], str]] = [
            lambda: f"coalesce({build()}, {self.build_literal(kind)})",
            lambda: f"nullif({build()}, {self.build_literal(kind)})",
            lambda: f"CASE WHEN {self.build_predicate(scope, 0)} THEN {build()} ELSE {build()} END",
            lambda: f"CASE WHEN {self.build_predicate(scope, 0)} THEN {build()} END",
            lambda: f"{self.random.choice(('greatest', 'least'))}({build()}, {build()})",
        ]
        specific: dict[Kind, list[Callable[[], str]]] = {
            Kind.INTEGER: [
                lambda: f"(CAST({build()} AS bigint) {self.random.choice('+-')} {build()})",
                lambda: f"({build()} % {self.random.randint(2, 9)})",
                lambda: f"length({build(Kind.TEXT)})",
                lambda: f"CAST(extract(day FROM {build(Kind.DATE)}) AS integer)",
                lambda: f"CAST({build(Kind.DECIMAL)} AS bigint)",
            ],
            Kind.DECIMAL: [lambda: f"({build()} - {build()})", lambda: f"round({build()} * 1.5, 1)"],
            Kind.FLOAT: [lambda: f"({build()} + {build()})", lambda: f"abs({build()} - 2)"],
            Kind.TEXT: [
                lambda: f"right({build()}, 2)",
                lambda: f"({build()} || 'x')",
                lambda: f"upper({build()})",
            ],
            Kind.DATE: [lambda: f"({build()} + 3)", lambda: f"CAST(date_trunc('week', {build()}) AS date)"],
        }
        return self.random.choice(templates + specific[kind])()

    def build_predicate(self, scope: Scope, depth: int = 1) -> str:
        if depth > 0 and self.draw_chance(0.4):
            left, right = (self.build_predicate(scope, depth - 1) for _ in range(2))
            return self.random.choice(
                (f"({left} AND {right})", f"({left} OR {right})", f"(NOT {left} OR {right})")
            )
        kind = self.random.choice(scope).kind
        value, other = self.build_scalar(scope, kind, depth), self.choose_column(scope, kind)
        if other == value and self.draw_chance(0.9):
            other = self.build_literal(kind)
        low, high = sorted((self.build_literal(kind), self.build_literal(kind)))
        negation = self.random.choice(("", "NOT "))
        tests = [
            f"{value} {self.random.choice(COMPARISONS)} {low}",
            f"{value} {self.random.choice(('<>', '<', '>'))} {high}",
            f"{value} {self.random.choice(COMPARISONS)} {other}",
            f"{value} IS {negation}NULL",
            f"{value} IS {negation}DISTINCT FROM {other}",
            f"{value} {negation}BETWEEN {low} AND {high}",
            f"{value} {negation}IN ({low}, {high}, {self.random.choice((other, low, 'NULL'))})",
        ]
        if kind == Kind.TEXT:
            tests.append(f"{value} {negation}LIKE '%prefix/{self.random.randrange(5)}%'")
        return f"({self.random.choice(tests)})"

    def build_order(self, values: Scope) -> str:
        directions = ("ASC NULLS LAST", "ASC NULLS FIRST", "DESC NULLS LAST", "DESC NULLS FIRST")
        return ", ".join(f"{value.sql} {self.random.choice(directions)}" for value in values)

    def build_total_order(self, scope: Scope) -> str:
        """Only identical rows tie in this order."""
        return self.build_order(self.random.sample(scope, len(scope)))

    def build_aggregate(self, scope: Scope, window: str = "") -> Value:
        """With `window`, an OVER clause, return an aggregate window function."""
        names = ["count(*)", "count", "sum", "avg", "min", "max", "bool_and", "bool_or"]
        if "BETWEEN" not in window:
            names += ["count(DISTINCT)", "sum(DISTINCT)"]
        if not window:
            names += ["count(DISTINCT row)", "percentile_cont", "percentile_disc", "string_agg"]
        name = self.choose_feature("window" if window else "aggregate", names)
        suffix = window
        if self.draw_chance(0.15):
            self.features.add("aggregate: FILTER")
            suffix = f" FILTER (WHERE {self.build_predicate(scope, 0)}){window}"
        function, distinct = name.partition("(")[0], "DISTINCT " if "DISTINCT" in name else ""
        kind = self.random.choice(
            {
                "sum": (*EXACT_KINDS, Kind.FLOAT),
                "avg": (Kind.INTEGER,),
                "percentile_cont": (Kind.INTEGER,),
                "bool_and": (Kind.BOOLEAN,),
                "bool_or": (Kind.BOOLEAN,),
                "string_agg": (Kind.TEXT,),
            }.get(function, ORDERED_KINDS)
        )
        argument = "*" if name == "count(*)" else self.build_scalar(scope, kind, 1)
        if name == "count(DISTINCT row)":
            argument = f"({argument}, {self.random.choice(scope).sql})"
        call = f"{function}({distinct}{argument}){suffix}"
        match function:
            case "count":
                return Value(call, Kind.INTEGER)
            case "sum" if kind == Kind.INTEGER:
                return Value(f"CAST({call} AS bigint)", kind)
            case "avg":
                # DuckDB's mean is a float, so the two agree only after rounding.
                return Value(f"CAST(floor(avg({argument} % 1000){suffix} * 64) AS bigint)", kind)
            case "percentile_cont" | "percentile_disc":
                fraction = self.random.choice((0, 0.25, 0.5, 1))
                if function == "percentile_cont":
                    argument, kind = f"CAST({argument} % 1000 AS double precision)", Kind.FLOAT
                return Value(f"{function}({fraction}) WITHIN GROUP (ORDER BY {argument}){suffix}", kind)
            case "string_agg":
                return Value(
                    f"md5(string_agg(right({argument}, 3), ',' ORDER BY right({argument}, 3)){suffix})", kind
                )
        return Value(call, kind)

    def build_frame(self, unit: str) -> str:
        first, second = sorted(self.random.randint(0, 4) for _ in range(2))
        starts = ("UNBOUNDED PRECEDING", f"{second} PRECEDING", "CURRENT ROW")
        ends = ("UNBOUNDED FOLLOWING", f"{first} FOLLOWING", "CURRENT ROW")
        bounds = [(start, end) for start in starts for end in ends]
        bounds += [
            (f"{second} PRECEDING", f"{first} PRECEDING"),
            (f"{first} FOLLOWING", f"{second} FOLLOWING"),
        ]
        start, end = self.random.choice(bounds)
        return f"{unit} BETWEEN {start} AND {end}"

    def build_window_function(self, scope: Scope, may_break_ties: bool) -> Value:
        """Two functions that both tell identical rows apart could pair their values in either way."""
        keys = self.sample_values(scope, 0, 2)
        partition = "PARTITION BY " + ", ".join(key.sql for key in keys) if keys else ""
        forms = ["ranking", "whole partition", "running", "RANGE frame"]
        form = self.choose_feature(
            "window", forms + ["ROWS frame", "position", "offset", "value"] * may_break_ties
        )
        order, total_order = self.build_order(self.sample_values(scope, 1, 2)), self.build_total_order(scope)
        value = self.random.choice(scope)
        match form:
            case "ranking":
                name = self.choose_feature("window", ("rank", "dense_rank", "percent_rank", "cume_dist"))
                call = f"{name}() OVER ({partition} ORDER BY {order})"
                return Value(
                    call if name in ("rank", "dense_rank") else f"CAST(floor({call} * 4096) AS bigint)",
                    Kind.INTEGER,
                )
            case "whole partition":
                return self.build_aggregate(scope, f" OVER ({partition})")
            case "running":
                return self.build_aggregate(scope, f" OVER ({partition} ORDER BY {order})")
            case "RANGE frame":
                kind = self.random.choice(EXACT_KINDS)
                order = self.build_order([Value(f"({self.choose_column(scope, kind)} + 0)", kind)])
                return self.build_aggregate(
                    scope, f" OVER ({partition} ORDER BY {order} {self.build_frame('RANGE')})"
                )
            case "ROWS frame":
                return self.build_aggregate(
                    scope, f" OVER ({partition} ORDER BY {total_order} {self.build_frame('ROWS')})"
                )
            case "position":
                call = self.choose_feature("window", ("row_number()", "ntile(7)"))
                return Value(f"{call} OVER ({partition} ORDER BY {total_order})", Kind.INTEGER)
            case "offset":
                name = self.choose_feature("window", ("lag", "lead"))
                call = f"{name}({value.sql}, {self.random.randint(0, 3)})"
                return Value(f"{call} OVER ({partition} ORDER BY {total_order})", value.kind)
        name = self.choose_feature("window", ("first_value", "last_value", "nth_value"))
        call = f"{name}({value.sql}{', 2' if name == 'nth_value' else ''})"
        return Value(
            f"{call} OVER ({partition} ORDER BY {total_order} {self.build_frame('ROWS')})", value.kind
        )
