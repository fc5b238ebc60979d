"""What the generator of nested queries knows about the names and the values at one point of a query.

A name fixes the type of its column, so a query is well typed whichever column each name resolves to.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Self

INTEGER_NAMES = ["k", "a", "b"]
TEXT_NAMES = ["s", "r"]
# Only a row whose `k` is 0 or NULL has a zero, or text that is not a number.
TABLES = {
    "t": ("k, a, s", "(1, 2, '1'), (2, 1, '3'), (2, 3, NULL), (0, 0, 'all'), (NULL, 0, 'x'), (3, NULL, '1')"),
    "u": ("k, b, s, r", "(1, 1, '2', '1'), (3, 2, '3', NULL), (0, 0, 'x', 'all'), (NULL, 2, 'all', 'x')"),
    "v": ("k, a, b", "(1, 1, 2), (1, 3, 1), (2, 2, 2), (4, 1, NULL)"),
    "w": ("k", "(1), (1), (1), (1), (1), (2), (2), (2)"),
}
VALID_TABLES = ["v", "w"]


@dataclass(eq=False)
class Column:
    name: str
    is_valid: bool = False
    """Whether no row has a zero, or text that is not a number."""
    dependents: list["Column"] = field(default_factory=list)
    """The columns that are valid in each row in which this one is valid and not NULL."""

    @property
    def is_text(self) -> bool:
        return self.name in TEXT_NAMES

    @property
    def is_named(self) -> bool:
        return self.name in INTEGER_NAMES + TEXT_NAMES


@dataclass(frozen=True)
class Scope:
    columns: tuple[Column, ...] = ()
    relations: tuple[tuple[str, tuple[Column, ...]], ...] = ()

    def __add__(self, other: "Scope") -> "Scope":
        return Scope(self.columns + other.columns, self.relations + other.relations)

    def list_columns(self) -> list[Column]:
        qualified = [column for _, columns in self.relations for column in columns]
        return list(dict.fromkeys([*self.columns, *qualified]))


@dataclass
class Groups:
    key_columns: list[Column] = field(default_factory=list)
    key_exprs: list[tuple[str, bool]] = field(default_factory=list)
    """The SQL of each key, and whether it is text."""
    has_aggregate: bool = False


@dataclass(frozen=True)
class Level:
    scope: Scope = Scope()
    groups: Groups | None = None
    """Set in the clauses that follow grouping."""
    guarded: frozenset[Column] = frozenset()
    """The columns that are valid in all its rows. Only these guards protect an aggregate or a window."""


@dataclass(frozen=True)
class Context:
    levels: tuple[Level, ...] = ()
    ctes: Mapping[str, list[str]] = field(default_factory=dict)
    guarded: frozenset[Column] = frozenset()
    """The columns that a guard has shown to be valid."""
    allows_window: bool = False
    allows_unknown_name: bool = True

    def add_level(self, level: Level) -> Self:
        return replace(self, levels=(*self.levels, level), allows_window=False)

    def add_guarded(self, columns: Iterable[Column]) -> Self:
        dependents = {dependent for column in columns for dependent in [column, *column.dependents]}
        return replace(self, guarded=self.guarded | dependents)

    def is_valid(self, column: Column) -> bool:
        return column.is_valid or column in self.guarded

    def list_references(self) -> list[tuple[str, Column, int]]:
        """Return each name that resolves to one readable column, with that column and its level's index."""
        references = []
        hidden_names: set[str] = set()
        hidden_relations: set[str] = set()
        for index, level in reversed(list(enumerate(self.levels))):
            namespaces = [("", tuple(c for c in level.scope.columns if c.name not in hidden_names))]
            namespaces += [
                (f"{name}.", c) for name, c in level.scope.relations if name not in hidden_relations
            ]
            for prefix, columns in namespaces:
                names = [column.name for column in columns]
                references += [
                    (prefix + column.name, column, index)
                    for column in columns
                    if column.is_named and names.count(column.name) == 1
                    if level.groups is None or column in level.groups.key_columns
                ]
            hidden_names.update(column.name for column in level.scope.columns)
            hidden_relations.update(name for name, _ in level.scope.relations)
        return references
