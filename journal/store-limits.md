# What the store cannot promise

Each of these was a lead or a pair of contradictory statements. The docs now state the limit.

**The newest versions and the writes of `catalog_head` and `checkpoint` are all lost.** The store then has the bytes that it had before those commits, and a
coordinator must start on those. Only a witness outside the store could tell the two apart. A running coordinator is one, and reports the loss. Any further object
in the store could be lost in the same way. The state directory is another, so without it nothing remains (`test_loss_is_noticed_without_a_state_directory`).

**A server acknowledges a write before it is durable,** as MinIO does by default. S3 has no request that flushes, and a read is answered from the server's cache, so no response tells a durable object from one
that is not. Waiting out the kernel's write-back would add over 30 s to each commit and guarantee nothing. The loss can only be noticed (`test_table_outlasts_a_server_that_acknowledges_early`).

**A claim is lost (C25).** A coordinator that is paused, or cannot write to a full bucket, looks like a lost one for as long as that lasts. Keeping its claims
without a bound would keep a lost coordinator's files forever, and would stop a full store from freeing itself. A longer timeout only moves the bound, and
`--orphan-timeout` sets it. A query's list of files is fixed and checked against the catalog, so the query fails and never returns fewer rows:
`test_query_that_has_lost_its_claim_fails_instead_of_returning_fewer_rows` in `tests/store/test_reader_claims.py`. On a full store it could not have saved its result either.
Keeping ended claims on a full store was in fact [a permanent outage](bugs/full-store-keeps-ended-claims.md).

**An outage (C22).** "An outage ends no query" cannot hold for every duration. An outage that will end looks like one that will not, and a query that waits
for the latter hangs, which the stronger promise forbids. So only the duration that a query survives can grow. With 18 queries in progress and MinIO paused or killed for 25 s, the
only ones that failed had not been planned yet, or were verifying their files. The verification now [outlasts as much as a publication](bugs/verification-in-an-outage.md), 30 s.

**A server that sends nothing (C28).** A server that keeps sending fails no scan, however slow it is (`test_slow_link_fails_no_transfer`). One that is silent looks like a hung one
for as long as that lasts. Of the 60 s, a restart may need 40, and a hang is noticed within 15, so no longer silence fits.

**An upgrade.** The collector of 73f8706 honours claims and uses the store's clock; only that of 7eb0671 does not
(`test_previous_collector_keeps_what_a_new_coordinator_reads` in `tests/store/test_store_upgrade.py`). But a stopping coordinator of either release closes its Flight SQL port and its
idle transactions at once (P1). No later build can change that, so the procedure first moves clients away from it.

## A second check

The store's fixer (a model), who had written none of these arguments, checked two of them.

- **`without_a_state` holds.** Workers and clients are the only other witnesses. A power loss that restarts every process leaves neither, and a worker never learns a catalog version.
- **`acknowledges_early` holds.** The lost bytes exist nowhere else. A second copy in the state directory would have to include every table's files, and refusing MinIO would refuse the durable configurations too, which answer alike.

## Leads that were tried

| Lead | Attempt | Outcome |
|---|---|---|
| A power loss removes `probe` | 40 images each of an ext4 disk under MinIO and under a directory store, copied without a flush; 2 million looks at MinIO's file during 500 overwrites | Never absent or empty, since an overwrite is one rename. No image had lost a version either, so the first check is weak. Losing the first `probe` with all later writes leaves the backup itself |
| `mc mirror --overwrite` skips versions of equal size | mc 2025-08-13, in all four directions between a directory and S3 | It skips only if the destination's object is newer. A repeated backup can so keep an earlier head or checkpoint, which are lower bounds. A restore over a used store can be skipped, so the docs say to empty that first |
| A merge reports a corruption after a pause | 28 pauses past the orphan timeout, timed to merges, half with a `TRUNCATE` | None since [its fix](bugs/merge-reports-false-corruption.md) |
| An `INSERT` makes no progress for 62 s on a full store | Four writers, with the bucket full from each of four steps on | Each failed within 41 s. A statement has three commits, so a store that is full twice can delay it for longer, with progress in between |
| A hung state directory blocks the checks of mounts | A FUSE mount without a server over it | Each commit takes 1 s longer. Only a statement on a mount that is not yet recorded fails, with 58030 after 30 s, as documented |
| A table over an empty `exports/` prefix is 42P01 after a restore from S3 to a directory | Reproduced | Intended, and now documented. A copy that omitted the files has the same state, and must not read as an empty table |
| A new link is briefly unprotected | Read | Intended and documented. The writer could have made the same export just before the link existed |
