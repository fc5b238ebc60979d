# Signs, offsets and lengths were ignored in scalar input

**Found by:** the sql, clients, planner and known testers (models).

**Symptom.** `'-2024-01-01'::date` and `'-1:30'::time` lost their sign. `to_timestamp` ignored `TZM` without `TZH`, and took a separator for the sign of `TZH`. `MSK` had the earlier offset in the hour that 2011 skipped. `(-1)::oid` was -1, `::name` did not truncate, and `relkind = 'r '` was false.

**Cause.** Every hyphen was a separator, and only `TZH` made an offset. `oid`, `name` and `relkind` were plain `bigint` and `text`.

**Fix.** A hyphen before a number is refused unless it directly follows a field. The casts wrap and truncate. `relkind` is a `"char"`, beside which a literal has one character.

**Tests.** `tests/sql/test_query_rewrites.py` and `test_expression_paths.py`.
