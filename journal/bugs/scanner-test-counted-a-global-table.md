# `allocations_stay_within_scratch` had become weaker

- **Found by** the review of changed tests (a model).
- **Symptom.** After one failure with 4,344 retained bytes, the test took the smaller figure of two scanners. That hides whatever a process or thread retains only once.
- **Cause.** When a thread first parks, `parking_lot` may grow its process-wide table, by 4,096 bytes or more, and never frees the old one. That explanation comes from its source; the failure was not reproduced.
- **Fix.** The test's thread parks once before it measures. Every call of one scanner must again retain under 4,096 bytes, as in edab888.
