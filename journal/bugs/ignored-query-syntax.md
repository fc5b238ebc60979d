# Syntax was parsed and then ignored

**Found by:** the sql, reports, clients and known testers (models).

**Symptom.** `RIGHT ASOF JOIN` ran as a left join, and `ANY LEFT JOIN` as a plain one. `ORDER BY` inside `arg_max`, the column types of a `LATERAL` function, the second argument of `array_to_json`, `ARRAY` after a type, the second column in `ARRAY(SELECT a, b ...)`, `OCTETS`, `float(5,2)` and a type's schema had no effect. `FILTER` accepted an integer.

**Cause.** The checks listed what they refused, and accepted the rest. The parser took reserved words for aliases.

**Fix.** `check_table_factor`, `check_expr` and `accepts_order` list what is accepted, and destructure each node without `..`. `T ARRAY` is `T[]`, in casts and column definitions. The rest is refused by name. A view that has such syntax now fails.

**Tests.** `tests/sql/test_ignored_syntax.py`. It inserts each modifier that the parser knows at each position of nine queries, and requires an effect or an error wherever PostgreSQL refuses the result.
