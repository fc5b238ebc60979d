# V24 and P9: a delivery was not part of its query

- **Found by** the testers of the web page and of clients (models).
- **Symptom.** A statement that failed while its rows were sent stayed `finished`. `CANCEL QUERY` and Flight SQL's `statement_timeout` did not stop a delivery.
- **Cause.** The query's entry ended before the delivery, and Flight SQL's response body had no interrupt.
- **Fix.** While rows of the first delivery are sent, the query is listed as `running`, its cancellation and the statement's interrupt trigger each other, and an error replaces its outcome.
  Keeping the entry live instead would not cover cursors or `DoGet`, which follow the statement's end.
- **Limit.** `plimsoll_queries_ended_total` counts a query when its result is saved.
- **Tests.** `test_stopped_delivery_is_the_outcome_of_its_query`, `test_flight_sql_delivery_is_stopped` and `test_cancelled_cursor_fails_its_next_fetch` in `tests/clients/test_cancellation.py`.
