# H13: a member's spill outlived it

**Found by** the record, memory and sharing testers (models). The spill files of a cancelled or finished member stayed until its pass, or
its whole group, ended.

**Causes.** The members' extents shared files, which are freed only with their last extent. The pass owned each member's pipeline.
Tasks were cancelled only with the whole execution, so a member's own tasks ran on, or stayed queued with its operators.

**Fix.** Each set of members that owns stages has its own spill files and task group, which is cancelled with those stages. A
subscriber owns its pipeline, and the pass has a weak reference. A task of the pass that is suspended in a cancelled member's branch
runs first until it has left the branch. Dropped stages also release their Bloom filters, and their exchanges' part of the minimum.

**Cost.** A scan runs no drain on its own thread while it is in a branch. Not measured.

**Left.** The decoded plan and the group's slot stay until the group ends. Shared steps keep their state while any owner lives.
Beside a member with 5,000 `CASE` branches that is 17 MB: `test_cancelled_member_releases_its_plan` in `tests/known_bugs/test_memory_issues.py` is expected to fail.
All stages borrow from one decoded plan, so releasing a part needs a plan that is encoded and reserved by stage.

**Tests.** `tests/execution/test_sharing.py`: `test_a_finished_member_releases_its_spill`,
`test_a_cancelled_member_releases_its_spill_while_the_pass_gets_no_cpu`.
