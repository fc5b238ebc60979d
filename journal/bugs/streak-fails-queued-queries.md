# Repeated faults of workers failed queued queries

**Found by** the review of the promises (a model), as C21. A pause every 8 s for 40 s failed all queries of that age, queued ones too.

**Cause.** The rule for a cluster whose workers cannot reach each other counted every fault.

**Fix.** A lost or unresponsive worker explains the failure, and so begins a new streak.

**Test.** `simulation/crashes.rs`: `a_minute_of_pauses_fails_neither_running_nor_queued_queries`.
