# What the store cannot promise

Each of these was a lead or a pair of contradictory statements. The docs now state the limit.

**The newest versions and the writes of `catalog_head` and `checkpoint` are all lost.** The store then has the bytes that it had before those commits, and a
coordinator must start on those. Only a witness outside the store could tell the two apart. A running coordinator is one, and reports the loss. Any further object
in the store could be lost in the same way.

**A claim is lost.** A coordinator that is paused, or cannot write to a full store, looks like a lost one for as long as that lasts. Keeping its claims
without a bound would keep a lost coordinator's files forever, and would stop a full store from freeing itself. A longer timeout only moves the bound, and
`--orphan-timeout` sets it. A query's list of files is fixed and checked against the catalog, so the query fails and never returns fewer rows:
`test_query_that_has_lost_its_claim_fails_instead_of_returning_fewer_rows` in `tests/session/test_reader_claims.py`. On a full store it could not have saved its result either.

**An outage, or a server that sends nothing.** "An outage ends no query" and "a slow server fails no scan" cannot hold for every duration, since a query must
restart or fail within 60 s. That promise prevails. The collector ends no query for an outage, and a server that keeps sending fails none.

**An upgrade.** The collector of 73f8706 honours claims and uses the store's clock; only that of 7eb0671 does not
(`test_previous_collector_keeps_what_a_new_coordinator_reads` in `tests/session/test_store_upgrade.py`). But a stopping coordinator of either release closes its Flight SQL port and its
idle transactions at once (P1). No later build can change that, so the procedure first moves clients away from it.
