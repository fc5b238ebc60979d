# Some uses of an untyped parameter get no type, or another one

- **Found by** the clients tester and the fixer of its finds (a model).
- **Symptom.** A range such as `day >= $1 AND day < $1 + 7` fails inside an aggregate; its `FILTER` form worked in 0.5.0. `ntile($1)` is 0A000 without a `Describe`. `CASE x WHEN $1 THEN $1 / 2` divides as an integer, `$1 BETWEEN $2 AND $2::date + 1` truncates `$2`, and a lone `date($1)` ignores an offset.
  `unnest($1::varchar[])` of 100,000 elements is 53200 if one ends in a space.
- **Cause.** Types are inferred from a plan with untyped placeholders, which these date expressions fail. A statement that is not described infers types only for repeated parameters. The last symptom was not traced.
- **Not fixed.** No time.
- **Test.** The tests of `test_parameter_issues.py` in `tests/known_bugs/`, which is expected to fail.
