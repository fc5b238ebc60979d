# Writers took the space of the reserve's last block

- **Found by** the operator tester (a model), in 3 of 28 drops on a full store with twelve writers.
- **Symptom.** After a table of 270 KiB was dropped, the reserve stayed empty, and the next `DROP TABLE` failed with 40003.
- **Cause.** That drop used the last block and freed barely as much. A writer took some first, and the failed refill was not repeated for a minute.
- **Fix.** The last block goes only to a commit that frees twice its size, and an empty reserve is refilled in every pass. This narrows the race; nothing reserves the freed space.
- **Cost.** With one block left, a table of 256 to 512 KiB cannot be dropped until a larger one is.
- **Tests.** In `tests/store/test_reserve.py`: `test_last_block_is_rewritten_soon_after_a_failed_refill`, and the case `one_block` of the truncation. Both failed without the fix.
