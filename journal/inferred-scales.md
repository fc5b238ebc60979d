# Inserting into a computed numeric

After `CREATE TABLE t AS SELECT sum(id) AS total ...`, `INSERT INTO t VALUES (1.23456)` stored 1. A comparison with PostgreSQL showed such a loss for 9 of 14 expressions.
The planner gives a computed `numeric` a static scale where it can, and the table recorded that as if the user had declared it.

| Option | Outcome |
|---|---|
| Store every computed `numeric` with a scale for each value | Not built. Tables that never get an `INSERT` would lose the 64- and 128-bit paths. |
| Refuse a value that the inferred scale would round | Not built. It fails statements that PostgreSQL accepts. |
| Mark the column, and give it the type `numeric` in the commit of its first `INSERT` | Chosen. The scan already reads a decimal file as `numeric`, so no file is rewritten. |

That change of type is a catalog change of its own, since a `SetRelation` would make two first `INSERT`s conflict.

Format 1 did not record which scales were declared. Its columns all count as inferred, because a user can round surplus digits later, and cannot recover lost ones.

The cast that `UNION` adds at first counted as a declaration, so a union of `numeric(5,2)` and `numeric(9,2)` rounded inserted values, where PostgreSQL's does not.
That cast is now recognized by its alias, which is the qualified name of its operand.
