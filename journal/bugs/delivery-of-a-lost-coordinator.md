# The history said `finished` for a delivery that its coordinator's loss interrupted

- **Found by** the clients tester (a model). The race at shutdown came from reading the code.
- **Symptom.** A client lost its connection amid the rows, and the history had the query as `finished`. Conversely, a shutdown could record
  `failed` for a delivery that then completed during the final flush.
- **Cause.** The record was saved when the result was, and a collector took a published result for success. A shutdown changed only the record.
- **Fix.** Until its first delivery ends, a query is not in the history but in the activity, with the error that applies if the coordinator is lost. If
  the activity lists a query, it is rewritten with the final record before the confirmation. Flight SQL's `DoGet` lists the query again before its
  first row, if its record was saved meanwhile. A shutdown and the end of a delivery decide under one lock, and the client gets that outcome.
- **Rejected.** Saving the history before each confirmation makes one object for each query. Rewriting the whole activity lists every running
  query, each of which then needs a write too. A first version took the record from before `DoGet` for that of a resumed coordinator.
- **Cost.** A query that is live at a periodic write waits for one more write before its command tag, for at most 5 s.
- **Limit.** No record can be atomic with a message. If a coordinator is killed between that write and the tag, the query is `finished`. A cursor that ends
  by a disconnect or an error is `failed` if the coordinator is killed within the next second.
- **Tests.** `tests/store/test_delivery_history.py`.
