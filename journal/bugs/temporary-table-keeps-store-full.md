# A temporary table kept a full store full

- **Found by** the record tester (a model).
- **Symptom.** The files of a dropped temporary table, or of a killed coordinator's, were never deleted from a full store.
- **Cause.** Claims on temporary tables do not lapse, and ending one needs a write of the activity, which a full store refuses.
- **Fix.** That write may use the reserve. A collector ignores those claims once the activity is older than `--result-retention`, without rewriting it first.
- **Cost.** A bucket that stays full for `--result-retention` can lose its temporary tables, as a paused coordinator does.
- **Tests.** The two tests of temporary tables in `tests/store/test_full_store.py`.
