# Delivering rows to clients

## Problem

The main job returns 720,000 rows of six columns, and their delivery is part of its time.

## The message loop

pgwire's handlers take one heap-allocated `DataRow` at a time, do not read the socket while a statement runs (so a
disconnection cannot cancel it), and accept 1 GB messages before authentication. We therefore use pgwire for messages, TLS
negotiation and SCRAM, and run our own loop. `arrow-pg` was dropped with those handlers. Neither alternative was timed.

Rows are written from typed slices straight into one buffer for each batch, on up to four threads and in order. The
bytes of 68 boundary values were recorded from PostgreSQL 15 and are a test.

## Measurements

All were taken on a shared machine with a load average above 100, and with the planner, coordinator and server crates at
`opt-level = 1`. Wall times are therefore upper bounds; CPU time is the coordinator's. Results were read with
`query_result`, so they include verification but no execution.

| Statement | Client | Best wall time | CPU |
|---|---|---|---|
| `SET` | psycopg | 0.04 ms | 0.06 ms |
| `SELECT 1` | psycopg | 0.8 ms | 2.4 ms |
| `SELECT * FROM routes LIMIT 1`, on the cluster | psycopg | 4.9 ms | 6.6 ms |
| The main job's 720,000 rows, text | psycopg | 410 ms | 165 to 190 ms |
| The same, binary | psycopg | 300 ms | 90 to 96 ms |
| 10 million rows of five columns, text | psycopg | 5.2 s and 8.3 s in two runs | 2.9 to 3.2 s |
| The same over Flight SQL, first version | ADBC | 6.7 s | 2.7 s |
| The same after the fix below | ADBC | 3.2 s | 1.8 s |

Flight SQL was at first slower than text. The guess was UTF-8 validation and copies, which led the profile, but the
client had received 38,364 batches for about 1,220. `FlightDataEncoder` sizes a batch by the capacity of its buffers, and
every column points into an 8 MiB part, so it cut each batch 31 ways. Turning its splitting off, and loading the next part
in the background, were measured only together. The ratio within one run was 2.6, but that
compared a decoded Arrow table with libpq's undecoded text. See the last section.

For text, 60% of the CPU is in formatting values. `SELECT 1` has a flat profile: copies of DataFusion's session state,
the planner's stack mappings, and hand-offs between threads.

## Formatting by column

Formatting was 57% of the coordinator's profile for 720,000 rows. Branch-free scalar code for a column at a time left 46%. Text that is aligned to the
end of its cell needs no variable shift, so it vectorizes, which leaves 36%. CPU time fell from 196 to 161 ms. Half of the remainder is assembling rows.
The elapsed time barely moved, since libpq reads on one thread.

## Flight SQL into data frames

`tools/bench/delivery.py`, now part of `tools/bench/results.py`, timed the same destination over both protocols, query included. The cores were shared in every run.
Into pandas and Polars, Flight SQL was 3.2 to 4.5 times as fast as ADBC's PostgreSQL driver, in two runs before the changes
below and two after ([one in full](../docs/clients.md#flight-sql)). A run with only the first change gave 2.5 for pandas
and 3.4 for Polars, and one at a load average of 170 gave 2.1 and 1.8. Against libpq's undecoded text the
ratio is 1.5.

The guess was that one task, which cast and encoded every batch, limited the stream. The profile is flat instead: reading
parts 18%, zeroing their buffers 14%, socket writes 14%, UTF-8 validation 13%, copies 7%, the cast 4%. The query takes
40% of the time, and the client needs about 1 s of CPU.

| Change, each measured alone | Coordinator's CPU, before and after | Kept |
|---|---|---|
| Encode batches on four threads | 2.0 s, 2.0 s | Yes: it shares the PostgreSQL protocol's code |
| `GetFlightInfo` does not read the result | 1.3 to 1.9 s, 1.5 to 1.9 s | Yes: on S3 it saves a download, which was not timed |
| A relay task joins HTTP/2's 16 KiB frames into 256 KiB writes | 1.3 to 1.9 s, 1.6 to 1.9 s | No |

None changed the elapsed time by more than the noise. The second moved its 0.3 s into `DoGet`, probably because the first
read had also faulted in the buffers. Skipping UTF-8 validation was not tried: it is unsafe if the store is not trusted.
