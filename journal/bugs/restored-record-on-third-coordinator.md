# A third coordinator kept `finished` for a delivery that was lost

- **Found by** reading the code, and then reproduced.
- **Cause.** A coordinator that starts between a Flight SQL query and its `DoGet` restores the record as `finished`. Only the collector that found the loss replaced it.
- **Fix.** Every collector withdraws a restored record when an activity lists its query as live, and reads the final one from the history.
- **Test.** `test_delivery_decides_the_restored_record_on_every_coordinator` in `tests/store/test_delivery_history.py`.
