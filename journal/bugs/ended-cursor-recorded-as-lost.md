# After a coordinator was killed, the history had another outcome than the client saw

- **Found by** the store tester (a model), in [the fix for lost deliveries](delivery-of-a-lost-coordinator.md). It was never released.
- **Symptom.** A cursor that `MOVE ALL` had exhausted, or whose `CLOSE` was confirmed, was `failed` with 08006. A coordinator that had started between
  `GetFlightInfo` and `DoGet` kept an interrupted delivery as `finished`.
- **Cause.** `MOVE` kept the delivery's guard, and dropping a portal did not wait for the activity's correction. A collector's record was skipped if the
  coordinator had restored an earlier one at its start.
- **Fix.** `RowStream::skip_rows` ends the delivery at the last row and waits for that write. `MOVE`, `CLOSE`, the Close message, `DISCARD ALL` and the end of a
  transaction use it. A failure that a collector finds replaces a restored success.
- **Cost.** Closing a listed cursor before its last row waits for one write, for at most 5 s.
- **Tests.** `test_ended_cursor_is_recorded_as_finished` and `test_lost_delivery_replaces_a_restored_record` in `tests/store/test_delivery_history.py`.
