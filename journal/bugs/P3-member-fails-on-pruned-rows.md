# P3: a member failed on rows that it prunes alone

**Found by** the sharing tester (a model). `code::int <> 0 AND year * 100 + month <> 202601` failed with 22P02 only in a shared pass.

**Cause.** Any conjunct prunes partitions and row groups, but only an infallible one is in the pass's mask. The member thus evaluated its
cast on rows that only another member needed, and a data exception in a stage with one owner was final.

**Fix.** No error in a group is final: the member runs again alone. That also covers row groups, and any other error that depends on the plan.

**Cost.** A member whose expression fails has two attempts.

**Test.** `tests/execution/test_sharing.py::test_a_member_does_not_fail_on_rows_that_it_prunes`.
