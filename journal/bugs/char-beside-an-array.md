# Trailing spaces counted beside a `char(n)`, and `lag` refused a `text` default

- **Found by** the testers of the first fixes after 0.5.0 (models). The arrays of `varchar` were found while fixing it.
- **Symptom.** `'b'::char(2) = ANY ($1)` was false for `{"b "}`, as it was for a `varchar[]` value or a literal of two dimensions.
  `lag('a'::char(1), 1, a_text)` failed with 0A000, although 0.5.0 ran it.
- **Cause.** An untyped array parameter became `ARRAY[...]`, whose quoted literals are `text`. Arrays that are not expanded had no rule for `char(n)`.
  The engine's `char(n)` has no trailing spaces, so each conversion that could produce one was refused.
- **Fix.** The parameter becomes `[...]`, whose elements stay untyped, or is described as `varchar[]`. Other arrays of `varchar` are trimmed through their text. `lag` and `lead` run on `text`,
  and fail only for a row whose result has a trailing space.
- **Second fix.** A new `varchar[]` column keeps its element type, in a descriptor that 0.5.0 reads as `text[]`. Earlier columns stay `text[]`. `cardinality` and the like accept
  a parameter whose type is being inferred, so they no longer make the inference fail. If it fails anyway, the parameter is a `varchar[]`, which it also stays outside `ANY`.
- **Tests.** `char_beside_an_array`, `char_beside_a_stored_array` and `lag_of_char_with_text_default` in `tests/sql/test_rare_queries.py`, and `test_parameter_has_the_value_that_it_has_in_postgres`.
