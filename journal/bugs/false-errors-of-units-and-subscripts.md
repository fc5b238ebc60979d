# False errors of units, parameters, subscripts and `FETCH`

**Found by** the SQL and clients testers (models). The tests are scripts of `tests/sql/test_rare_queries.py`, and cases of `tests/clients/test_parameter_types.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `julian` and the `timezone` units failed in a parameter or column | The binder expanded only literal units | The kernel computes them |
| The parameter of `INSERT ... SELECT $1 ... LIMIT n` was described as `text`, also with `ORDER BY` or in a `UNION` | The conversion did not look below those operators | It does |
| SQLAlchemy's `FETCH FIRST (n) ROWS WITH TIES` was a syntax error | Only `ONLY` was rewritten for the parser | Both are |
| SQLAlchemy's `payload['key']` on `jsonb` failed with 42804 | The feature is absent, but the error was that of a wrong type | It is refused with 0A000, which names `->` |
| `'"char"'::regtype` was NULL | The catalog lacked that type | It has it |
| `jsonb_set` without `create` and `#-` refused a NULL in the path of an empty document | PostgreSQL does not read the path then | Nor does the engine |

**Not reproduced.** A `jsonb_set` that raises 22P02 where PostgreSQL has rows, in 5,000 probes, and a failure of binary `regtype` parameters.
`America/Havana` keeps summer time from 2026 to 2027 in the bundled IANA release 2026f, as Python's reader of that data confirms; the reference had 2025b.
A variance of terms below 1e-1000 is zero in PostgreSQL too, which writes it with 1,000 decimals.
