# `weight BETWEEN $1 AND $1 + 10` made `$1` an integer

- **Found by** the clients tester (a model).
- **Symptom.** asyncpg truncated 12.9 to the described `int4`, so the query had the wrong rows.
- **Cause.** Inference visited all operands of `BETWEEN` before it typed the direct ones, so the sum in the upper bound was the first use.
- **Fix.** If the upper bound is an expression of parameters, the two comparisons are visited in turn, as in PostgreSQL.
- **Still open.** A simple `CASE weight WHEN $1 THEN $1 + 1 END` has the same order of visits. With a date, the query fails in planning, before inference.
- **Test.** The three statements with `$1 + 10` in `test_clauses_give_the_types_of_postgres`.
- **A regression,** found by the tester of the fix (a model). It visited the value twice, so nested conditions took exponential time. It now visits it once; `test_nested_between_is_typed_in_linear_time` failed before that.
- **Still open,** from a later tester (a model), with no time for it. `$1 BETWEEN day AND $2` makes `$2` text and fails, which 0.5.0 did not (`untyped_upper_bound`). Typing the two comparisons in turn should fix it.
- **Later fixes.** A comparison of a simple `CASE` types its parameter before the result does, a parameter that has a type counts as typed in `BETWEEN`, and `date($1)` always infers its type. Four cases of `test_untyped_value_gets_the_type_of_its_first_use` failed without them.
