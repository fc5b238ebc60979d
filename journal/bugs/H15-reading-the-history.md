# H15: reading `system.queries`, or binding a Flight SQL list, passed the coordinator's budget

- **Found by** the memory and clients testers (models).
- **Symptom.** 48 sessions that read a history of 64 MB took the coordinator to over 1.9 GiB. A list of 200 million NULLs, a few hundred bytes on the wire, took it to 5 GiB.
- **Cause.** Each statement copied the history's text outside the budget, and again into its plan with no check between rows. A list was expanded to text with no limit.
- **Fix.** The table refers to the text, and planning checks its budget for each row. Sharing the text alone left the peak at 2,076 MiB; with both it was 1,163 MiB. A list has at most 131,072 elements.
- **Second fix.** That left readers to take their memory row by row, so each held a part, many failed with 53200, and the peak was once 1,412 MiB.
  A reader of over 4 MiB of text now waits for all that it needs while it holds none. In three runs no reader failed, and the peak was 389 to 412 MiB.
- **Third fix.** Readers of all columns still peaked at 1,058 to 1,693 MiB, which failed the test now and then. Running their plans one at a time did not lower that by
  itself: heaptrack then showed only 535 MB live, and the rest was freed strings that glibc kept. `malloc_trim` after a statement of over 32 MiB gave 679 to 770 MiB in four runs.
  The test's limit is now the budget itself.
- **Cost.** Readers of a history of 64 MB plan and run one at a time.
- **Tests.** `test_readers_of_a_large_history_stay_within_the_budget` in `tests/clients/test_coordinator_memory.py`, and
  `test_parameter_that_no_literal_can_hold_is_refused` in `tests/clients/test_flight_sql.py`.
