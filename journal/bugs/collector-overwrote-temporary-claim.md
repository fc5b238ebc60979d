# A collector's late request removed the claim on a temporary table's new rows

- **Found by** a store tester (a model) in the code, and reproduced by the store's fixer (a model).
- **Symptom.** A coordinator was paused past `--orphan-timeout`, resumed, confirmed an `INSERT` into a temporary table, and was paused again. The new file was deleted, and the table's queries failed.
- **Cause.** The other coordinator's collector withdrew the silent activity by overwriting it with the claims that it had read, or by deleting it. If that request took effect after the `INSERT`,
  the new claim was gone until the next renewal, which the second pause prevented.
- **Fix.** Claims on temporary tables are in an object of their own, which only its coordinator writes. A collector deletes it after `--result-retention` without a renewal, and never rewrites an activity.
  A conditional write was no option, since a directory has none, and deletions would need one too.
- **Limit.** The same race remains for that deletion, after a silence of `--result-retention`, which already loses temporary tables.
  A coordinator's own abandoned request can also take effect after a later one. So each added claim now goes to a new object, and the renewal deletes the old one: `late_write_of_its`, which failed without that.
  A new object only after an error would not do, since the S3 client repeats a request that has timed out and reports success. A collector that lists the old object and finds it deleted still has the activity's claims.
  A collector of 0.5.0 ignores these claims: `earlier_releases_collector`.
- **A regression,** found by that tester. The deletion of empty claims shared a task with the activity's renewal, so failing deletions let another coordinator end a healthy one's queries. It has its own task now, and
  `test_failing_deletions_delay_no_renewal_of_the_activity` failed without that.
- **Cost.** A coordinator that has had temporary tables sends one more request in each fifth of `--orphan-timeout`. While it has them, each collector's pass reads one more object.
- **Test.** `test_late_request_of_a_collector_removes_no_new_claim` in `tests/store/test_temporary_claims.py`, which failed without the fix.
