# False errors in rare queries

- **Found by** the testers of the first fixes after 0.5.0 (models).
- **Tests.** `tests/sql/test_rare_queries.py`, unless a row names another.

| Symptom | Cause | Fix |
|---|---|---|
| `generate_series(1, 300000)` exceeded the plan's limit | The plan listed each value | Over 100,000 integers are the sums of two short lists. A first fix sorted them, which spilled computed rows and defeated `LIMIT`; their join emits them in order |
| `x IN (0, 10 / x)` failed for 0 | The kernel evaluates all elements | The list is split before each element that can fail, and earlier elements guard a subquery. A first fix split any list, and thousands of parts exceeded the plan's limits; at most 16 are made |
| `t, unnest(a) x WHERE x = ANY(a)` failed for an array of over 4 MiB | The row had a copy of the outer column | `Unnest` reads the column itself |
| A view with `EXISTS (SELECT * FROM t, u)` failed after a column moved | The wildcard's columns were recorded | An unread wildcard is removed. Test: `test_view_follows_a_change_that_keeps_its_meaning` |
| Describing `current_setting($1)` or `percentile_cont($1::float8[])` failed | Both required a literal, and a description binds NULL | Both accept NULL. Test: `test_clauses_give_the_types_of_postgres` |
| A described parameter in `RETURNING` was `text` | Only the inserted query was planned for types | The list is too, for the parameters that only it has. Test: `test_statement_runs_after_it_is_described` |
| A quoted literal beside a `regclass` in `UNION`, `VALUES` or `ARRAY` was read as a number | Only calls looked names up | These do too |
| `'pg_toast'::regnamespace`, `'_int4'::regtype`, `try_cast('missing' AS regclass)` and an empty `current_schemas` failed | The checks before planning did not know these | They leave them to the planner |
| `(-1)::regclass` was negative | Only the cast to `oid` wrapped | All casts to an id do |
| A function over an always-empty catalog relation was an untyped NULL | Pruning kept only some types | It keeps a call of known functions on declared columns |
| `FF3` refused six digits | Its width was a limit | It is the precision of the result |
| A variance failed for terms with over 1,000 decimals | The square exceeded the scale of a `numeric` | It is truncated to 2,000 decimals, which is twice the result's |
| `a_time < an_interval`, `days := 2`, `(VALUES (1))`, `name 'a'` and `(a, b) = ANY (SELECT ...)` failed | The binder or the parser lacked the form | Each is mapped to an existing one |
| `GROUP BY DISTINCT`, `USING (...) AS j`, a surrogate pair, `IST`, `today` in a `text` value, a matrix for `text[]`, named arguments, `ARRAY[an_array]::varchar(1)[]` and a stored `row()` gave syntax, input or I/O errors | These features are absent | Each is refused by name, with 0A000 |

Not bugs: `RETURNING` already refused set-returning functions, and `'123'::regclass` and a cast to `name` agree with PostgreSQL.
