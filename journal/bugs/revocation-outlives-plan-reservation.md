# A revocation kept operators alive after their plan's reservation had ended

**Found by** `memory_fuzz`, once, in the cluster of seeds 300080 to 300089: an aggregation held 470 KB without a reservation, in a revocation.

**Cause**, from the report's backtrace. The execution held the reservation for the plan's empty tables. It was cancelled while the revoking thread held one of its operators.
The account's minimum still covered those bytes, so the cap was not at risk.

**Fix.** The account keeps that reservation until it closes, which no operator outlives.

**Test.** `a_transferred_reservation_lasts_until_the_last_holder_of_the_account_is_dropped` in `crates/memory/tests/pool.rs`. It tests the new method; the race was not repeated.
