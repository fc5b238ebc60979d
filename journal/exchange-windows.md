# Filling a link

## Problem

On 8 machines of 8 cores, `route_day` at scale 0.1 took 8 s or more, longer than on 16 cores of one. Cores were 60% idle, and the
senders of events waited 337 s for credit. The exchange had been sized for two threads on loopback:

- A channel sent one frame for each round trip, which there is 3 ms when idle and up to 25 ms under load.
- An inbox held five frames, including those being consumed, so it could not feed eight lanes.
- One network thread served eight compute threads, and one lock covered every copy into an outbox.
- `SO_SNDBUF` and `SO_RCVBUF` were set, which turns off the kernel's tuning and is cut to `net.core.wmem_max` and `rmem_max`.

## Choices

**Several announcements, not a byte window.** Credit in bytes would need a balance for each channel at the receiver, and a
message that returns unused credit. Instead, a channel announces several frames, and each still gets one grant and one frame.
An idle channel therefore still costs nothing, and the deadlock argument is unchanged. Three details keep that true:

- Frames may overtake each other when a query changes class. A frame takes the smallest open grant that fits, which always leaves
  one for each of the others. Announcements can then use the fast queue; behind the frames they would arrive a window late.
- Further announcements are limited for each connection, by its share of the socket allowance. A limit for each channel alone would let
  the receiver's queues grow with peers times queries.
- Only frames of half the maximum size are announced ahead, so wide exchanges send no more messages than before.

**Limits from the cap, not an estimator.** Grants are open only for a round trip, so the memory in flight is the product of rate and
delay unless the link is full. Then the excess waits in the outbox, where it is revocable and short queries overtake it: TCP sizes what is in
flight, and `TCP_NOTSENT_LOWAT` bounds the rest. We expected an estimate from the minimum round trip to starve workers whose
network threads wait for a core, and did not build one.

**Several connections, not parallel TLS on one.** rustls keeps both directions in one state. Splitting it needs our own record layer
or kernel TLS, which our kernel lacks. Further connections reuse everything, and matter only with fewer peers than network threads.

## Measurements

`benches/shuffle.rs` with 16 threads and a 16 GB cap, at an MTU of 1,500 with `tcp_rmem` of 6 MiB and `tcp_wmem` of 4 MiB. The kernel had no netem,
so a program on a TUN device delayed each packet by 0.45 to 0.5 ms. Both workers and that program shared 16 virtual cores with other
jobs. Figures are GB/s in each direction at once, from single runs. Under the heaviest other load the last version fell to 0.8.

| Version | One peer, TLS, with the delay | 100 peers, plaintext, loopback |
|---|---|---|
| Before | 0.22 | |
| Windows, 4 connections and 4 network threads | 1.45-1.50 | 1.00 |
| 32 staging locks; one consumer woken a frame; producers woken once a quarter of the backlog is gone | 1.65 | 1.47 |
| 8 connections and 8 network threads | 1.7-2.1 | 1.81 |
| The same without the delay | 2.6 | |

The target was 3 GB/s. A byte sent plus a byte received costs 2.2 ns of CPU, so 8 network threads could carry about 3.6 GB/s each
way. In the measured runs they were 55% busy, while the delaying program took 5 cores and saturated four of its threads.
The profile is flat: system calls 28%, wake-ups 13%, AES 10%, copies in user space 10%, and checksums 9%, probably because they are
the first to read a cold frame. A read buffer of 128 KiB under TLS saved as much system time as its copy cost, and was dropped.

At 200 MB and two threads, four alternating runs took 8.6 to 10.5 ns a row with 8 peers, against 9.1 to 10.7 before, and 74 to 80 ns with
1,000 peers, against 65 to 77. With 400 peers there were 5 to 9% more packets. Socket buffers peaked at 3.3 MB.

On separate machines these changes were measured only together with those to the aggregation, the join and the scan; `docs/deployment.md` has the
result. Two runs there bear on the exchange itself:

- On 8 machines, `route_day` took 4.1 s at a cap of 500 MB, whose windows were then 5 MB, and 3.5 s at both 1 GB and 16 GB. Windows now reach
  10 MB at 500 MB, and on other machines the ratio to 16 GB was 1.07 instead of 1.16.
- On 3 machines with an MTU of 1,500 and `wmem_max` and `rmem_max` of 208 KiB, a broadcast moved 55 MB/s into each machine overall, and two of the three senders
  finished at 78 MB/s or more. Plain TCP moved 71 to 78.

## A busy cluster is not a slow link

A link counted as in use from each grant until its frame had arrived. With 200 workers on 8 cores, that time was mostly waiting for a CPU, and
it varied enough between workers that one after another was excluded for a slow link, until the query failed after 16 restarts. The time
now counts only as far as the frame's payload lagged behind its header. The same run then had no restart, and a link of 10 MB/s is
still detected. A link whose frames each fit in one packet no longer is.
