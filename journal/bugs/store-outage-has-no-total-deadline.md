# Statements outlasted 60 s of a store outage

- **Found by** the fault check on S3, and the known, record and checks testers (models).
- **Symptom.** While the bucket hung, a queued query ended after 82 to 88 s. Of 80 `COPY FROM` statements, 40 still waited at 60 s.
- **Cause.** Each step had its own timeout, counted from its own start. Queued queries were ended after two failed synchronizations, each of which
  waited for two requests in turn. A publication then had a further 30 s. Each upload behind one that had timed out had a trial of 1 s in turn, and reported
  its own start as the outage's, so the retry's deadline was late too.
- **Fix.** `store/src/objects/outage.rs` measures the time since the store's last answer, with a second clock for writes. Waiting queries end at 42 s. Running ones that use
  no CPU end at 50 s, as do commits and verifications. Uploads report the start of the first one that timed out, and fail together after eight failed trials.
  A running query that reaches the queue within 15 s after a timeout has a trial too. It had a full timeout of its own, which made
  `test_queries_whose_uploads_hang_do_not_wait_for_their_timeouts_in_turn` fail under load, in one of four runs of 0.5.0.
- **A first attempt** reset the clock at every answer. In one of 16 runs of the fault check, the store was killed 0.9 s after a hang of 49 s, and queries that had restarted during the hang
  waited through both, for up to 74 s. Two silences of 12 s or more with a gap of up to 10 s are now one outage.
- **Cost.** A running query that uses no CPU for another reason also fails once the store has hung for 50 s.
- **Tests.** `test_queued_queries_and_uploads_end_within_a_minute_of_a_hang` in `tests/faults/test_store_outages.py`, and those of `outage.rs`.
