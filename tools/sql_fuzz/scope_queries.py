"""Random queries whose relations, CTEs, columns and outputs share a few names at every level of nesting."""

import re
from dataclasses import dataclass, field, replace

from sql_fuzz.scope_exprs import RELATION_NAMES, ExprGenerator
from sql_fuzz.scope_model import TABLES, TEXT_NAMES, VALID_TABLES, Column, Context, Groups, Level, Scope

CTE_NAMES = ["q", "q", "t", "u"]
JOINS = ["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
SET_OPERATORS = ["UNION", "UNION ALL", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"]
# Beyond this many relations, a query gets no further join, which bounds its number of rows.
MAX_RELATION_COUNT = 5
DEFAULT_NAME = "?column?"


@dataclass
class Query:
    sql: str
    names: list[str]
    is_single_row: bool = False
    is_ordered: bool = False
    is_plain_select: bool = False


@dataclass
class FromItem:
    sql: str
    scope: Scope
    guarded: list[Column] = field(default_factory=list)
    """The columns that its inner joins show to be valid."""


def format_operand(query: Query) -> str:
    return query.sql if query.is_plain_select else f"({query.sql})"


def generate_query(seed: int) -> Query:
    return QueryGenerator(seed).build_query(Context(), None)


class QueryGenerator(ExprGenerator):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.relation_count = 0
        # By CTE name: the relations in its definition, and those that one more reference adds to the count.
        self.cte_sizes: dict[str, int] = {}
        self.cte_costs: dict[str, int] = {}

    def build_subquery(self, context: Context, types: list[bool], is_scalar: bool = False) -> str:
        return self.build_query(context, types, is_scalar=is_scalar).sql

    def choose_types(self) -> list[bool]:
        return [
            self.choose_type() for _ in range(1 + sum(self.draw_feature("columns", 0.6) for _ in range(2)))
        ]

    def choose_names(self, types: list[bool]) -> list[str]:
        """Return a name for each of `types`. Repetitions are rare."""
        draws = [[self.choose_name(is_text) for is_text in types] for _ in range(3)]
        return max(draws, key=lambda names: len(set(names)))

    def build_query(
        self, context: Context, types: list[bool] | None, is_scalar: bool = False, is_relation: bool = False
    ) -> Query:
        """Without `types`, any columns will do. Predicates of other queries may move into a relation."""
        prefix = ""
        if self.reserve_query("WITH", 0.5 if context.ctes else 0.2):
            prefix, context = self.build_with(context)
        if self.reserve_query("set operation", 0.1):
            query = self.build_set_operation(context, types or self.choose_types())
            keys = [self.choose_output(query.names) for _ in range(self.random.randrange(3))]
            self.add_order(query, keys, is_scalar)
        else:
            query = self.build_select(context, types, is_scalar, is_relation)
        return replace(query, sql=prefix + query.sql, is_plain_select=query.is_plain_select and not prefix)

    def build_with(self, context: Context) -> tuple[str, Context]:
        is_recursive = self.draw_feature("RECURSIVE", 0.6 if context.ctes else 0.01)
        definitions = []
        candidates = CTE_NAMES + list(context.ctes) * 4
        for name in dict.fromkeys(self.random.sample(candidates, 1 + self.reserve_query("second CTE", 0.2))):
            # A hidden CTE with the same columns makes a wrong resolution silent.
            hidden_names = context.ctes.get(name, []) if self.draw_flag(0.7) else []
            types = [hidden_name in TEXT_NAMES for hidden_name in hidden_names] or self.choose_types()
            previous_count = self.relation_count
            body = self.build_query(context, types, is_relation=True)
            self.cte_sizes[name] = max(self.cte_sizes.get(name, 0), self.relation_count - previous_count)
            self.cte_costs[name] = 0
            aliases, names = self.build_column_aliases(body.names, types)
            if hidden_names:
                aliases, names = f"({', '.join(hidden_names)})", hidden_names
            context = replace(context, ctes={name: names, **context.ctes} | {name: names})
            if is_recursive and self.draw_flag(0.7):
                body.sql = f"{format_operand(body)} UNION {self.build_recursive_term(context, name)}"
            option = self.random.choice(["", "", "", "", "MATERIALIZED ", "NOT MATERIALIZED "])
            definitions.append(f"{name}{aliases} AS {option}({body.sql})")
        return f"WITH {'RECURSIVE ' * is_recursive}{', '.join(definitions)} ", context

    def build_recursive_term(self, context: Context, name: str) -> str:
        """Return a query that reads the CTE `name` once, without grouping, as recursion requires."""
        columns = tuple(map(Column, context.ctes[name]))
        context = context.add_level(Level(Scope(columns, ((name, columns),))))
        values = [self.build_value(context, column.is_text, self.expr_depth) for column in columns]
        condition = f" WHERE {self.build_condition(context, 1)}" if self.draw_flag(0.3) else ""
        return f"SELECT {', '.join(values)} FROM {name}{condition}"

    def build_column_aliases(self, names: list[str], types: list[bool]) -> tuple[str, list[str]]:
        """Return the SQL that renames some first columns, and the names of all."""
        if DEFAULT_NAME in names:
            aliases = self.choose_names(types)
        elif self.draw_flag(0.15):
            aliases = self.choose_names(types[: self.random.randint(1, len(types))])
        else:
            return "", names
        return f"({', '.join(aliases)})", aliases + names[len(aliases) :]

    def build_set_operation(self, context: Context, types: list[bool]) -> Query:
        operands = [self.build_query(context, types, is_relation=True) for _ in range(2)]
        texts = map(format_operand, operands)
        return Query(f" {self.random.choice(SET_OPERATORS)} ".join(texts), operands[0].names)

    def choose_output(self, names: list[str]) -> str:
        """Return a position or a name, which sometimes is not an output's."""
        if self.draw_flag(0.1):
            return self.choose_name(self.choose_type())
        index = self.random.randrange(len(names))
        return names[index] if names[index] != DEFAULT_NAME and self.draw_flag(0.6) else str(index + 1)

    def add_order(self, query: Query, keys: list[str], is_scalar: bool) -> None:
        """Order `query` by `keys` and then by all its columns, so that its result is determined."""
        needs_limit = is_scalar and not query.is_single_row
        if not keys and not needs_limit:
            return
        keys = [key + self.random.choice(["", "", " DESC", " NULLS FIRST"]) for key in keys]
        query.sql += f" ORDER BY {', '.join(keys + [str(index + 1) for index in range(len(query.names))])}"
        if needs_limit or self.draw_flag(0.3):
            query.sql += f" LIMIT {1 if is_scalar else 3}{' OFFSET 1' * self.draw_flag(0.15)}"
        query.is_ordered, query.is_plain_select = True, False

    def build_relation(self, context: Context, left: Scope, used_names: list[str]) -> FromItem:
        """`left` is what a LATERAL subquery can read."""
        table = None
        if self.reserve_query("subquery in FROM", 0.3):
            is_lateral = bool(left.columns) and self.draw_flag(0.6)
            types = self.choose_types()
            query = self.build_query(
                context.add_level(Level(left if is_lateral else Scope())), types, False, True
            )
            sql, names = f"{'LATERAL ' * is_lateral}({query.sql})", query.names
        elif self.draw_feature("VALUES", 0.1):
            types = self.choose_types()
            entries = context.add_level(Level(left)).add_level(Level())
            rows = [[self.build_leaf(entries, t) for t in types] for _ in range(self.random.randint(1, 3))]
            values = ", ".join(f"({', '.join(row)})" for row in rows)
            sql, names = f"{'LATERAL ' * bool(left.columns)}(VALUES {values})", [DEFAULT_NAME] * len(types)
        else:
            # The first CTE is the innermost.
            ctes = [*context.ctes, *list(context.ctes)[:1] * 2]
            ctes = [
                name
                for name in ctes
                if self.cte_costs[name] <= max(0, MAX_RELATION_COUNT - self.relation_count)
            ]
            sql = self.random.choice(
                ctes
                if ctes and self.draw_flag(0.7)
                else [name for name in TABLES if name not in context.ctes]
            )
            table = None if sql in context.ctes else sql
            names = TABLES[table][0].split(", ") if table else context.ctes[sql]
            types = [name in TEXT_NAMES for name in names]
        self.relation_count += self.cte_costs[sql] if sql in context.ctes else 1
        if sql in context.ctes:
            self.cte_costs[sql] = self.cte_sizes[sql]
        aliases, names = self.build_column_aliases(names, types)
        columns = tuple(Column(name, is_valid=table in VALID_TABLES) for name in names)
        columns[0].dependents = list(columns[1:]) if table else []
        if sql in RELATION_NAMES and sql not in used_names and not aliases and self.draw_flag(0.6):
            used_names.append(name := sql)
        else:
            name = self.choose_relation_name(used_names)
            sql = f"{sql} {name}{aliases}"
        return FromItem(sql, Scope(columns, ((name, columns),)))

    def choose_relation_name(self, used_names: list[str]) -> str:
        unused_names = [name for name in RELATION_NAMES if name not in used_names]
        used_names.append(
            self.random.choice(unused_names if unused_names and self.draw_flag(0.995) else RELATION_NAMES)
        )
        return used_names[-1]

    def build_joins(self, context: Context, left: Scope, used_names: list[str], count: int) -> FromItem:
        """Return a tree of joins of `count` relations."""
        if count == 1:
            return self.build_relation(context, left, used_names)
        join = self.random.choice(JOINS)
        second_count = 2 if count > 2 and self.draw_flag(0.3) else 1
        first = self.build_joins(context, left, used_names, count - second_count)
        lateral = left + first.scope if join in ("JOIN", "LEFT JOIN") else Scope()
        second = self.build_joins(context, lateral, used_names, second_count)
        if len(second.scope.relations) > 1:
            second.sql = f"({second.sql})"
        joined = self.build_join(context, first, join, second)
        if self.draw_flag(0.06):
            name, columns = self.choose_relation_name(used_names), joined.scope.columns
            return FromItem(f"({joined.sql}) {name}", Scope(columns, ((name, columns),)), joined.guarded)
        return joined

    def build_join(self, context: Context, first: FromItem, join: str, second: FromItem) -> FromItem:
        scope = first.scope + second.scope
        guarded = first.guarded + second.guarded
        sides = [[column.name for column in side.scope.columns] for side in (first, second)]
        common_names = [name for name in dict.fromkeys(sides[0]) if name in sides[1]]
        unique_names = [name for name in common_names if (sides[0] + sides[1]).count(name) == 2]
        if self.draw_flag(0.15 if common_names == unique_names else 0.01):
            sql, names = f"{first.sql} NATURAL {join} {second.sql}", common_names
        elif unique_names and self.draw_flag(0.5):
            names = self.random.sample(unique_names, self.random.choice([1, 1, len(unique_names)]))
            sql = f"{first.sql} {join} {second.sql} USING ({', '.join(names)})"
        else:
            condition, equal_columns = self.build_join_condition(context.add_level(Level(scope)), first.scope)
            if join == "JOIN" and any(column.is_valid for column in equal_columns):
                guarded += equal_columns
            return FromItem(f"{first.sql} {join} {second.sql} ON {condition}", scope, guarded)
        merged = [column for column in scope.columns if column.name in names]
        if join == "JOIN":
            guarded += [c for c in merged if any(other.is_valid and other.name == c.name for other in merged)]
        columns = (*map(Column, names), *(column for column in scope.columns if column not in merged))
        return FromItem(sql, Scope(columns, scope.relations), guarded)

    def build_join_condition(self, context: Context, first: Scope) -> tuple[str, list[Column]]:
        """Return a condition, and the two columns that it makes equal, if any."""
        index, first_columns = len(context.levels) - 1, first.list_columns()
        left = self.choose_reference(context, lambda c: not c.is_text and c in first_columns, index)
        right = self.choose_reference(context, lambda c: not c.is_text and c not in first_columns, index)
        if left is None or right is None or self.draw_flag(0.15):
            return self.build_condition(context, 1), []
        residual = f" AND {self.build_condition(context, 1)}" if self.draw_flag(0.25) else ""
        return f"{left[0]} = {right[0]}{residual}", [left[1], right[1]]

    def build_rows(self, context: Context, is_relation: bool) -> tuple[str, Context]:
        """Return FROM and WHERE, and the context of the clauses that follow them."""
        items: list[FromItem] = []
        used_names: list[str] = []
        scope = Scope()
        shapes = [[2], [2], [2], [1, 1], [3], [1, 2], [2, 1]]
        has_from = not context.levels or not self.draw_feature("no FROM", 0.35)
        has_joins = self.draw_feature("joins", 0.6) and self.relation_count < MAX_RELATION_COUNT
        for count in self.random.choice(shapes) if has_joins else [1] * has_from:
            items.append(self.build_joins(context, scope, used_names, count))
            scope += items[-1].scope
        context = context.add_level(Level(scope))
        # These guards may be applied after a predicate that reads their column, also in PostgreSQL.
        late_guarded = [column for item in items for column in item.guarded]
        conditions = []
        for _ in range(sum(self.draw_feature("WHERE", 0.3) for _ in range(2))):
            is_simple = self.draw_flag(0.5)
            if self.draw_flag(0.5) and (guard := self.build_guard(context, is_simple)):
                conditions.append(guard[0])
                late_guarded.append(guard[1])
                context = context.add_guarded([guard[1]] * is_simple)
            else:
                conditions.append(self.build_condition(context, self.expr_depth))
        sql = f" FROM {', '.join(item.sql for item in items)}" if items else ""
        sql += f" WHERE {' AND '.join(conditions)}" if conditions else ""
        return sql, context if is_relation else context.add_guarded(late_guarded)

    def choose_groups(self, rows: Context, is_nested: bool) -> Groups:
        """A nested query has no constant key: in a UNION, PostgreSQL 15 never sets one to NULL."""
        groups = Groups()
        for _ in range(self.random.choice([0, 0, 1, 1, 2, 3])):
            reference = self.choose_reference(rows, lambda _: True, len(rows.levels) - 1)
            is_text = self.choose_type()
            if reference is None or self.draw_feature("literal", 0.2):
                groups.key_exprs += [] if is_nested else [(self.build_literal(is_text), is_text)]
            elif self.draw_flag(0.25):
                operand = self.build_value(replace(rows, allows_unknown_name=False), reference[1].is_text, 1)
                groups.key_exprs.append((f"greatest({reference[0]}, {operand})", reference[1].is_text))
            else:
                groups.key_columns.append(reference[1])
                groups.key_exprs.append((reference[0], reference[1].is_text))
        return groups

    def build_group_by(self, groups: Groups, values: list[str], names: list[str]) -> str:
        """Write each key as its expression, or as the names or positions of outputs that have its value."""
        keys = []
        for sql, _ in groups.key_exprs:
            indexes = [index for index, value in enumerate(values) if value == sql and self.draw_flag(0.8)]
            for index in indexes:
                keys.append(
                    names[index] if names[index] != DEFAULT_NAME and self.draw_flag(0.4) else str(index + 1)
                )
            if not indexes:
                keys.append(sql if sql[0].isalpha() else f"greatest({sql})")
        self.random.shuffle(keys)
        # PostgreSQL 15 evaluates a repeated key again if it has a subquery or an outer aggregate.
        if any(re.search("SELECT|min|max|count", sql) for sql, _ in groups.key_exprs):
            return f" GROUP BY {', '.join(keys)}"
        elements = []
        while keys:
            count = self.random.randint(1, len(keys))
            elements.append(self.build_grouping_element(keys[:count]))
            keys = keys[count:]
        return f" GROUP BY {', '.join(elements)}" if elements else ""

    def build_grouping_element(self, keys: list[str]) -> str:
        if self.draw_flag(0.4):
            return ", ".join(keys)
        if len(keys) > 1 and self.draw_flag(0.25):
            keys = [f"({keys[0]}, {keys[1]})", *keys[self.random.randint(1, 2) :]]
        form = self.random.choice(["ROLLUP", "CUBE", "GROUPING SETS"])
        if form == "GROUPING SETS":
            keys = keys + self.random.choice([[], [], ["()"], [f"ROLLUP ({keys[-1]})"]])
        return f"{form} ({', '.join(keys)})"

    def build_select(
        self, context: Context, types: list[bool] | None, is_scalar: bool, is_relation: bool
    ) -> Query:
        outer_guarded = context.guarded
        clauses, context = self.build_rows(context, is_relation)
        scope = context.levels[-1].scope
        groups = (
            self.choose_groups(context, types is not None)
            if scope.columns and self.draw_feature("groups", 0.45)
            else None
        )
        context = replace(
            context, levels=(*context.levels[:-1], Level(scope, groups, context.guarded)), allows_window=True
        )
        if groups:
            # A group may have no rows, so WHERE does not protect the columns of outer queries.
            context = replace(context, guarded=outer_guarded | context.guarded & set(groups.key_columns))
        allows_wildcard = types is None and groups is None
        types = types or self.choose_types()
        values, unknown_names = [], []
        for is_text in types:
            start = len(self.unknown_names)
            values.append(self.build_value(context, is_text, self.expr_depth))
            unknown_names.append(set(self.unknown_names[start:]))
        names, items = self.choose_names(types), []
        for index, is_text in enumerate(types):
            # An unknown name that is an earlier output's is an extension.
            if unknown_names[index] & set(names[:index]):
                known_context = replace(context, allows_unknown_name=False)
                values[index] = self.build_value(known_context, is_text, self.expr_depth)
            value = values[index]
            if value.replace(".", "").isalpha() and self.draw_flag(0.5):
                names[index] = value[-1]
                items.append(value)
            elif not value.lstrip("(").startswith(("SELECT", "WITH")) and self.draw_flag(0.2):
                names[index] = DEFAULT_NAME
                items.append(value)
            else:
                items.append(f"{value} AS {names[index]}")
        if allows_wildcard and self.draw_flag(0.25):
            relation, columns = self.random.choice([("", scope.columns), *scope.relations[:2]])
            items.append(f"{relation}.*".lstrip("."))
            names += [column.name for column in columns]
        # In the remaining clauses, an unknown name that is an output's is an extension.
        context = replace(context, allows_unknown_name=False)
        if groups:
            clauses += self.build_group_by(groups, values, names)
            if self.draw_flag(0.3):
                having = replace(context, allows_window=False, guarded=frozenset())
                clauses += f" HAVING {self.build_condition(having, self.expr_depth)}"
        distinct = self.random.choice([""] * 12 + ["DISTINCT ", "DISTINCT ON"])
        keys = [
            self.choose_output(names)
            if self.draw_flag(0.95 if distinct == "DISTINCT " else 0.65)
            else f"abs({self.build_value(context, False, 1)})"
            for _ in range(self.random.choice([0, 0, 0, 1, 2]))
        ]
        # PostgreSQL 15 does not sort by a constant or a repeated value, even where a grouping set omits it.
        resolved = {sql: column for sql, column, _ in context.list_references()}
        has_repetition = len({resolved.get(value, value) for value in values}) < len(values)
        key_exprs = [sql for sql, _ in groups.key_exprs] if groups else []
        if any(has_repetition or (sql in values and not sql[0].isalpha()) for sql in key_exprs):
            distinct, keys = "", []
        # Sorting by one of two equal quoted literals gives it a type, after which their name is ambiguous.
        literals = [item for item in items if item.startswith("'")]
        keys = keys if len(set(literals)) == len(literals) else []
        if distinct == "DISTINCT ON":
            distinct = f"DISTINCT ON ({', '.join(keys[self.random.randrange(2) :: -1])}) " if keys else ""
        is_single_row = not scope.columns or bool(groups and groups.has_aggregate and not groups.key_exprs)
        query = Query(
            f"SELECT {distinct}{', '.join(items)}{clauses}", names, is_single_row, is_plain_select=True
        )
        self.add_order(query, keys, is_scalar)
        return query
