# `CANCEL QUERY` missed a ticket that was read from another coordinator

- **Found by** the clients tester (a model).
- **Symptom.** It failed with 42704, and the delivery went on.
- **Cause.** Only the first delivery on the query's own coordinator was registered.
- **Fix.** Each other read of a whole saved result has an id of its own, which the coordinator's activity lists. `CANCEL QUERY` cancels those ids. The query's id would not do, since a request stays in the store, and would stop later reads.
- **Cost.** A read that lasts over a second makes its coordinator list the cancellations each second. `CANCEL QUERY` of an ended query reads the store. Activities have a further field, which earlier releases ignore.
- **Tests.** `test_delivery_from_another_coordinator_is_cancellable` in `tests/clients/test_cancellation.py`.
