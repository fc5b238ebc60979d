# A test's paused coordinator never resumed

- **Found by** two runs of the whole suite, in which `test_queued_query_outlasts_a_pause_of_its_coordinator` timed out at "the report is withdrawn". Over 430 separate runs passed.
- **Symptom.** The resumed coordinator logged nothing, and did not renew its activity.
- **Cause.** If the shell that has started a run in the background exits, its process group is orphaned, and a process that is stopped at that moment dies of `SIGHUP`. Every earlier step of the
  test also passes with a dead coordinator. Of 12 loops of the scenario, 8 failed in this way at their shell's exit, and the other 4 then passed for four minutes. A stopped `sleep` dies likewise.
  That the two earlier timeouts had this cause is inferred from their symptom.
- **Fix.** None in the product. The test now reports a dead coordinator as that, and [Development](../../docs/development.md) says how to start a run in the background.
  A session for each process would keep an interrupt from reaching them.
