# A cut of several workers failed queries

- **Found by** the faults tester (a model).
- **Symptom.** With 12 of 48 workers cut from the others, or two during a long query, the query used its 16 attempts and failed with 08006.
- **Cause.** An attempt kept only its first report of a link, so it excluded one worker, and that exclusion had ended by the next attempt's failure.
- **Fix.** All reports within the tick after the first count, or within 2 s once the query has met a cut before. Each worker reports another of its silent peers first, so the cut workers have the most. Reports at different times count before that, or the receivers of a gather would be excluded one by one. For the interrupted query, the faults of links since its first one stay active.
- **Cost.** After a cut has healed, the query that it interrupted still does without those workers, unless it lacks memory or spill quota on the others.
- **Failed attempt.** A longer wait at the first cut too broke the simulation's limit of 5 s for a restart.
- **Left.** A gather needed [a further fix](cut-senders-of-a-gather.md).
- **Tests.** `test_cut_of_a_rack_fails_no_query` in `tests/faults/test_peer_cuts.py`, `several_cut_senders_are_left_out_however_long_an_attempt_takes_to_notice` in the simulation, and `scripts/check-faults --compound`.
