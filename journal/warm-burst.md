# The CPU time of a warm burst

**Problem.** A warm `varied` burst costs each worker about 4.4 CPU seconds here, and 7.5 on small machines. A warm `route_day` takes half of its cold CPU time, against a goal of 0.4,
and the query that fills the cache 2.3 times, against 1.3. **The changes below gain 0% to 7% of a burst, and both goals are still missed.**

Figures are for scale 0.02 on 8 workers x 1 thread x 200 MB. The 32 cores had a load average of 60 to 260 and no hardware counters. Equal runs differed by 15%, and bursts by more,
since their groups vary. Only the shares within one profile, and bytes, resolve smaller differences.

## Where the time goes

| Part of one burst's profile | Share |
|---|---|
| Kernel, two fifths of it on the disk threads | 19% |
| Direct aggregation; hash aggregation | 12%; 6% |
| Join | 10% |
| Decoding the cache, checksums and runs | 10% |
| Filters and gathers | 6% |
| Allocator; copying and clearing memory | 5%; 3% |
| Expressions | 4% |

No function of ours has over 5%. A burst makes about a dozen passes, which read 6 to 8 GB, where one pass over all columns reads 1.3 GB.

**Roofline (arithmetic).** The prototype takes 13 ns an event for one aggregation, and 32 for five in one pass, so 4.75 for each further one. A burst's members accept about six
times the events, if its five `route_day` share one aggregation. One pass would thus take about 37 ns an event, or 0.55 s a worker. The gap to 4.4 s is a factor of about two in the
operators, and the rest is repeated passes and the queries that join none.

## Changes

| Change | Its own gain |
|---|---|
| Build rows in the cache's order get an index of chains, and stay in their columns | Samples in the join and in gathers, switched within one process: 400 to 210 for a 30-day variant. For `route_day`, 668 to 795, while its unchanged aggregation went from 630 to 768: none |
| Runs are expanded by vector permutations, set bits are listed from a table, 32-bit integers are decoded in place, and an outlier costs 16 bits in the choice of a width | Decoding and runs fell from 10.0% to 9.0% of `route_day`, and now include the join's expansion, which had 1.5%. A read takes 8.6 instead of 8.2 bytes an event |
| Filters compress vectors down to an eighth of the rows, and list their rows without branches | Removes the 0.75% of a burst that Arrow's row lists took. The net gain was not measured |
| A request spans gaps of 48 instead of 16 KiB | Not measured. A request costs about 0.1 ms of kernel time, and a text column of 3 bits left a gap of about 20 KB |
| The index prefetches 48 lookups ahead | Not measured. Before, 85% to 92% of the lookups' samples were on their loads |
| A fill sends a row's rank in its batch and section instead of its position | The fill of `route_day` sends 2,002 instead of 2,037 MB, and that of the other columns 1,544 instead of 1,661 |

| CPU s, both builds running at the same time | Before | After |
|---|---|---|
| `route_day`, cache off | 7.8, 7.8 | 8.4, 8.2 |
| The one that fills the cache | 17.6 | 18.9 |
| Warm | 4.1, 4.2, 4.2 | 4.1, 4.2, 3.7 |
| `parcel_rollup` | 2.3 | 2.4 |
| Two selective variants | 1.45, 0.70 | 1.26, 0.61 |
| Bursts of three seeds | 32.6, 37.5, 36.1 | 32.4, 34.7, 34.8 |

## Wrong guesses

- **Equal orders make a probe sequential.** They do, but it is sparse. A segment of events has a ninth of the parcels, so each lookup still takes a cache line of its own, and now from
  several arrays. Only the build became cheap. An index for each build segment would be denser. Dense ordinals would be as sparse, unless they followed the source order.
- **A batch's buffers overflow the second-level cache.** Blocks of half the rows took 3.8 to 4.0 s for `route_day`, against 3.3 to 3.6.
- **Fewer bits in a row save as many bytes.** A page rounds a last plane of over 56 bits up to 64.

## Not built

- Filtering before decoding. Differences and outliers need the whole chunk, and a shared pass needs most rows, so this could save only the conversion and one copy.
- Pruning by a join's key range. The coordinator sends those bounds only to scans that request splits.
- A fill without section numbers, which take 15 of about 130 bits. Relays and receivers would hash the keys again.
- Narrower partial groups. On 382 machines, sending and merging them took 10% of `route_day`'s CPU time, and the partial aggregation 30%.
- A fill's profile is flat too: the sort has about a tenth. Its goal still needs a query that consumes the rows while they are stored.
