# H16: admitted queries failed with 53200

**Found by** the memory tester (a model), in three cases.

| Case | Cause | Fix |
|---|---|---|
| `max` of long strings: "groups with equal hashes" | A merge's table got scratch for the largest input row, in which two states of one group did not fit | It gets what its task already has for the largest group |
| Long strings in a join's condition | A probe cannot be resumed, and tables had filled the pool | The query is retried with that scratch in each task of the join's stage |
| Two queries with pages of 98 MB | Each one's minimum excluded the other's scratch | The one that gives up is retried, and admitted once the other minimums leave room |

The worker reports the refused sizes in its metrics. A request that can never fit reports none, and fails at once.
Scratch for the worst case in every join that computes a string would be 24 MiB a task, which small workers lack.

The worker's code had meanwhile grown by 1 MB, so that the third case no longer fitted even alone. A task that exceeds what the pool can give
now adds half of the static scratch, which it used to leave idle.

**Failed attempts**, both found by the scheduler tester (a model). Charging the retry's slot for its scratch blocked all later admissions
behind one long query. Claiming the pool before the static scratch held the pool without a timeout, so the static part now comes first.

**Cost.** A further attempt. Later queries pass a retry, and may use up its 8 attempts on a busy worker. A cycle across workers is noticed only [by a timeout](scratch-cycle-across-workers.md).

**Tests.** `tests/execution/test_scratch_retry.py`.
