# The exchange's credit protocol and buffering

## Problem

Buffers for each channel cannot fit: 1,000 peers x 31 queries x 3 exchanges x 4 KiB is 363 MiB. But frames must stay
large, and a batch cut 400 ways gives slices of about 220 bytes.

All figures are from `benches/shuffle.rs` (rows of 10 bytes; CPU for one row sent plus one received) on a shared
machine whose load varied between 8 and 130. The same binary varied by up to 2x in CPU time with that load, so only
large differences below mean anything.

## Choices

**One message in flight for each channel.** A window of several grants needs offsets and sequence state for each
channel at the receiver. With stop-and-wait the receiver keeps 16 bytes for an announced channel and nothing for an idle
one, and sequence numbers belong to the connection. The price is one frame for each round trip and pair. On loopback
one worker moved 1.3-1.5 GB/s each way with 8 peers, four times what the main job needs. The window was built later: see `exchange-windows.md`.

**Small buffers for each destination, not sorted runs.** The plan was one run ordered by destination. Slices of several
runs would have to be gathered into a frame, about 100 I/O vectors of 220 bytes each, and the slowest destination
pins a whole run. I copy each slice once into a buffer for its destination, which grows geometrically and is reserved.
Runs survive only on disk, where one extent serves all destinations. Result: 23.7 KiB frames at 400 destinations in
22 MB of RSS. The run design was not built, so this is an argument and not a comparison.

**Frames halve under pressure.** With 1,000 peers and 31 queries that all push at once:

| Version | Mean frame | Peak spill |
|---|---|---|
| Fixed frame size; refused or revoked pages go to disk | 5.8-7.0 KiB | 183-382 MB |
| Halve on refusal or revocation, recover slowly | 2.2-3.9 KiB | 32-60 MB |

The fixed size made less urgent outboxes refill whatever the more urgent ones had just revoked. CPU a row was in the same
range for both at first (182-223 ns against 235 ns; 400 ns later, under heavier load). Halving was kept because the disk is
the joins' bottleneck. This case remains a miss: its frames are far below 16 KiB. Two-level routing was not tried.

**Row counts under the staging lock.** An atomic add for each slice, right after its copy, was 12% of the profile at 400
destinations. Moving the counts into the slots, along with the open buffer, took user time from 38 to 16 ns a row. The
load differed between the two runs; under heavy load the new code also measures 36-38 ns, so the gain is unproven.

**Frame size and staggering** at 8 peers, three alternating runs, user plus system ns a row with encoding and decoding:

| Variant | Runs |
|---|---|
| 256 KiB, first frames staggered | 20.7, 18.4, 18.9 |
| 512 KiB | 14.9, 13.3, 19.4 |
| 256 KiB, not staggered | 14.2, 18.6, 17.7 |

That was inconclusive, but whole queries were not: `route_day` at scale 0.05 took 35.2 to 38.5 CPU s with 256 KiB frames and 30.9 to
36.1 with 512 KiB (six runs each, alternating). Each frame costs several wake-ups. Frames of 1 MiB, and time slices of 3 ms instead of 1,
gained nothing more. Frames are now 512 KiB, in windows of four.

## Bugs, and what found them

- **An announcement overtook its channel's previous frame**, because control messages had the faster queue. The channel
  then had two grants, and a frame was matched with the wrong one. Ten socket tests passed; the benchmark at 1,000 peers
  failed within seconds. I first suspected the tie-break between simultaneous dials.
- **Credit stayed unused** while a consumer held a reassembled page. The simulation found it at seed 98. My first fix,
  for spilled frames, was a wrong guess at that seed, though it closed a similar gap.
- **`finish` checked memory, disk and memory again.** A page that is reloaded and revoked again evades all three checks.
  Found by rereading; it now checks memory while it holds the overflow's lock.
- **TLS did not fit its budget.** 1,000 idle connections take 13.1 MB of heap (4.8 MB in plaintext), against 10.5 MB of
  unreserved heap. The benchmark passed only because it uses no scratch. TLS now takes 12 MiB from the pool.

To test the simulation I broke the real code in six ways. It caught each within 57 seeds:

| Mutation | Report | Seed |
|---|---|---|
| A dropped frame grants before it frees its memory | an empty inbox grants no credit | 3 |
| Announcements use the fast queue | a channel has two grants | 56 |
| A partial reload forgets its offset | double delivery | 3 |
| Frames never request an acknowledgement | deadlock | 15 |
| No small grant when borrowing is refused | an empty inbox grants no credit | 3 |
| `finish` ignores the overflow | wrong row count | 3 |

It also reported two deadlocks in 4,000 seeds that were its own: its coordinator waited for a crashed worker's memory.
