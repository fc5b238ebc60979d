# Planning again failed accepted queries with 53200

**Found by** the record tester (a model). After one crash, some of 24 accepted queries with 30,000 ids failed. With no fault, a queued
query with 100,000 ids failed once about ten workers had joined.

**Cause.** All plans of a statement shared one budget: replaced plans stayed charged, and CPU and waiting times added up. Statements that
were planned again together each held a part of what they needed, and had to leave the same headroom as new ones.

**Fix.** `PlanningBudget::run_plan_task`: a new plan replaces the last one's charge and gets its limits. It first waits, holding nothing
more, for the last plan's peak, and may take seven eighths of the pool's headroom.

**Tests.** `crates/budget/tests/budget.rs`: `replaced_plans_are_not_charged` and `accepted_statements_are_planned_again_in_a_full_pool`.
