# The independent fault check

## Problem

The promises had been tested only by the authors of the code that keeps them. This check was written from the brief
and the documents, without reading the execution, exchange, spill or store code. Its author had read the coordinator's
query registry and session interfaces, for the web page.

## Design

- **Cuts use nftables, not the harness's proxy.** A proxy covers only the connections that a worker accepts, so it
  cannot isolate one worker, and all shuffle traffic would pass through Python.
- **A lasting fault stays until the cluster recovers.** With a fixed duration under 60 s, the repair would end any hang
  before the check saw it. This is what found the hung store.
- **Faults come one at a time**, so that an error can be attributed, and a worker's fault can be allowed none.

## Mistakes

- The first injector listed `/proc/PID/fd` and then opened an entry. A descriptor was reused in between, and it
  overwrote a source Parquet file. It now pins the file with `O_PATH` and checks its device.
- Scale 0.001 with refusals gave 45 s queries on the shared machine, too slow for 200 faults. The runs below use 0.0002,
  so spilling comes from the refusals and not from the data's size.

## Results

Five clusters ran at once on 32 cores with a load average above 100, so the times are pessimistic.

| | First round (two builds) | Second round, at 3bb07d0 |
|---|---|---|
| Faults | 294 | 196 |
| Answers checked, and wrong | 12,720 and 0 | 5,452 and 0 |
| Queries that spilled, and were retried | 11,764 and 1,981 | 5,142 and 1,241 |
| Highest VmHWM, of 200 MB | 178.1 MB | 175.7 MB |
| Late releases, lost saved results, errors that were not allowed | 0 | 0 |
| Queries neither ended nor restarted after 60 s | 13 of 13 hung stores | 2 of 5 slow disks |

Seconds until every query in progress had ended or restarted, as median and maximum. A query that a fault does not
restart must finish, so this is an upper bound on the time to a retry.

| Lasting fault | First round | Second round |
|---|---|---|
| Worker killed | 4.1, 12.1 | 1.1, 22.7 |
| Worker paused | 11.0, 11.7 | 11.0, 11.5 |
| Worker cut off | 11.0, 23.4 | 11.1, 53.9 |
| Two workers cut apart | 9.9, 10.5 | 30.1, 39.2 |
| Spill disk frozen | 11.0, 13.9 | 11.4, 12.1 |
| Spill disk slow | 9.0, 20.0 | 23.4, over 60 |
| Store frozen | over 60 | 31.2, 32.2 |

## Findings

