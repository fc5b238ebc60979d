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
