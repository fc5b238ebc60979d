# Freed memory took a coordinator with many CPUs past its budget

- **Found by** CI, on 32 cores.
- **Symptom.** A wide Parquet export peaked at 642 MiB with `--memory-budget=640MiB`. Six repeats gave 553 to 617 MiB, and three on 4 cores 372 to 425 MiB.
- **Cause.** The encoder moves between threads, and so between glibc's arenas. Once a large buffer has been freed, glibc raises its thresholds, and each arena keeps its peak.
- **Fix.** The thresholds are fixed: 4 MiB for `mmap` and 1 MiB for trimming. With the same values from the environment, three runs peaked at 359 to 365 MiB.
- **Cost.** More page faults for large buffers. The export took 34 to 35 s with these values and with the two other settings that were run beside it.
- **Test.** `test_export_with_many_wide_row_groups_fits_in_the_smallest_budget` in `tests/clients/test_coordinator_memory.py`.
