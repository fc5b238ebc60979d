# Typed ids

`StageId`, `ScanId` and `ColumnId` were aliases of integers. An `Expr`, `SortKey`, `Aggregate` or `WindowSpec` held column ids before
distribution and positions after it, so a missed `resolve_expr` compiled, and would have read the wrong column.

| Option | Outcome |
|---|---|
| Separate logical types in the planner | Not built: it would copy eight types, and the binder and the type rules with them |
| A type parameter for the column reference, which defaults to `usize` | Chosen: workers and the encoded plan are unchanged, and the planner uses aliases |

The cost is a generic `Binder`, and a copy of the expression in `evaluate_constant` and `Scan::build_spec`. Planning time was not measured.

The conversion found no wrong result. It found five places that kept positions in a `ColumnSet` or `ColumnMap`, and one expression
(`bind_leaves`) that held both kinds of reference while it was rewritten in place.

An id indexes any vector or slice, because many lists are parallel to `stages`. So `scans[stage]` still compiles.
