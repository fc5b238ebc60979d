# `$1::int[] IS NULL OR id = ANY($1)` was described as `text`

- **Found by** the clients tester (a model).
- **Symptom.** asyncpg refused the list.
- **Cause.** For inference, the placeholder stood for one element in `ANY` and for the array elsewhere, and had one type.
- **Fix.** The element has a placeholder of its own. The first use decides, as in PostgreSQL.
- **A first attempt** never recognized the array's type, so `$1::numeric[]` beside an integer column was described as `integer[]`, and asyncpg truncated 1.5. A new case of the test showed it, as did the tester of the fix (a model).
- **A regression,** found by a later tester of the fix (a model). The select list counted as preceding `FROM`, so its cast truncated the elements of an `ANY` there. `FROM` is now bound first: `test_from_clause_types_an_array_before_the_select_list`.
- **Still open.** An earlier cast to `varchar[]` is described as `text[]`, so spaces count beside a `char(n)`: `test_char_ignores_spaces_after_an_earlier_varchar_cast`.
- **Test.** `test_described_statement_runs_with_its_value` and five statements in `tests/clients/test_parameter_types.py`. The former failed before the fix.
