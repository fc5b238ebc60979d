# The coordinator's memory in a soak

**Problem.** A 30-minute soak with random cancellations grew the coordinator's RSS from 108 to 119 MB. We suspected a leak, or
a bounded structure that was still filling.

**Cause.** heaptrack found only 0.7 MB live, so it was not a leak. glibc gives each new thread an arena, up to eight a CPU, and each
arena keeps its peak. Threads for blocking calls come and go, so ever more arenas were touched.

| Option | Outcome |
|---|---|
| One arena a CPU (chosen) | Over the second half of two 30-minute runs: 138.8 to 136.3 MB, and 136.0 to at most 138.5 MB. |
| mimalloc, tried for speed ([short queries](short-queries.md)) | 324 MiB of RSS instead of 97, with huge pages. |

**The test.** The first of those runs failed a check on the workers that had just been added. One worker's RSS rose by 10 MB in one
step, which is a new high-water mark: a worker's heap keeps freed pages, within its cap. The check now bounds the median growth of a round.

The detailed notes of this investigation were lost before they were committed. This entry was rebuilt from their summary.

## Streaming a large result

**Problem.** The coordinator reached 705 MiB while it streamed a 2 GiB result, and nobody had tried a larger one.

VmHWM in MiB, from 77 when idle, after reading `scan_events` over Flight SQL (twice, except for the largest) and then with
`COPY`, on 16 shared cores with a directory store:

| Option | 0.4 GiB | 1.8 GiB | 7.2 GiB |
|---|---|---|---|
| Each verified part is cached while the 256 MiB last | 460 | 592 | 562 |
| A result is cached only if all of it fits (chosen) | 332 | 364 | 333 |

Memory was bounded already. But a large result filled the cache with its first parts, which saved little of its second read
and left nothing for small results. The times differed by less than the noise. About 200 MiB of what remains is still resident
afterwards, probably as freed part buffers in glibc's arenas. A fixed `M_MMAP_THRESHOLD` should return them at the price of
page faults; it is [now set](bugs/arenas-keep-freed-memory.md).
