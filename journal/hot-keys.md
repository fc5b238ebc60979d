# Hot keys at any width

**Problem.** One key has 5% of the events. On 8 machines its owner received 1.5 GB and the others 0.9, and the network was
the limit. Keys were spread only from 16 workers, because the second branch cost two exchanges and a second scan of the
build table, all in series after the slowest worker. The detector looked for a destination with twice its share, which
that key gives only from 20 workers.

## Finding the keys

A sampling stage before the build would let the hot build rows travel with the others, and need no spool. But it delays
every query, misses keys that appear late, and works only where the probe input is a scan. Senders therefore decide while they stream.

Every 61st row votes for a majority key in one of 512 slots. Only rows that are sent vote, so the owner sees each key, which
keeps the match flags of a preserved build side right. Voting and selecting the rows take 0.3 ns a row.
NULL shares its hash with one integer. A filter used to drop NULL keys first, for every such join; the router now sends that integer.

## Getting the build rows

| Option | Further stages | Verdict |
|---|---|---|
| Broadcast the keys, scan the build table again, broadcast its matches | 2, always | the old plan |
| Send the keys to their owners by an exchange | 2, always | no |
| Let the owner detect hot keys by itself | 1 | It could miss one that a sender kept, which loses rows |
| Report the hashes to the coordinator, which returns them with the end of the exchange | 1, and none without a hot key | chosen |

On 4 workers at scale 0.05 the broadcast takes 1 ms, and joining the 15 million kept rows 0.1 s of 4.3 s. They match a
table of one row, at 9 ns each instead of 38. The spool keeps only write buffers unless memory is spare, so it displaces no table.
The gain on a real network was not measured.

An owner that leaves the join early, under a `LIMIT`, broadcasts nothing. A left join would then emit the hot rows as unmatched.
Forbidding a `LIMIT` in the stage is not enough, since a shared pass has its limits in other stages. Owners therefore confirm
their keys, and senders drop the rows of the others, as a closed receiver would have.

The output of both branches is not partitioned by the keys. Below 16 workers, a second shuffle costs more than the skew, so
a join whose keys are used later is not spread there.
Aggregations also keep that limit: their second branch stops relays from merging groups.
