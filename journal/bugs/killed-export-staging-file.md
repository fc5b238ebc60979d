# The staging file of a killed export stayed forever

- **Found by** reading the code.
- **Symptom.** A hidden `.plimsoll-ID#1` of the export's size stayed in the target directory.
- **Cause.** Only the coordinator that created it knew its name.
- **Fix.** `export_intents/QUERY` names it. A collector deletes both after `--result-retention`, and not after the orphan timeout, since a paused
  coordinator's export may go on. `O_TMPFILE` was rejected, because NFS lacks it.
- **Test.** `test_staging_file_of_a_killed_export_is_deleted` in `tests/store/test_export_intents.py`.
