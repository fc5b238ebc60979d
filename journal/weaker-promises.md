# Promises about faults and scheduling that differ from 0.4.0's

The brief promises a retry or an error within 60 s of a crash, pause or cut, and the release of spill files and reservations within 30 s. A model compared each change below with it.

| 0.4.0 | Now | Restored, or what users gain | Within the brief |
|---|---|---|---|
| A restart or an error 40 s after a fault is noticed | 55 s after its start | The bound now includes the detection. Before, a hang that took over 20 s to notice could pass 60 s | Yes |
| 53000 after 10 s without a usable worker, or 20 s without a larger one | 55 s | A query survives the restart of its only suitable worker | Yes |
| A pause or cut restarts queries after 2 to 2.5 s | 2 to 10 s, by the query's run time | A pause of 3 s no longer discards an hour's work. Short queries still restart after 2 s | Yes |
| A peer timeout of 2.4 s plus 40 ms a connection | The query's run time if that is more, up to 10 s | The same | Yes, now that [idle links are probed](bugs/peer-cut-noticed-late.md) |
| Queries leave a slow worker after 3 to 8 s | After their own run time and 13 or 27 s, or 40 s for a disk | Passing noise restarts nothing. New queries still avoid the worker within seconds, and the bucket map's delay keeps the partition cache complete | Yes: a slow worker is not among its faults |
| Silent storage is hung after 15 s | About 21 s | A request whose reply is lost can time out and be repeated first. The time counts toward the 55 s | Yes |
| Storage fails a query at its fourth error | Also after hangs on two workers, if it is blocked at the deadline | Four hangs in turn took over 60 s | Yes: it keeps the 60 s |
| Suspects take turns on each worker | A quarantine on half of the workers | A crashing query costs four workers, not seven or more. Restored: other queries run beside it on a single worker | Yes. [An unrelated fourth crash](bugs/unrelated-crash-in-a-quarantine.md) is an error within 60 s |
| Two causes of preemption | Four | The new ones start a quarantined query in time, and keep underestimated queries from blocking short ones. None fails a query | Yes |
| A drained query is retried elsewhere | From the third drain, on half as many workers | A query that is longer than the interval of a rolling restart ends during it | Yes |
| A crash is noticed at once; retries follow after 1, 2 and 4 s; a paused coordinator stops delaying others after 3 s; a process discounts its own pause; control messages have a CRC-32C; a background panic exits with status 1 | The same | Restored in [Failures](../docs/cluster.md#failures), after a check against the code | Yes |
| A query never waits on an idle cluster | It can wait for a fill | Later runs of a recurring join move no rows. The run that fills is slower, which is a known issue. `SET partition_cache = off` restores the old behaviour | Yes: queries may queue |
| A group that overruns its estimate reruns alone | Only its costly members do | The other members keep their work, and [go before those reruns](bugs/evicted-members-delay-their-pass.md) | Yes |
| No query's data stays on a worker's disk after 30 s | The partition cache keeps tables' rows | As for the wait. `--partition-cache-size 0` restores the old behaviour | Yes: the cache holds no spill file or reservation, and yields its space to spilling |
