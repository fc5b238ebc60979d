# V30: `plimsoll sql --format parquet` rounded values of a replaced relation

- **Found by** the clients tester (a model).
- **Symptom.** 1.75 was written as 2, with status 0, if the view was replaced as the command started.
- **Cause.** The types came from a Describe, and the rows from a later simple query, whose types the driver does not expose.
- **Fix.** For JSON and Parquet the command declares a cursor, and describes and fetches that. Describing again afterwards would miss a relation that was replaced twice.
- **Cost.** One more round trip; the query is planned once less.
- **Test.** `test_types_are_those_of_the_rows_if_the_relation_is_replaced` in `tests/clients/test_sql_command.py`.
