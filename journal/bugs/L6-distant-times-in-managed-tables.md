# A managed table with an infinite date could not be read

**Found by:** the store tester (a model).

**Symptom.** A table that 7eb0671 copied from a source with `'infinity'` failed with 22008 after the upgrade, and the advised declaration is refused inside the store.

**Cause.** Managed files went through the range check for foreign writers, although the engine itself had stored their values.

**Fix.** Managed files have `Calendar::Native`, for which every stored value is ordinary. They read as the release that wrote them read them: 7eb0671 had turned `infinity` into the last representable day.

**Test.** `test_infinite_times_of_an_earlier_release_read_as_they_did` in `tests/store/test_managed_tables.py`.
