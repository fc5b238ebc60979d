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
- **Still open,** found by its fixer (a model) in 1,812 comparisons with PostgreSQL. A first use beside a `varchar` column, as in `coalesce(name, $1)` or `tags && $1`, still gives `text`, since the planner infers from the engine's types.
  An array that is first compared with a `char(n)` is a `varchar[]` instead of a `bpchar[]`, so a later use keeps its spaces. Test: `test_char_ignores_spaces_of_a_parameter_with_two_uses`.
- **Test.** `test_described_statement_runs_with_its_value` and five statements in `tests/clients/test_parameter_types.py`. The former failed before the fix.
- **A regression** of the cast to `varchar`, found by its tester (a model): one in a window's key or `DISTINCT ON` counts as the first use, in 7 of 1,272 statements that were aimed at it. The fixed form is commoner, so it stays (`char_ignores`).
