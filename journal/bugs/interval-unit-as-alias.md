# `INTERVAL '1' WEEK` at the end of an output differs from PostgreSQL (open)

- **Found by** the audit of documented differences (a model).
- **Symptom.** `SELECT d + INTERVAL '1' WEEK` adds seven days, as DuckDB does. PostgreSQL adds one second, and names the column `week`.
  The same holds for every unit but `YEAR`, `MONTH`, `DAY`, `HOUR`, `MINUTE` and `SECOND`: the plurals, `QUARTER`, `DECADE`, `CENTURY`, `MILLENNIUM`, `MILLISECOND` and `MICROSECOND`.
- **Extent.** Only the last word of an output without an alias. Elsewhere PostgreSQL has a syntax error, so DuckDB is the reference.
- **No fix is possible.** 73f8706 documents the unit. PostgreSQL's value would silently change the answers of the programs and stored views that follow it.
- **Discarded attempt.** A check refused the unit in that one position, except in stored views. It would have failed `SELECT now() - INTERVAL '7' DAYS`, an ordinary query whose
  value is the documented one.
- **Related.** A comparison of all units with DuckDB showed that `INTERVAL '1.5' MILLISECOND` lost its fraction, which is fixed. `INTERVAL '1.5' WEEK` stays ten and a half days, as in 73f8706. DuckDB drops that fraction.
- **Tests.** `tests/sql/test_rare_forms.py` for the milliseconds, and `tests/known_bugs/test_value_differences.py`, which is expected to fail.
