# H13: a member's spill outlived it

**Found by** the record, memory and sharing testers (models). The spill files of a cancelled or finished member stayed until its pass, or
its whole group, ended.

**Causes.** The members' extents shared files, which are freed only with their last extent. The pass owned each member's pipeline.
Tasks were cancelled only with the whole execution, so a member's own tasks ran on, or stayed queued with its operators.

**Fix.** Each set of members that owns stages has its own spill files and task group, which is cancelled with those stages. A
subscriber owns its pipeline, and the pass has a weak reference. A task of the pass that is suspended in a cancelled member's branch
runs first until it has left the branch. Dropped stages also release their Bloom filters, and their exchanges' part of the minimum.

**Cost.** A scan runs no drain on its own thread while it is in a branch. Not measured.

**Left.** Shared steps keep their state while any owner lives. The decoded plan and the slot [were fixed later](member-keeps-its-plan.md).

**Tests.** `tests/execution/test_sharing.py`: `test_a_finished_member_releases_its_spill`,
`test_a_cancelled_member_releases_its_spill_while_the_pass_gets_no_cpu`.
