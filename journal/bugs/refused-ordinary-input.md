# Four ordinary inputs were refused

**Found by** the testers (models), as leads.

| Input | Cause | Fix |
|---|---|---|
| `CREATE TABLE AS SELECT NULL AS remark`, and such a Parquet export | The column had no type | It is `text`, as in PostgreSQL |
| `generate_series(0.0, 1, 0.1)` | There were series only of integers and times | One of `numeric` is computed when planning |
| `'231221'::date` | Only eight digits were read as a date | So are six |
| An array parameter `{\\\\x01}`, as node-postgres writes bytes | An unquoted element could have no backslash | It is an escape |

**Open.** Most of PostgreSQL's zone abbreviations are unknown. `IST` is Israel's there, which few who write it mean, so no value was guessed. `pg_get_keywords()` does not exist.

**Tests.** `tests/sql/test_postgres_values.py`, and `tests/known_bugs/test_value_differences.py` for the rest.
