# Schemas, renames and INSERT

**Names.** Adding a schema to each unqualified name in the syntax tree is wrong for `WITH t AS (SELECT ... FROM t)`. A synthetic default schema for each `search_path` breaks
`SELECT sales.t.a FROM t`. So the resolver gives the planner a map from written names to relations, which it consults after the CTEs. A view stores that map. It therefore ignores its reader's
`search_path`, and a rename changes only the map. The planner shared the plans of views by their unqualified names; it now uses the qualified one, or `a.v` and `b.v` would be taken for one view.

**Assignment.** Wrapping an `INSERT`'s query in casts would accept `text` for an integer, and would first give each column of `VALUES` a common type, so `(1.10), ('007')` would reach a text
column as numbers. The planner therefore converts each entry separately, by PostgreSQL's rules for assignment.

**Refused.** `varchar(n)`, `NOT NULL` and defaults were refused until [they could be enforced](uploads.md). A column
cannot be dropped or renamed under a view, whose text could then resolve the name to an outer query's column.

`tests/sql/test_schemas_and_writes.py` compares the tags, rows and SQLSTATEs of its scripts with PostgreSQL's.
