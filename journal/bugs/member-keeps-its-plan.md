# A member that left a shared pass kept its plan's memory

- **Found by** the sharing tester (a model).
- **Symptom.** After a member with 5,000 `CASE` branches was cancelled, its 17 MB stayed reserved, and counted against admission, until the last member ended.
- **Cause.** All stages borrowed from one decoded plan with one reservation, and a slot's minimum never changed.
- **Fix.** The planner states each stage's part of the fixed memory. A worker moves each stage's nodes out of the plan. Once a dropped stage has no task left, it frees them, releases that part, and lowers the slot's minimum.
- **Cost.** A few bytes for each stage of a plan.
- **Left.** The plan's list of scans, with their filters, and 8 KiB for each stage stay until the group ends.
- **Tests.** `test_a_cancelled_member_releases_its_plan_and_its_share_of_the_slot` in `tests/execution/test_sharing.py`.
