# V19: `COPY` of a saved result shuffled its rows

- **Found by** the clients and store testers (models).
- **Symptom.** `COPY (SELECT * FROM query_result(...)) TO 'file'`, or the query with an alias, returned a large sorted result in shuffled runs.
- **Cause.** Only one exact text, and only for a client, streamed the result. Every other form scanned a Parquet copy in parallel.
- **Fix.** `COPY` to a file streams it too, and so do aliases and parentheses. A query with any other clause reads a table, which has no order.
- **Test.** `test_whole_result_keeps_its_order_in_every_form_and_needs_no_worker` in `tests/store/test_saved_results.py`.
