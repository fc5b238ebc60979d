# Connections between workers

## Problem

1,000 workers need 500,000 authenticated connections, and the first wide query opens them all at once.

## Authentication

Certificates need issuing, naming and renewal. Every process instead derives one Ed25519 key from a shared secret and
presents it as a raw public key, so rustls does mutual TLS 1.3 with one option and no PKI. The cost is that workers are
not told apart, and that changing the secret needs a restart. TLS adds about 8 ns a row of 10 bytes (11 to 19 ns).

## One socket for each pair

One socket for each direction needs no tie-break, but doubles 13 KB of heap and 4 KB of kernel memory a peer. So if both
dial, the smaller id wins, and the loser's queued messages move to the winner.

The first version allowed 32 dials at a time, each with 10 s in all. On an overloaded machine, with TLS:

| Version | 100 workers | 400 workers |
|---|---|---|
| First | 1 retry | 2 retries, "no connection within 10s" |
| Final | 0 retries | 0 retries in 3 runs; 1 more, at minimum credit, was stopped unfinished at 200 s |

I had assumed that handshakes were simply slow. Reading the code showed a convoy as well: a worker whose own dial was
still waiting for a permit rejected its peer's socket, and the peer held its permit while it repeated the whole TLS
handshake every 100 ms. Every sender also began with the same receivers. The changes were made together, and were not
measured one by one:

- a dial that has not started always yields to the peer's socket;
- a rejected dialer releases its permit and waits 500 ms;
- 8 dials at a time, with a timeout for each step;
- senders start at different receivers;
- a connection is pinged only if it owes a reply. Before, every used connection was pinged once after each query.

That unfinished run was probably short of CPU. A repeat at a load average of 100 to 200 needed 635 CPU seconds, got 2.6 cores,
and was exact after 245 s, with one retry after a handshake timed out.

## The limit on peers

Connections were never closed, so a worker that had met more peers than its heap covers could abort. A closing handshake
was not needed: after 10 s without a message the peer already treats a closure as stale, and repeats its announcement. Closing
every connection that early would cost a quiet cluster its handshakes in each query, so that happens only at the limit.

## What still misses

1,000 workers on a share of about 6 cores ran `route_day` exactly, but only at the fourth attempt and in 164 s. Two peers
did not respond for 10 s and one lease expired: each process had under 1% of a core. 31 queries at once were run on 100
workers only. Nothing here was run on separate machines.

Each pair of sender and receiver costs 100-250 microseconds of CPU on such a machine, however few rows it carries:
`route_day` at scale 0.01 took 12 CPU seconds on 8 workers and 72 on 400. The profile is flat (wake-ups 13%, then cache
misses everywhere), so the remedy is a narrower stage, which the planner now chooses.
