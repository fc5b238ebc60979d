"""A seeded generator of queries over `harness.random_tables`, each with exactly one right answer."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import count

from harness.random_tables import LONG_PREFIX

NUMBER, TEXT = "number", "text"
TABLE_COLUMNS = {NUMBER: ["id", "k", "k", "j", "j", "n", "wide", "d"], TEXT: ["s"]}
TABLES = ["a", "a", "a", "b", "b", "b", "c", "c", "c", "c", "empty"]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]


@dataclass(frozen=True)
class Column:
    sql: str
    kind: str


@dataclass(frozen=True)
class Scope:
    own: Sequence[Column]
    outer: Sequence[Column]
    depth: int
    """How many more levels of queries may be nested."""


class QueryGenerator:
    """`generate_query` returns one query; `features` then names the constructs that it uses."""

    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)
        self.features: set[str] = set()
        self.numbers = count()
        self.ctes: dict[str, list[str]] = {}

    def choose(self, **options: tuple[float, Callable[[], str]]) -> str:
        """Draw one of the weighted `options`, and record its name as a feature."""
        [name] = self.rng.choices(list(options), [weight for weight, _ in options.values()])
        self.features.add(name)
        return options[name][1]()

    def draw_kinds(self) -> list[str]:
        return [NUMBER, *self.rng.choices([NUMBER, NUMBER, TEXT], k=self.rng.randint(0, 2))]

    def generate_query(self) -> str:
        definitions = []
        for index in range(self.rng.choice([0, 0, 1, 2])):
            kinds = self.draw_kinds()
            definitions.append(f"w{index} AS ({self.build_query(kinds, [], 1)})")
            self.ctes[f"w{index}"] = kinds
        body = self.build_query(self.draw_kinds(), [], self.rng.randint(1, 2))
        return f"WITH {', '.join(definitions)} {body}" if definitions else body

    def build_query(self, kinds: list[str], outer: Sequence[Column], depth: int) -> str:
        def build_set_operation(operator: str) -> str:
            left, right = (self.build_query(kinds, outer, depth - 1) for _ in range(2))
            return f"SELECT * FROM ({left}) r{next(self.numbers)} {operator} {self.rng.choice(['', 'ALL'])} ({right})"

        def build_limit() -> str:
            order = ", ".join(f"{index + 1} {self.draw_direction()}" for index in range(len(kinds)))
            limit = f"LIMIT {self.rng.randint(0, 12)} OFFSET {self.rng.choice([0, 0, 2])}"
            return f"{self.build_select(kinds, outer, depth)} ORDER BY {order} {limit}"

        weight = 1 if depth > 0 else 0
        return self.choose(
            select=(16, lambda: self.build_select(kinds, outer, depth)),
            limit=(2, build_limit),
            union=(weight, lambda: build_set_operation("UNION")),
            intersect=(weight, lambda: build_set_operation("INTERSECT")),
            except_=(weight, lambda: build_set_operation("EXCEPT")),
        )

    def draw_direction(self) -> str:
        return f"{self.rng.choice(['ASC', 'DESC'])} NULLS {self.rng.choice(['FIRST', 'LAST'])}"

    def build_factor(self, outer: Sequence[Column], depth: int) -> tuple[str, list[Column]]:
        alias = f"r{next(self.numbers)}"
        if self.ctes and self.rng.random() < 0.4:
            self.features.add("cte")
            source, kinds = self.rng.choice(list(self.ctes.items()))
        elif depth > 0 and self.rng.random() < 0.3:
            self.features.add("derived_table")
            kinds = self.draw_kinds()
            source = f"({self.build_query(kinds, outer, depth - 1)})"
        else:
            columns = [
                Column(f"{alias}.{name}", kind) for kind in TABLE_COLUMNS for name in TABLE_COLUMNS[kind]
            ]
            return f"{self.rng.choice(TABLES)} {alias}", columns
        return f"{source} {alias}", [Column(f"{alias}.c{index}", kind) for index, kind in enumerate(kinds)]

    def build_from(self, outer: Sequence[Column], depth: int) -> tuple[str, list[Column]]:
        sql, columns = self.build_factor(outer, depth)
        for _ in range(self.rng.choice([0, 0, 1, 1, 2] if depth > 0 else [0, 0, 1])):
            kind = self.rng.choice(["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "LATERAL"])
            self.features.add(f"{kind.lower()}_join")
            # DuckDB refuses correlated inputs and conditions in most outer joins.
            visible = {"INNER": outer, "LATERAL": [*columns, *outer]}.get(kind, [])
            right, right_columns = self.build_factor(visible, depth)
            if kind == "LATERAL":
                kind, right = "INNER", f"LATERAL {right}" if right.startswith("(") else right
            terms = [self.build_comparison(columns, right_columns) for _ in range(self.rng.choice([1, 1, 2]))]
            columns = [*columns, *right_columns]
            if self.rng.random() < 0.3:
                terms.append(self.build_predicate(Scope(columns, [], 0)))
            sql = f"{sql} {kind} JOIN {right} ON {' AND '.join(terms)}"
        return sql, columns

    def build_comparison(self, left: Sequence[Column], right: Sequence[Column]) -> str:
        first = self.rng.choice(
            [column for column in left if any(other.kind == column.kind for other in right)]
        )
        second = self.rng.choice([column for column in right if column.kind == first.kind])
        operator = self.rng.choice([*["="] * 12, "IS NOT DISTINCT FROM", "<", "<>"])
        return f"({first.sql} {operator} {second.sql})"

    def build_select(
        self, kinds: list[str], outer: Sequence[Column], depth: int, is_scalar: bool = False
    ) -> str:
        source, columns = self.build_from(outer, depth)
        scope = Scope(columns, outer, depth)
        terms = [self.build_predicate(scope) for _ in range(self.rng.choice([0, 0, 1, 1, 2]))]
        if outer and self.rng.random() < 0.8:
            self.features.add("correlation")
            terms.append(self.build_comparison(columns, outer))
        clauses = f"FROM {source} WHERE {' AND '.join(terms) or 'true'}"

        def name_outputs(outputs: list[str]) -> str:
            return ", ".join(f"{output} AS c{index}" for index, output in enumerate(outputs))

        def build_plain(prefix: str) -> str:
            return (
                f"SELECT {prefix} {name_outputs([self.build_value(kind, scope) for kind in kinds])} {clauses}"
            )

        def build_grouping(template: str) -> str:
            keys = list(dict.fromkeys(self.rng.choices(columns, k=2))) if template else []
            outputs = []
            for kind in kinds:
                usable = [key.sql for key in keys if key.kind == kind and self.rng.random() < 0.5]
                outputs.append(usable[0] if usable else self.build_aggregate(kind, columns))
            having = f"HAVING {self.build_aggregate(NUMBER, columns)} > 1" if self.rng.random() < 0.2 else ""
            group_by = template.format(", ".join(key.sql for key in keys))
            return f"SELECT {name_outputs(outputs)} {clauses} {group_by} {having}"

        def build_windowed() -> str:
            outputs = [
                self.build_window(kinds[0], columns),
                *(self.build_value(kind, scope) for kind in kinds[1:]),
            ]
            return f"SELECT {name_outputs(outputs)} {clauses}"

        if is_scalar:
            return build_grouping("")
        # DuckDB omits the empty grouping set's row in a correlated subquery.
        set_weight = 0 if outer else 0.5
        return self.choose(
            projection=(8, lambda: build_plain("")),
            distinct=(1, lambda: build_plain("DISTINCT")),
            group_by=(3, lambda: build_grouping("GROUP BY {}")),
            scalar_aggregate=(1, lambda: build_grouping("")),
            rollup=(set_weight, lambda: build_grouping("GROUP BY ROLLUP ({})")),
            cube=(set_weight, lambda: build_grouping("GROUP BY CUBE ({})")),
            window=(2, build_windowed),
        )

    def draw_column(self, kind: str, columns: Sequence[Column]) -> str:
        usable = [column.sql for column in columns if column.kind == kind]
        return self.rng.choice(usable) if usable else f"CAST({columns[0].sql} IS NULL AS text)"

    def build_aggregate(self, kind: str, columns: Sequence[Column]) -> str:
        value, order = self.draw_column(kind, columns), self.draw_direction()
        is_number = kind == NUMBER
        call = self.choose(
            extreme=(3, lambda: f"{self.rng.choice(['min', 'max'])}({value})"),
            count_rows=(2 * is_number, lambda: "count(*)"),
            sum_or_count=(3 * is_number, lambda: f"{self.rng.choice(['sum', 'count'])}({value})"),
            distinct_aggregate=(
                2 * is_number,
                lambda: f"{self.rng.choice(['sum', 'count'])}(DISTINCT {value})",
            ),
            percentile=(0.5, lambda: f"percentile_disc(0.5) WITHIN GROUP (ORDER BY {value})"),
            string_agg=(not is_number, lambda: f"string_agg({value}, '|' ORDER BY {value} {order})"),
        )
        if self.rng.random() < 0.15:
            self.features.add("filter")
            return f"{call} FILTER (WHERE {self.build_predicate(Scope(columns, [], 0))})"
        return call

    def build_window(self, kind: str, columns: Sequence[Column]) -> str:
        value = self.draw_column(kind, columns)
        partition = self.rng.choice(["", f"PARTITION BY {self.rng.choice(columns).sql}"])
        ties = f"{partition} ORDER BY {self.draw_column(NUMBER, columns)} {self.draw_direction()}"
        # Only identical rows are peers, so their order does not show.
        total = f"{ties}, {', '.join(f'{column.sql} NULLS LAST' for column in columns)}"
        extreme = f"{self.rng.choice(['min', 'max', *['sum', 'count'] * (kind == NUMBER)])}({value})"
        return self.choose(
            rank=(kind == NUMBER, lambda: f"{self.rng.choice(['rank', 'dense_rank'])}() OVER ({ties})"),
            row_number=(kind == NUMBER, lambda: f"row_number() OVER ({total})"),
            lag_or_lead=(1, lambda: f"{self.rng.choice(['lag', 'lead'])}({value}, 2) OVER ({total})"),
            whole_partition=(1, lambda: f"{extreme} OVER ({partition})"),
            running_frame=(1, lambda: f"{extreme} OVER ({ties})"),
            rows_frame=(1, lambda: f"{extreme} OVER ({total} ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)"),
            range_frame=(1, lambda: f"{extreme} OVER ({ties} RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING)"),
        )

    def build_literal(self, kind: str) -> str:
        if kind == NUMBER:
            return str(self.rng.randint(0, 6))
        return f"CAST('{self.rng.choice(['', 'x', 'xa', LONG_PREFIX])}' AS text)"

    def build_value(self, kind: str, scope: Scope) -> str:
        def build_operand() -> str:
            return self.build_value(kind, Scope(scope.own, scope.outer, scope.depth * self.rng.randint(0, 1)))

        def build_subquery() -> str:
            return (
                f"({self.build_select([kind], [*scope.own, *scope.outer], scope.depth - 1, is_scalar=True)})"
            )

        return self.choose(
            column=(20, lambda: self.draw_column(kind, scope.own)),
            outer_column=(2 * bool(scope.outer), lambda: self.draw_column(kind, scope.outer)),
            literal=(1, lambda: self.build_literal(kind)),
            arithmetic=(2 * (kind == NUMBER), lambda: f"({build_operand()} + {build_operand()})"),
            coalesce=(1, lambda: f"coalesce({build_operand()}, {self.build_literal(kind)})"),
            case=(1, lambda: f"CASE WHEN {self.build_predicate(scope)} THEN {build_operand()} END"),
            scalar_subquery=(2 * (scope.depth > 0), build_subquery),
        )

    def build_predicate(self, scope: Scope) -> str:
        kind, operator = self.rng.choice([NUMBER, NUMBER, NUMBER, TEXT]), self.rng.choice(COMPARISONS)
        negation, weight = self.rng.choice(["", "NOT"]), 2 * (scope.depth > 0)

        def build_value() -> str:
            return self.build_value(kind, scope)

        def build_subquery() -> str:
            outer = self.rng.choice([[], [*scope.own, *scope.outer], [*scope.own, *scope.outer]])
            return f"({self.build_query([kind], outer, scope.depth - 1)})"

        def build_connective(connective: str) -> str:
            return f"{negation} ({self.build_predicate(scope)} {connective} {self.build_predicate(scope)})"

        predicate = self.choose(
            comparison=(3, lambda: f"{build_value()} {operator} {build_value()}"),
            constant_comparison=(5, lambda: f"{build_value()} {operator} {self.build_literal(kind)}"),
            is_null=(2, lambda: f"{build_value()} IS {negation} NULL"),
            is_unknown=(0.5, lambda: f"{self.build_predicate(scope)} IS {negation} NULL"),
            or_=(1.5, lambda: build_connective("OR")),
            and_=(0.7, lambda: build_connective("AND")),
            exists=(weight, lambda: f"{negation} EXISTS {build_subquery()}"),
            in_subquery=(weight, lambda: f"{build_value()} {negation} IN {build_subquery()}"),
            any_or_all=(
                weight / 2,
                lambda: f"{build_value()} {operator} {self.rng.choice(['ANY', 'ALL'])} {build_subquery()}",
            ),
        )
        return f"({predicate})"
