# A result exceeded its quota only in a shared pass

- **Found by** `sharing_fuzz`, and the known tester (a model).
- **Symptom.** A query within `--result-quota` got 53400 in a pass, where the same rows took 79,904 bytes instead of 68,000.
- **Cause.** The total of all workers' parts was checked at the publication, after the scheduler could have run the member alone.
- **Fix.** The scheduler checks a member's total when it completes.
- **Tests.** `test_member_whose_parts_exceed_the_result_quota_only_in_a_pass_runs_alone` in `tests/execution/test_cache_fallbacks.py`.
