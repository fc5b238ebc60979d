# `jsonb - text[]` ignored cancellation

- **Found by** the memory tester (a model).
- **Symptom.** With 100,000 keys, a cancelled query kept its threads and memory for minutes.
- **Cause.** The loop over the array for each key reported no steps. Neither did `jsonb @>` for each element that it compared with a long string, a JSON path for each repeated name, or the formatting and casts of nested values. A cancelled Parquet export encoded the rest of its row group.
- **Fix.** All report their steps, and the export's encoder fails at its next write. `a @> a` on arrays already did.
- **Cost.** None. The operators are still quadratic.
- **Test.** The cases `jsonb key removal`, `jsonb containment`, `json path through repeated names` and `array containment` of `test_costly_expression_yields_and_stops` in `tests/execution/test_costly_queries.py`, and `test_cancelled_parquet_export_stops_encoding` in `tests/clients/test_expanding_values.py`.
