# H8: the receivers of one slow sender were excluded

**Found by** the exchange tester (a model). With one sender at 5 Mbit/s, nine healthy receivers were left out as slow, and the query failed.

**Cause.** Only receivers time frames, and once the other senders had finished, a receiver's rate was the slow sender's.

**Fix.** A frame is timed only if it follows another sender's. As for H7, slowness no longer fails a query.

**Cost.** A slow link goes unnoticed where a worker hears only one sender: on two workers, and at the end of a gather. The query then finishes slowly.

**Test.** `exchange/src/endpoint/tests.rs`: `the_frames_of_a_single_sender_do_not_time_the_link`.
