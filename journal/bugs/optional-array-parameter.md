# `$1::int[] IS NULL OR id = ANY($1)` was described as `text`

- **Found by** the clients tester (a model).
- **Symptom.** asyncpg refused the list.
- **Cause.** For inference, the placeholder stood for one element in `ANY` and for the array elsewhere, and had one type.
- **Fix.** The element has a placeholder of its own. The first use decides, as in PostgreSQL.
- **A first attempt** never recognized the array's type, so `$1::numeric[]` beside an integer column was described as `integer[]`, and asyncpg truncated 1.5. A new case of the test showed it, as did the tester of the fix (a model).
- **A regression,** found by a later tester of the fix (a model). The select list counted as preceding `FROM`, so its cast truncated the elements of an `ANY` there. `FROM` is now bound first: `test_from_clause_types_an_array_before_the_select_list`.
- **A wrong answer that remained.** After a cast to `varchar[]` the parameter was described and bound as `text[]`, so its spaces counted beside a `char(n)`. So did those of `$1::varchar IS NULL OR code = $1`.
  The planner's cast to an array drops `varchar`, and so does the mapping to PostgreSQL's types. The binder now records a first use that is such a cast: cases of `test_parameter_has_the_value_that_it_has_in_postgres`.
- **A failed attempt** kept each `varchar` that the planner infers. It missed the arrays, and made `$1 IN (SELECT varchar_column ...)` a `varchar`, where PostgreSQL has `text`, which was a new wrong answer.
- **Later fixes** of what its fixer (a model) found in 1,812 comparisons with PostgreSQL. The planner now infers `varchar` for a scalar in PostgreSQL's order of clauses, also as a choice of `coalesce` or `CASE`, but `text` beside a subquery.
  A window's keys are typed after the other clauses. Four cases of `test_parameter_has_the_value_that_it_has_in_postgres` failed without these.
- **Test.** `test_described_statement_runs_with_its_value` and five statements in `tests/clients/test_parameter_types.py`. The former failed before the fix.
- **Still open.** An array that is first compared with a `char(n)` is a `varchar[]`, so a later use keeps its spaces (`char_ignores`), and `tags && $1` gives `text[]`.
  Describing it as `bpchar[]` failed: the catalog lacks that type, so asyncpg refused every such statement, and `cardinality($1)` was refused.