1. **Fixed:** a hung store directory had no timeout.
2. **Fixed:** a spill disk that is frozen about 85% of the time was never avoided ([slow disks](slow-disks.md)).
3. **Fixed:** queries that nobody cancelled failed with 57014 ([claims](store-publication.md#claims-during-a-store-outage)).
4. **Fixed, in the check:** a worker died of SIGHUP as the shell that had started the run exited. That orphans the run's
   process group, and the kernel then sends SIGHUP if a member is stopped. Two `sleep` processes reproduced it: the paused one died of
   SIGHUP, and did not with `setsid`. Each process now has its own session.

## With real spilling

The engine's author changed the default to scale 0.002 with no forced refusals, at which 40 to 50% of the queries spill.
Adding three queries over 640-byte keys was tried first. Each spilled 2 GB, and a round of 31 queries took over 60 s on the shared machine.

Longer queries exposed one pattern twice. Workers let few queries read at a time, so **timeouts add up**: each query waits for its
turn, and only then for its own timeout. Tiny queries had hidden that, since many fit in memory at once.

| Fault, with 31 queries | Until all had ended or restarted, before | After | Change |
|---|---|---|---|
| Two workers cut apart | 46 s, over 60 s | 11 to 26 s | The first report restarts every query that uses both |
| S3 tables, server paused | 23 queries left at 100 s | 25 s | A wait of 15 s for S3 counts as a stalled disk |
| S3 store, server paused | 27 left at 100 s | 25 s | The same |
| S3 tables, server killed | 40 s | 15 s | A retry after a storage error gets a new deadline |
| S3 store, server killed | 8 left at 100 s | 50 s | The same |

The S3 rows are one run each, of `route_day` at scale 0.001 on two workers, polled every 5 s, at a load average near 90 on 16 cores.
Failing all of a worker's queries at the first refused S3 request would be faster, but one broken object would then fail every user's queries.

With these changes, a run of 70 faults took 12 minutes at a load average near 100. It checked 802 answers and found no violation.
344 queries spilled, the highest VmHWM was 177.3 MB, and the slowest recovery took 41 s. A disk was judged slow five times, each during an injected fault of a spill disk.

## A second independent review

A reviewer who wrote neither the engine nor the check compared it with the brief, and closed five gaps.

| Gap | Change |
|---|---|
| The digest ignored row order | It covers the order under `ORDER BY` |
| The 60 s limit applied only to queries in progress at the start of a lasting fault | It applies to every attempt of every query |
| Release was checked only when idle, by when a kill could have hidden a leak | Spill files' ages are also checked before each fault. Reservations still are not: no table attributes them to a query |
| A fault could target a worker that was already excluded. In the rehearsal, 3 of 4 lasting cuts of sent packets restarted nothing | Busy workers are chosen first. Since then, 20 of 20 restarted queries |
| Only an upper bound on the time to a retry was recorded | Each attempt's time is recorded |

Ten planted defects each failed the check: a duplicate row, a missing row, reversed rows, an error, an attempt of 61 s, deleted manifests,
an old spill file under load and when idle, a lowered cap, and a worker's exit. The first five were planted in the record.

Tests that had changed since 03f51d9:

- The stalled receiver's bound rose from 2,048 to 2,600 KiB, with the documented window from 1,792 to 2,560 KiB. The slack fell from 256 to 40 KiB.
- The short soak allows the coordinator 50 MiB in 7.5 s, where it allowed 100 MiB in 9 s. Its check of workers is new, and failed on a planted leak of 8 MB/s.
  The long form's median ignores growth in two of five rounds, and no RSS check sees a leak that fits in memory that the heap has retained.

These are all the runs of that review. Each is two clusters on 8 cores each, and none had a violation.

| Commit | Seeds | Faults | Answers | Spilled | Highest VmHWM | Slowest retry after a kill; a pause or cut; a pairwise cut |
|---|---|---|---|---|---|---|
| 41ae16d (rehearsal) | 11, 12 | 56 | 1,257 | 9.0 GB | 176.4 MB | 0.3 s; 11.3 s; 21.1 s |
| 19eaffa | 1, 2 | 210 | 4,006 | 24.6 GB | 176.3 MB | 0.9 s; 12.1 s; 20.4 s |
| e4d312b | 3, 4 | 210 | 4,091 | 30.9 GB | 176.3 MB | 0.3 s; 11.7 s; 24.6 s |

Open findings:

1. **A pairwise cut misses the aim of 15 s**, in 25 of the last run's 105 retries. In the two slow cases examined, one coordinator's queries all restarted
   after about 20 s. The likely cause is that each coordinator learns of the cut only from its own queries, which wait for their turn behind the other's.
2. **One frozen store can cost a query two attempts.** Its retry failed with the same error within 10 ms, probably on a worker whose own report of the stall
   was about to arrive. That query was one of the five that ran out of attempts, and would otherwise have had one more.
3. Only 30% of the answered queries spill at scale 0.002, so 4 of 7 lasting slow disks restarted nothing.

## After background spill I/O and relays

A third review, again by an author of neither the engine nor the check, made two changes before it ran the check.

**The check of spill files' ages had a race.** `tests/faults/test_faults.py` failed twice with "holds a spill file of 2 s ago". In the log
examined, that was before the first fault, about 2 s into the load, when no query could have ended 30 s earlier. The check computed the age
of the oldest query, then listed the descriptors, and then computed each file's age. Beside 31 client threads, that takes up to 5 s, and
each file seemed older by the delay. The 2 s retention of unused files, which was blamed first, could only lengthen the listing.
The check now compares each file's modification time with the same query's start time.

| On one loaded cluster, without the retention | Old check | New check |
|---|---|---|
| No leak, 1.5 s added to each listing | 7 violations | None |
| A planted unlinked file, in the checks that ended 7, 17 and 29 s later | None | None |
| The same, 40 s later | 1 violation | 1 violation |

**No client sent a query meant for the short class**, which has its own queue, memory and CPU share. `depot_day` is now one of seven statements, and gave 790 answers.

Four runs at 16192ef, with 238 faults and 7,156 answers, had no violation. A retry took 0.3 s after a kill, and 10 to 11 s after a pause or cut.

Open findings:

1. **Scale 0.002 now spills too little**: 453 queries and 7.2 GB, after 1,207 and 30.9 GB. 19 of 28 lasting disk faults restarted no running query.
   At 0.004, 189 queries spilled for 451 answers, and the longest attempt took 25 s under disk faults alone. That scale is untested with the other faults.
2. **None of 15 lasting slow disks restarted a running query**, where 3 of 7 did before. All queries ended within 23 s. Whether background writes
   hide the slowness from the queries or from the detection was not determined. The coordinators judged a disk slow only while it was frozen.
3. A pairwise cut still misses the aim of 15 s, in 18 of 176 retries.
4. A lasting frozen store now causes no retry. Most queries fail with 53000 after 24 to 26 s, since no worker is available.

## After the single scheduler

A reviewer who did not write the scheduler checked 3d14f4c, at a load average of 70 to 165 on 32 cores.
[The promises](../docs/promises.md#results) has the figures of the run, with 48 faults and seed 37.

| Promise | Verdict |
|---|---|
| The cap, whole results, exact answers, release within 30 s | Kept |
| A retry or an error within 60 s | Kept. Pauses and cuts now cost 2.5 s, pairwise cuts included |
| One worker's fault causes no client error | Kept in 36 faults |
| A queued query loses nothing in a fault | Kept for faults of workers: no query was retried before its first attempt. **Not kept** in findings 2 and 3 |
| A query that crashes workers fails alone | **Not kept**: finding 1 |
| A join on one hot key does not delay other queries | Kept only while it gets half of a core: finding 4 |
| Clocks, fairness between users, queue limits | Not checked |

The check allows any error during a fault of the store or of the client's coordinator, so findings 2, 3 and 5 come from reading its record.
It also let any two faults exhaust a query's four attempts. Only crashes and disk faults may now do so.

### Findings

1. **A query that crashes workers fails others.** Eight clients ran heavy queries on 4 workers. A script killed and restarted one worker 0.2 s into each
   attempt of a ninth query, which it submitted three times, 15 s after each failure. That query always failed after four crashes, in 1.6 to 9.1 s.
   - With two coordinators, 2 of 78 other queries failed, both on the other coordinator and at the fourth crash. Each coordinator isolates only its own last attempts.
   - With one coordinator, 3 of 61 failed. They were still taking turns for their last attempts when the query was submitted again, and a first attempt is not isolated.
2. **A store that hangs for 25 s fails the whole queue.** After 15 s every worker reports stalled storage, and 10 s later no worker has been usable for 10 s.
   That gave all 30 errors of SQLSTATE 53000. 24 of those queries had not started, and their message does not mention the store.
3. **A coordinator's pause fails queries that start after it.** After a pause of 31 s, 8 queries ran to their end and then failed with 40001, since their claims had expired. Five had been queued throughout the pause.
4. **Occupation needs 1 s of CPU time in 2 s,** which a contended worker does not get. Four clients ran heavy queries on 4 workers of one thread, beside an endless self-join on one key.
   Both runs had no error and no retry.

   | Cores that the self-join got | Answers in 20 s before it | In each 20 s beside it | After it | Longest latency before, and beside it |
   |---|---|---|---|---|
   | 0.67 (`nice -10`) | 68 | 60, 74, 83 | 106 | 5.1 s, 7.4 s |
   | 0.34 | 26 | 8, 13, 22 | 22 | 8.0 s, 20.7 s |

5. **One hung store used up two queries' four attempts in 0.8 s.** Each worker reports the stall at its own tick, as a spill failure, which is charged and has no retry delay.
6. While one worker's spill files were being overwritten, a query waited 58 s in the queue, and retried queries spilled up to 1.8 GB each. The cause was not determined.

### Unequal weights

`tests/execution/test_unequal_weights.py` compares 24 queries with DuckDB, with and without relays. All answers were exact, also in runs with 4 workers and with forced spilling,
at weights from 0.375 to 0.875. The hard part was to lower a weight on contended cores:

| Slow workers, and load | More cores | 2 cores |
|---|---|---|
| 1 of 4 has 2 threads in place of 5 | 5 s | Not in 35 s |
| 6 of 18 have 1 thread in place of 2; an arithmetic cross join | 8 to 15 s, or more | Not in 40 s |
| 2 of 18 pause for 60 of each 110 ms; the same join | 21 s | Not in 70 s |
| 2 of 18 pause for 300 of each 500 ms; the same join | 4 to 8 s | Not in 55 s |
| The same, with 16 MD5 calls for each row (chosen) | 4 to 20 s | 4 to 7 s |

So a worker at 0.4 of the others' speed can keep its full weight when pages are cheap and cores are contended. The likely cause, which was not confirmed, is that the kernel
preempts a thread between two of its slices, where neither the wait nor the pause is measured.

## After the retry policy, health by resource and the bucket map

A tester (a model that wrote none of these) ran the check at scale 0.0003 with `--refusal-probability 0.02`, at a load average of 30 to 120 on 32 cores.
No run had a wrong answer, a forbidden error, a stall of 60 s or a leak.

| Build and cluster | Options | Faults, overlapping | Answers, retried | Longest stall | Violations |
|---|---|---|---|---|---|
| f6aca3c, directory | `--seed 11 --overlapping 0.7` | 37, 14 | 3,490, 228 | 31 s | 11 of history, 1 of cancellation |
| f6aca3c, S3 | `--seed 12 --overlapping 0.7` | 40, 15 | 4,115, 275 | 51 s | 1 of cancellation |
| f6aca3c, directory, 16 workers, 3 coordinators | `--seed 13 --overlapping 0.8 --lasting 0.75 --cancelling 0.1` | 39, 16 | 6,759, 328 | 40 s | 17 of replaced files, 1 of cancellation |
| 962bd84, S3 | `--seed 14 --overlapping 0.8 --lasting 0.6 --cancelling 0.1` | 42, 16 | 3,748, 321 | 56 s | 2 of cancellation, from its record. A bug in the new history check ended the run there |

- **History.** The check read `system.queries`, which has the last 1,000 queries, after over 1,400 more had ended. It now reads the store.
- **Replaced files.** One replacement failed a query after 18 attempts on the same listing. 6fe36bc added the missing new listing. In the last run, 17 of 381 reads ran again, and none failed for a replacement.
- **Cancellation.** The time included the client's digest of a delivered result, and no longer does. In both remaining cases, the coordinator's log shows the query as finished before its
  cancellation, and the client, one of 60 Python threads, was still receiving. That alarm can recur. The first three runs did not record which query was late.

The check now also keeps the node id on the spill disk, copies it between workers, overwrites the bucket map and replaces a file under its readers.
A coordinator's cut from its workers permits 53000 only after 53 s, not 10.

A second checker, with another client and overlapping faults of 5 to 31 s, found no violation at 962bd84 in 9,322 statements and 22 faults. Its longest cancellation took 1.1 s, or 0.01 s
on the query's own coordinator. Its first run took `node_id` for a spill file, and reported 416 wrong answers. Those went away with `ELSE 0.00` for `ELSE 0`, since it compares with DuckDB's text.

### The bucket map

9,149 random joins of every type, with long runs of equal keys and mostly in shared passes, all equalled DuckDB's. They ran on 4 to 21 workers with weights from 0.31 to 1, with relays, run-time filters and a hot key.
For three quarters of them, workers were killed, drained, added and restarted on empty and copied disks, the two coordinators saw different workers, and the map was damaged or replaced by an old one.
Workers also started on a full disk and with a damaged cache directory. On a frozen disk, a start waits for the thaw, and so does an exit after a change of the node id.

`python -m sharing_fuzz --groups 250 --seed 910000 --workers 5` had no wrong rows in 2,531 members at f6aca3c. It reported a group that no worker admitted, and a member of seed 910186 that exceeded the result quota only in its group.
The latter recurs at 962bd84, and its cause was not determined.

### Findings

1. **Repeated pauses held a query.** Each silence was compared with the work at risk by itself, and an answered one raised the timeout for the next. A worker that ran for 0.3 s of every 8.3 s kept a query
   for 75 s, until it counted as slow. A worker's silent ticks now add up, less those in which it has answered at once, and a total of one lease interrupts its executions. That query now restarts within 17 s.
   A total for each execution was rejected, since rare pauses would restart a query of several hours.
2. **A quarantine blocks the only worker,** for twice the CPU time of the longest crashed attempt. After an attempt of 25 s, a short query waited 49 s, against 0.03 s at edab888. It is open:
   `tests/known_bugs/test_crash_issues.py`.
