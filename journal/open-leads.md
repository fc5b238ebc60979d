# Open leads

Suspicions without a test. Most come from reading the code, and were not reproduced. [Known issues](../docs/known-issues.md) lists the bugs that have a test.

## Data and answers

No fix is possible for [lost claims, or the loss of a store's newest objects](store-limits.md).

- The REST catalog was not fuzzed, and has met no real server.

## Hangs and failures

- While the Iceberg catalog hangs and a view reads it, a listing of columns fails after two timeouts, or 48 s. One took 75 s, which six such queries did not repeat.
- `a @> a` and `jsonb - text[]` are quadratic, though cancellable, and `EXISTS` over `unnest` takes 8 times as long as a lateral join.
- On a slow link, reservations outlasted a cancelled query by 12 s.
- Scans on a hung mount can delay other queries for the first 15 s.
- At 1,000 workers on tiny data, workers used 31 to 34 CPU seconds against edab888's 27 to 29, in an incremental build.
- 60 readers of all columns of 300 tables of 1,000 columns, on S3 with 30 ms of latency, stay within the budget, but none had finished after 110 s.
- An upload behind three cancelled ones on a slow link took 69 s, and 38 s before 7b6d46b. NFS's negative cache might make `part_check.rs` blame a healthy worker.
- `part_check.rs` delays `Finished` by up to 2 s, so a worker's later messages can overtake it.
- `NOT EXISTS` with an inequality, on a key of a million rows, looks quadratic.
- The parts that a worker stages for S3 are outside `--spill-quota`. Charging them would fail results under a small quota; a full disk restarts the query.
- One shutdown of a coordinator took about 14 s without a kill, which 68 further ones did not repeat. After a kill, that is the documented ticket in `commit_queue/`.
- Tasks are as fast as their round trips to the coordinator. On 400 machines, with three coordinators on one, that machine's network tunnel was saturated by 35,000 to 58,000 small packets a second, and two tasks
  of 65 and 75 CPU seconds took 31 s. Claims explain only a part of those packets; the rest may be retransmissions. On one machine, a proxy that delays each message by 0.1 s takes a warm join from 0.2 to 6.5 s.
- In that run, late heartbeats probably made one or two workers silent three times. Each time every waiting query was planned up to three times, and its group was dissolved.
  A query that is held for a shared pass waits without a limit while the pass ahead has ranges left, even if the workers are idle.
- With seven workers of which several had just restarted, a pause twice kept the interrupted queries in planning for 8 to 10 s, probably in the wait for a handover.

## Intended

- The cache of Delta's and Iceberg's latest file lists takes up to 3 GiB [outside `--memory-budget`](bugs/earlier-file-lists-unbounded.md).
- An empty `x.parquet` that is touched again fails its table. A file that is read and then truncated within one clock tick has the same times.
- An interrupted query that the remaining workers cannot hold starts, is preempted, and then waits until earlier queries end. The only alternative is to fail it.
  Test: `one_fault_fails_no_query_if_the_remaining_workers_cannot_hold_all`.
- Queued queries fail once workers have been unable to reach each other for 40 s, as in 73f8706. Each would otherwise wait to fail in turn, far beyond 60 s.
  Test: `every_query_fails_within_a_minute_if_no_workers_can_talk`.
- A worker with a tiny spill quota costs each query that exceeds it one attempt. It is not excluded, since unequal quotas are supported.
- A user's 47 underestimated queries hold up that user's short one on the same columns, for which the last of the 48 is not meant. One on other columns took 6 s during the burst, and another user's 0.1 s.
- A client that is lost behind a TCP proxy keeps its connection for as long as the proxy does, on both ports. The proxy acknowledges keepalives, and an HTTP/2 `PING` [times out behind a slow client's rows](bugs/slow-flight-client.md).

## Checks

- The simulation's `check_restarts` fails 3 of about 2,500 seeds with steps: 2366, 2467 and 3064. In each a query was preempted during or just after a short fault that interrupted nothing, and then waited behind earlier queries.
  Any change of the scheduler can move such a seed into the 300 that the tests run.
- `sql_fuzz` draws a few queries that are refused. Seeds 200445, and 941148 with data seed 9, need 165 and 77 MB of a worker that admits 59 (53000). Seed 911134 with data seed 7 is
  [not supported](../docs/sql.md#not-supported).
- `sharing_fuzz` reports seeds 1004 and 1100, whose results are within 1% of its quota. A pass stores the same rows in slightly more or fewer bytes, so the first succeeds only when it runs
  again alone, and the second only in its pass. Neither fails because of sharing.
- The fault check's matrix chooses the faulty worker at random, so that is seldom the one that gathers.

## From the testers of the first fixes after 0.5.0

None has a test. Most come from reading the code, or were seen once.

| Area | Lead |
|---|---|
| Store | A running 0.5.0 probably serves dropped users once the catalog has the new fields |
| Faults | A slow upload counts as an outage at 55 s. No input is known that reaches the limit of 64 retries, so only a unit test does. |
| Clients | Not tried: Arrow's Java driver |

## From the testers of the second fixes after 0.5.0

None has a test. Each was seen once, or comes from reading the code.

| Area | Lead |
|---|---|
| Store | Deletes are bulk requests, which are not sent again early. Writers can still take all that a dropped table frees before the reserve's last block is rewritten |
| SQL | `DISTINCT` on floats took 1.2 to 2 times as long on a loaded machine |

## From the testers of the third fixes after 0.5.0

None has a test. Each was seen once, or comes from reading the code.

| Area | Lead |
|---|---|
| Faults | An even split of 24 workers failed one of five narrow queries with 08006. Each recurrence of an isolation seems to cost a gather three attempts. Not tested: the connectivity check on hundreds of workers, and probes of hung disks |
| Lake | Commits of real Spark have not met the new checks of counts. Polars' files without a log are read as a directory |
| Lake | An unsampled duration is never widened. With an all-NULL sample, the type may depend on which file fails first. Any error of `--data` but an I/O error clears a 42P07 |
| Clients | `x = ANY($1) AND x IN (SELECT unnest($1))` is 42883 unless `x` is text. `executemany` of small inserts took 1.6 to 2.4 times the CPU time of 6c920124 on a loaded machine |
| Store | If a full bucket answers 507, each block of the reserve seems to cost 11 s, so a drop that needed four failed with 40003. |
| SQL | JSON with many escapes is 1.5 to 2.5 times slower than in 6c920124. Views with column lists, nested 30 deep, plan in 5.2 s instead of 3.2 s |

## From the testers of the fourth fixes after 0.5.0

None has a test. Each was seen once or twice, or comes from reading the code.

| Area | Lead |
|---|---|
| Store | A power loss that removes `probe` would make a damaged store look like a backup. A backup over a store whose `reserve/` is used up may skip the check for later commits. A first start on a restored, full disk may keep the old lineage id |
| Store | The repeated deletion of empty claims, or a cancelled commit's write of them, may have the race of `late_write_of_its`. Transactions on only temporary tables may take five sixths of the reserve. A view of 0.5.0 over an Iceberg schema may get no check while no catalog is configured |
| Faults | A commit of over about 2.5 MB may not survive one lost request. A `COPY` that was 2.2 s old at its coordinator's kill was in no history. Two queries that together exceeded one worker's `--spill-quota` both failed with 53100. A lane that is refused memory once converts no further partition for a join's cache |
| Lake | Logged bounds of floats and binaries are never compared with footers. One failing stray directory of an Iceberg table fails `information_schema.columns` for its schema. One query timed out at 90 s, with 16% of requests failing and pauses. A struct's all-NULL field of another type is 42804. Delta's partition value `''` is NULL |
| Clients | While the catalog's reads were delayed, a dropped administrator's `pg_terminate_backend` succeeded. An invalid Flight token seems to wait for the store twice. A parameter in a window's `ORDER BY` is typed earlier than in PostgreSQL, and one in a pruned `WHERE` is `text` |
| Clients | `$1::varchar[] IS NULL` beside `($1)[1]` or `unnest($1)` fails. One `RETURNING` with `$1::varchar` in a subquery is now 0A000. `'t'::text::regclass` in a view ignores the reader's `search_path` |
| Clients | `day BETWEEN SYMMETRIC $1 AND $1 + 7` and `price BETWEEN $1 AND (SELECT $1 + 1)` are 22P02. A concurrent rename of an earlier view's other table fails a replacement with 42P01, not 40001 |
