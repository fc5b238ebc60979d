# The bounded heap

## Problem

The cap bounds the resident set. The research measured glibc, jemalloc and mimalloc at 2-6 times their live
bytes, and found that confining them to a fixed region turns fragmentation into failed allocations.

## Options

1. **`rlsf` in a fixed region.** Not built: the research already had failures at 64 MB with 48 MB live.
2. **One virtual range per size class**, the design's suggestion. Not built, for two reasons found on paper. A
   cached block that is reused for a smaller request of its class keeps its whole old size resident, so it costs
   either up to a class step of unreserved memory or an `madvise`. And memory never moves between classes without
   page faults, although every join turns small page buffers into large tables.
3. **One huge range of coalescing page runs**, each used, cached or clean. Chosen. A block costs its page-rounded
   size, freed memory serves any size, and fragmentation costs only addresses.

Small objects use one-page slabs instead of `rlsf`, so that a survivor retains 4 KiB at most.

## Measurements

`cargo bench -p plimsoll-memory`, limit 220 MiB. Single runs on 32 cores at a load average of about 240, so the
times show only large differences. Times are ns per thread and operation, touching every page.

| Workload | Threads | glibc | Bounded | glibc VmHWM (kB) | Bounded VmHWM (kB) |
|---|---|---|---|---|---|
| 16 B - 1 KiB | 2 | 36 | 13 | 3,444 | 3,340 |
| 16 B - 1 KiB | 8 | 43 | 83 | 4,736 | 3,968 |
| 8 - 512 KiB | 2 | 6,184 | 1,458 | 17,548 | 19,292 |
| 8 - 512 KiB | 8 | 33,038 | 7,107 | 20,168 | 27,816 |
| 4 KiB - 4 MiB | 2 | 29,964 | 23,870 | 209,624 | 197,908 |
| 4 KiB - 4 MiB | 8 | 109,618 | 36,220 | 236,540 | 227,288 |
| Random updates of a 128 MiB table | 1 | 18.9 | 11.7 | 133,556 | 135,852 |

- The last row is the gain of huge pages alone.
- With a third more live blocks in the 4 MiB workload and 2 threads, the heap works at its limit and was slower
  than glibc (52 against 27 µs), while glibc reached 265 MB. With 8 threads allocations failed, which looked
  like a bug. The statistics showed 97.9-98.8% of the limit in use at each failure: the live data did not fit.
- Thread caches of one page a class took 162 ns with 8 threads, from contention for the lock. Two pages took 83-88.
- In `route_day` (scale 0.01, one worker, 200 MB), the heap's functions were under 1% of the profile, and a run
  had about 12,000 page faults.

## Huge pages

Leaving `MADV_HUGEPAGE` on would let `khugepaged` fill in purged pages behind the count. So the range is
`MADV_NOHUGEPAGE`, and the advice is switched on only while counted pages are faulted in or collapsed.

Purging part of a huge page lowers the resident set at once, but a cgroup stays charged until the kernel splits
the page. The heap's test, with a limit of 64 MiB, peaked at 122 MiB in a roomy cgroup. It survived in one of 67 MiB,
but took 17 s. With `MADV_COLD` forcing the split first, it peaks at 66 MiB and takes 7 s.

## A zone for large runs

**Problem.** `route_day` at scale 0.1 took 110 CPU s with caps of 256 MiB, and 82 with 500 MiB, although it spilled almost
nothing. With the small cap only 16 of 200 MB were in huge pages, against 295 of 317. The build side fills the heap with
64 KiB buffers of 64 interleaved partitions. Converting a partition frees scattered holes, no 2 MB table fits in one, so holes
are purged, and each purge splits a huge page. A prefetched random read of 128 MB costs 11 to 15 ns with small pages and 8 with
huge ones, with 16 cores busy.

| Option | Outcome |
|---|---|
| Purge, longest run first, until a table gets whole huge pages | 25 to 45% huge. The longest runs were the table builder's own temporaries, so they were faulted in again for each table. |
| Cut tables into pieces that fit the holes | Not built. It adds a dependent load to each lookup, and any purge at all, such as for 20 MB of temporaries, would still split nearly every huge page. |
| `MADV_COLLAPSE` each region that becomes fully resident | Not built. It must hold the heap's lock, or it refills purged pages behind the count, and it can take milliseconds. |
| Runs of 128 KiB or more get their own half of the addresses, and each half purges the other first (chosen) | 170 MB huge. `route_day` took 98.7 CPU s at 256 MiB and 102 at 500 MiB in adjacent runs on a loaded machine. |

Page zeroing in `parcel_rollup` fell from 10% of the profile to under 1% after its first run.

**What failed.** The first version let the large zone take any addresses. The heap's random test then reached 3.7 MB of
metadata for a limit of 64 MiB, against 1.5 MB before, because one live block pins a whole region. The zone now ends at 1.25
times the limit, and later requests go to the small zone.

## The budget

Adding 36 MB of mapped code to the socket allowance left a pool of 185 MB at 256 MiB. The resident set does not
count sockets and a cgroup evicts idle code, so they now share one part. The pool is about 191 MB.

## Many threads

**The lock.** With 28 threads, about a fifth of `route_day`'s profile was futexes and context switches, and the heap's lock led the contended ones. Each CPU now keeps up to 128 freed runs.
On 2 workers x 8 threads that alone saved 2.4 of 43 CPU seconds, which is near the noise. Afterwards the lock caused about 2% of the waits of 2 x 14 threads.
A cache for each *thread* was rejected: a worker has up to four threads for each CPU, and the arena must be able to empty every cache before it fails an allocation.

**The first query.** A new worker with 28 threads used 2 cores for 7 s. Switching `MADV_HUGEPAGE` takes the address space's write lock, which
waits for every fault in progress, and this virtual machine takes milliseconds to fault a fresh huge page. The advice now stays on beyond the last huge page that was ever divided.
The first `route_day` on 2 x 8 threads took 1.8 to 2.6 times as long as later ones before, and 1.0 times after; on 2 x 14 it takes 1.7 times. Other changes lay between those runs.
