# Q2: tests that depend on timing

- **Found by** the audit of the history (a model), from the code.
- **Method.** Each Python test file of 3497725 ran on two cores that it shared with builds, at a load average of 80 to 150. 94 of 97 files passed.

| Test | Outcome |
|---|---|
| `test_unequal_weights.py` | 4 of 48 timed out, because the speeds of 18 workers on contended cores are mostly noise. The workers now report set speeds, and the test asserts exact weights before and after each query. One test throttles one of three workers |
| `test_memory_audit.py` | It found [a real failure for memory](presized-merge-fills-its-scratch.md), which is fixed |
| `test_sharing.py`, the random groups | One group outlasted 120 s. Seed 54 joins 2.2 billion pairs, in 57 s of one core. The test is unchanged, and needs half a core |
| The pause of 1.5 s, the planning timeouts, 31 queries at once, the exact attempt counts and the fault check | They passed, and are unchanged. The pause still has only 0.5 s of margin |
