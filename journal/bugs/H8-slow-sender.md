# H8: the receivers of one slow sender were excluded

**Found by** the exchange tester (a model). With one sender at 5 Mbit/s, nine healthy receivers were left out as slow, and the query failed.

**Cause.** Only receivers time frames, and once the other senders had finished, a receiver's rate was the slow sender's.

**Fix.** A frame is timed only if it follows another sender's. As for H7, slowness no longer fails a query.

**Cost.** A slow link goes unnoticed where a worker hears only one sender: on two workers, and at the end of a gather. The query then finishes slowly.

**Second fix.** Two slow senders alternate, so their frames were still timed (found by the scheduler tester, a model). A link now counts as saturated only
for frames that follow those of half of the exchange's senders. Counting the channels with a backlog instead failed: slow senders hold several grants each.

**Tests.** `tests/faults/test_slow_links.py`, and the last two of `exchange/src/endpoint/tests.rs`.
