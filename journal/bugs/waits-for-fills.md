# A crash failed a query that waited for a fill, and such waits added up

- **Found by** the simulation and the record tester (a model), and a run on 400 machines.
- **Symptom.** After one worker's crash on a busy cluster, a waiter failed with 08006 "the retry has not started". Other queries waited for four rounds of fills, over two minutes in all.
- **Cause.** The waiter became a restart with a deadline, but then entered the fair queue, where a restart has no precedence. Each round of fills had only its own limit.
- **Fix.** Such a restart is admitted at once. If its user is at the limit of running queries, it queues without a deadline. A query that has waited 30 s for fills awaits no further ones.
- **Tests.** `a_waiter_that_a_fault_interrupts_goes_before_queued_queries` and `a_query_that_has_waited_long_for_fills_awaits_no_further_ones` in the simulation.
