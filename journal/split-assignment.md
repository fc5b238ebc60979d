# The head and tail of a query

## Problem

On 400 one-core machines, `route_day` used 63% of the CPU for its first 3 s and 25% for its last 4 s. Cached splits were placed up to
two beyond the mean of 2.25, each lane waited for each split and then for its first blocks, four round trips to all workers preceded
the first byte, and 30 MB of result were 329 objects.

Times below are from one loaded 32-core machine, with MinIO behind a proxy that delays requests by 20 ms. Nothing was measured on many machines.

## Splits

| Choice | Why |
|---|---|
| Place splits as before, and move each excess one when the list ends | A limit of the mean *so far* makes each round a permutation, so one lost worker moves most splits. A limit by batch depends on timing, so coordinators would disagree |
| Steal when the owner would start the split two mean split times from now, checked every 10 ms | The old rule needed 2 s whatever a split took, and ran on the tick. In the test's model, one worker of four at a third of the speed costs 900 ms instead of 1,500 |
| The coordinator answers a lane's next request in advance | If the worker asked early, a request would no longer show when a split ended, and a busy lane could take the last split from an idle one |
| No advance in the last round | A slow worker would otherwise end with two splits |

**Reading ahead.** Twice as many lanes would overlap requests without new code, but operators keep state for each lane. So a queued split
requests its first blocks in revocable memory, and only while memory is spare. A selective scan on four threads went from 1.49 to 1.12 s.
Cached blocks take the same path, through a blocking thread. That costs about 18,000 more context switches for `route_day` at scale 0.02. On
four one-thread workers it took 4.1 s instead of 4.4 s, and 12.5 CPU seconds instead of 11.3, in one noisy comparison.

**Scratch.** By arithmetic, a split of `route_day` from S3 needs about 10 MB, and one thread's static scratch gives 6 MiB. Such a task used to claim
all 10 MB from the pool, by revocation. It now takes the static part and borrows the rest, which fits in the pool's headroom. A smaller prefetch
window would also have fitted, but the window is what limits the scan.

## Stages and the result

A chain of receiving stages starts at once. On 64 workers the first scan started 6 to 8 ms into the attempt either way, because loopback has no latency.

An unordered result goes to one worker for each 2 MiB of packed rows, and to at least 32. On 64 workers that was neutral: the last stages took 225 ms
against 227. It is meant for hundreds. One worker for a result estimated as small was rejected, since an underestimate would then serialize the write.

Within a worker, all lanes shared one encoder and waited for each part's `fsync`. They now write up to 16 parts at once, one more for each 8 MiB
written. `CREATE TABLE AS` of 18 million parcels on 8 threads went from 9.1 to 2.4 s.
