"""Random expressions over nested scopes. One that can fail reads only a column that a guard protects."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import replace
from random import Random

from sql_fuzz.scope_model import INTEGER_NAMES, TEXT_NAMES, VALID_TABLES, Column, Context, Groups, Level

RELATION_NAMES = ["t", "u", "v", "q", "p"]
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]


class ExprGenerator(ABC):
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.query_budget = self.random.choice([0, 1, 1, 2, 2, 2, 3, 3, 4, 5])
        self.expr_depth = self.random.choice([1, 1, 2, 2, 3])
        self.feature_weights: dict[str, int] = {}
        # The names that were drawn without regard to their scope, in order.
        self.unknown_names: list[str] = []

    @abstractmethod
    def build_subquery(self, context: Context, types: list[bool], is_scalar: bool = False) -> str:
        """Return a query with a text or integer column for each of `types`."""

    def draw_flag(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_feature(self, feature: str, probability: float) -> bool:
        """Each query lacks some features and has much of others, so that rare combinations occur."""
        if feature not in self.feature_weights:
            self.feature_weights[feature] = self.random.choice([0, 0, 1, 1, 8])
        weight = self.feature_weights[feature] * probability
        return self.draw_flag(weight / (weight + 1 - probability))

    def reserve_query(self, feature: str, probability: float) -> bool:
        """Decide whether to nest one more query."""
        is_reserved = self.query_budget > 0 and self.draw_feature(feature, probability)
        self.query_budget -= is_reserved
        return is_reserved

    def choose_name(self, is_text: bool) -> str:
        return self.random.choice(TEXT_NAMES if is_text else INTEGER_NAMES)

    def choose_type(self) -> bool:
        return self.draw_feature("text", 0.3)

    def choose_reference(
        self, context: Context, accept: Callable[[Column], bool], level_index: int | None = None
    ) -> tuple[str, Column] | None:
        references = [
            (sql, column)
            for sql, column, index in context.list_references()
            if accept(column) and level_index in (None, index)
        ]
        return self.random.choice(references) if references else None

    def build_literal(self, is_text: bool) -> str:
        return self.random.choice(["'all'", "'all'", "'1'", "'x'"] if is_text else ["0", "1", "1", "2", "3"])

    def build_leaf(self, context: Context, is_text: bool) -> str:
        if context.allows_unknown_name and self.draw_flag(0.003):
            qualifier = self.random.choice(["", f"{self.random.choice(RELATION_NAMES)}."])
            self.unknown_names.append(qualifier + self.choose_name(is_text))
            return self.unknown_names[-1]
        groups = context.levels[-1].groups
        keys = [sql for sql, is_text_key in groups.key_exprs if is_text_key == is_text] if groups else []
        if keys and self.draw_flag(0.4):
            return self.random.choice(keys)
        reference = self.choose_reference(context, lambda column: column.is_text == is_text)
        return (
            reference[0]
            if reference and not self.draw_feature("literal", 0.15)
            else self.build_literal(is_text)
        )

    def build_value(self, context: Context, is_text: bool, depth: int) -> str:
        """Return a value from a finite set, so that a recursive UNION ends."""
        if not is_text and context.guarded and self.draw_flag(0.5) and (value := self.build_partial(context)):
            return value
        if value := self.build_aggregate(context, is_text, depth - 1):
            return value
        if self.reserve_query("scalar subquery", 0.3):
            return f"({self.build_subquery(context, [is_text], is_scalar=True)})"
        if depth > 0 and not is_text and self.draw_feature("condition as a value", 0.1):
            return f"({self.build_condition(context, depth - 1)})::int * 2"
        if depth <= 0 or self.draw_flag(0.4):
            return self.build_leaf(context, is_text)
        if context.allows_window and self.draw_feature("window", 0.1):
            return self.build_window(
                replace(context, allows_window=False, guarded=context.guarded & context.levels[-1].guarded),
                is_text,
            )

        def build_operand(operand_context: Context = context) -> str:
            return self.build_value(operand_context, is_text, depth - 1)

        if self.draw_feature("CASE guard", 0.45) and (guard := self.build_guard(context)):
            guarded = build_operand(context.add_guarded([guard[1]]))
            literal = self.build_literal(is_text)
            return self.random.choice(
                [
                    f"CASE WHEN {guard[0]} THEN {guarded} END",
                    f"CASE WHEN ({guard[0]}) IS NOT TRUE THEN {literal} WHEN true THEN {guarded} END",
                    f"coalesce(CASE WHEN {guard[0]} THEN NULL ELSE {literal} END, {guarded})",
                ]
            )
        match self.random.randrange(4):
            case 0:
                condition = self.build_condition(context, depth - 1)
                return f"CASE WHEN {condition} THEN {build_operand()} ELSE {self.build_literal(is_text)} END"
            case 1 if is_text:
                return f"right({build_operand()} || {build_operand()}, 2)"
            case 1:
                return f"(({build_operand()} + {build_operand()}) % 4)"
        return (
            f"{self.random.choice(['coalesce', 'coalesce', 'nullif'])}({build_operand()}, {build_operand()})"
        )

    def build_partial(self, context: Context) -> str | None:
        reference = self.choose_reference(context, lambda column: column in context.guarded)
        if reference is None:
            return None
        sql, column = reference
        return f"({sql}::int % 4)" if column.is_text else f"(3 {self.random.choice('/%')} {sql})"

    def build_guard(self, context: Context, is_simple: bool = False) -> tuple[str, Column] | None:
        """Return a condition, and a column that is valid where it is true. A simple one reads no other."""
        reference = self.choose_reference(context, lambda column: not context.is_valid(column))
        if reference is None:
            return None
        sql, column = reference
        if column.is_text:
            return f"{sql} " + self.random.choice(["~ '^[0-9]+$'", "IN ('1', '2')", "= '1'"]), column
        guards = [f"{sql} <> 0", f"{sql} > 0", f"{sql} IN (1, 2)"]
        if not is_simple:
            guards.append(f"{sql} IN (SELECT k FROM public.{VALID_TABLES[0]})")
            if valid := self.choose_reference(context, lambda c: context.is_valid(c) and not c.is_text):
                guards += [f"{sql} = {valid[0]}"] * 4
        return self.random.choice(guards), column

    def build_condition(self, context: Context, depth: int) -> str:
        is_text = self.choose_type()
        operator = self.random.choice(COMPARISONS)
        negation = self.random.choice(["", "", "NOT "])

        def build_operand(is_text_operand: bool = is_text) -> str:
            return self.build_value(context, is_text_operand, depth - 1)

        if self.reserve_query("quantified subquery", 0.35):
            match self.random.randrange(7):
                case 0 | 1:
                    return f"{negation}EXISTS ({self.build_subquery(context, [is_text])})"
                case 2 if self.query_budget == 0:
                    row = f"({build_operand()}, {build_operand(False)})"
                    return f"{row} {negation}IN ({self.build_subquery(context, [is_text, False])})"
                case 3:
                    operator += self.random.choice([" ANY", " ALL"])
                case _:
                    operator = f"{negation}IN"
            return f"{build_operand()} {operator} ({self.build_subquery(context, [is_text])})"
        if depth > 0 and self.draw_flag(0.25):
            operands = [self.build_condition(context, depth - 1) for _ in range(2)]
            return f"{negation}({self.random.choice([' AND ', ' OR ']).join(operands)})"
        if self.draw_flag(0.15):
            return f"{build_operand()} IS {self.random.choice(['', 'NOT ', 'NOT '])}NULL"
        return f"{build_operand()} {operator} {build_operand()}"

    def build_aggregate(self, context: Context, is_text: bool, depth: int) -> str | None:
        """Return an aggregate of any enclosing query that has groups."""
        candidates = [(index, level.groups) for index, level in enumerate(context.levels) if level.groups]
        if not candidates:
            return None
        index, groups = self.random.choice(candidates)
        is_own = index == len(context.levels) - 1
        if not self.draw_feature("aggregate" if is_own else "outer aggregate", 0.3):
            return None
        keys = [sql for sql, _ in groups.key_exprs if sql[0].isalpha()]
        if not is_text and keys and is_own and self.draw_flag(0.2):
            return f"grouping({self.random.choice(keys)})"
        # The inner queries still hide names, but their columns would make the aggregate theirs.
        inner_levels = [Level(level.scope, Groups()) for level in context.levels[index + 1 :]]
        levels = (*context.levels[:index], Level(context.levels[index].scope), *inner_levels)
        rows = Context(levels, context.ctes, context.levels[index].guarded, allows_unknown_name=False)
        reference = self.choose_reference(rows, lambda column: column.is_text == is_text, index)
        if reference is None and (is_text or not is_own):
            return None
        groups.has_aggregate = True
        if reference is None or (is_own and not is_text and self.draw_flag(0.2)):
            return "count(*)"
        argument = f"(SELECT {reference[0]})" if self.draw_feature("subquery argument", 0.1) else reference[0]
        if not is_text and self.draw_feature("filtered count", 0.15):
            return f"count(*) FILTER (WHERE {argument} > {self.build_literal(False)})"
        clause = ""
        if is_own and self.draw_flag(0.5):
            if self.draw_flag(0.4) and (guard := self.build_guard(rows)):
                clause, rows = f" FILTER (WHERE {guard[0]})", rows.add_guarded([guard[1]])
            argument = f"coalesce({self.build_value(rows, is_text, depth)}, {argument})"
        name = self.random.choice(
            ["min(", "max("] if is_text else ["min(", "max(", "count(", "count(DISTINCT "]
        )
        return f"{name}{argument}){clause}"

    def build_window(self, context: Context, is_text: bool) -> str:
        clauses = [
            f"{clause} abs({self.build_value(context, False, 0)})"
            for clause in ("PARTITION BY", "ORDER BY")
            if self.draw_flag(0.5)
        ]
        is_rank = not is_text and self.draw_flag(0.3)
        call = "rank()" if is_rank else f"max({self.build_value(context, is_text, 0)})"
        return f"{call} OVER ({' '.join(clauses)})"
