# A query could wait without end for the memory of small holders

**Found by** the audit of the history (a model), from the code. It was reproduced only on the pool itself.

**Cause.** Holders of under 1/256 of the pool are revoked after 16 rounds that did not suffice. Every grant reset that count, also the immediate one of any short query.

**Fix.** A grant resets the count only if no waiter still lacks memory.

**Test.** `small_holders_are_revoked_for_a_waiter_although_other_queries_keep_starting` in `crates/memory/tests/pool.rs`.
