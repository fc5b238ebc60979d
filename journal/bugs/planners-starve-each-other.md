# Large statements that were planned together failed for memory

- **Found by** `memory_fuzz`, at seed 302614.
- **Symptom.** One of several wide statements got 53200 after 10 s, and succeeded alone.
- **Cause.** Only long text reserves its memory ahead. Other statements grow step by step, so each can hold a part while it waits for the rest.
- **Fix.** A statement that times out before it has a plan frees everything, waits in the queue for two thirds of the largest reservation, and is planned again once.
- **Cost.** It still loses those 10 s. Describing a statement, and one that reads only system tables, have no second attempt.
- **Test.** `test_statements_that_are_planned_together_wait_for_memory` in `tests/clients/test_coordinator_memory.py`.
