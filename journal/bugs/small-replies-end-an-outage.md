# Small replies end the outage of a worker whose reads stall

- **Found by** the record tester (a model).
- **Symptom.** 58030 after about 85 s, if two of eight workers get only small replies from S3. 0.5.0 has it too.
- **Cause.** The one-byte probe ends the outage, and a hung read rules out no worker, so the attempts fail on the two in turn.
- **Not fixed.** No time. A larger probe is not enough, since any answer ends an outage. The query would have to avoid the workers that reported a hung read.
- **Test.** `stalled_reads` in `tests/known_bugs/`, which is expected to fail.
