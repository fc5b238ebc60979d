# Throttling by S3

## Problem

S3 answers 503 SlowDown past 5,500 requests a second for a prefix. `object_store` retried each request by itself, at least once a second, and gave up after 11 s. A scan with hundreds of
open requests so took nearly every free slot, and other users' listings failed. The worker's limit on concurrent requests reacted only to latency, and never saw a 503.

All numbers are from a mock on loopback, not from Amazon S3: 2 workers of 32 threads, 640 MiB and 13.75 requests a second for each, and a query on ten rows every 2 s.

| | 503 responses | Served ranges | The scan | The small queries |
|---|---|---|---|---|
| edab888 | 53,415 | 2,087 | 77 s, with a restart | 2 of 10 failed; up to 42 s |
| Pacing, and ranges of up to 8 MiB | 292 | 328 | 13.0 s | None failed; up to 0.7 s |

The limit allows those 328 ranges in 11.9 s. The larger ranges alone account for the fall from 1,443 ranges without a limit to 328. Pacing was not measured without them.

## Options

- **Halve the concurrency on a 503.** Not built. Two open requests with 20 ms of latency are still 100 a second, and listings and uploads do not pass that limit.
- **A rate for each process and bucket, below `object_store`.** Chosen. A refusal takes a quarter off and a response adds 0.5, so a rate r is stable when 2 / (r + 2) of the requests are refused.
  Clients that see the same fraction have the same rate, and sporadic refusals of 0.1% leave it above the 1,000 at which pacing ends.
- **One queue for that rate.** A small query would wait behind all of a scan's requests. Each table has one request in the queue at a time.
- **Start at a low rate.** It would save the first refusals, and delay every query on a bucket that does not throttle.

## Credentials

`object_store` fails or delays every request once it tries to renew, five minutes before the expiry, and does not reveal that time. The wrapper renews in the background and keeps the
last credentials. Requests still wait for 1 s, in case those were issued for less than five minutes.

## Denied commits

A final 403 does not prove that nothing was written, since the client may have retried a request whose response was lost. So attempts are counted below the client, and a
commit fails with 42501 only if every one was denied. The same holds for a 409 to an export's completion.
