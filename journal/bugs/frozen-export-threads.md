# Exports to a frozen file system exhausted the threads of the store

- **Found by** the clients tester (a model).
- **Symptom.** After 512 exports had timed out, every query of the coordinator failed.
- **Cause.** The staging file was created on the runtime's blocking pool, and each abandoned creation kept its thread.
- **Fix.** It is created by `run_file_access`, which gives a directory no further thread while a creation in it hangs.
- **Test.** `test_abandoned_exports_to_a_frozen_file_system_do_not_each_keep_a_thread` in `tests/store/test_full_store.py`.
