# A view of 0.5.0 changed its meaning if its table was replaced during an outage

- **Found by** the operator tester (a model).
- **Symptom.** A table was replaced with another order of columns while another source of a view over it was down. The view then returned the other column.
- **Cause.** Such a view gets its bindings before the change, and any error counted as a view that was already invalid.
- **Fix.** Any error in opening a table of the view fails the change, as does one of storage, credentials or memory elsewhere. Only a view whose text is invalid is skipped.
- **The first fix** went by the kind of the error. Its tester (a model) found that an absent (42P01) or denied (42501) source still counted as an invalid view, and that a damaged table could not be replaced.
  Now the replacement of a relation that is itself unreadable succeeds with a warning. Its earlier views get a binding that makes them fail with 42703 until they are redefined.
- **Rejected.** Leaving those views unchecked: an outage cannot be told from a loss, and the replacement may have another order of columns, so the wrong answer would return.
  Accepting the views whose new bindings look harmless: even a plain name may have meant an alias or another relation's column.
- **Cost.** If another source of such a view is gone for good, the view must be dropped or redefined before its tables are replaced or altered. After a repair it must be redefined even if the columns are the same.
- **Tests.** In `tests/store/test_view_bindings.py`: `test_table_of_an_earlier_releases_view_is_not_replaced_during_an_outage`, `test_earlier_view_keeps_its_meaning_despite_an_unavailable_source`,
  `test_earlier_view_blocks_no_repair_of_its_table` and `test_earlier_view_fails_after_the_repair_of_a_view_that_it_reads`. Each failed without its fix.
- **A twin,** found by the tester of that fix (a model). A view that was renamed or got a comment during the replacement lost its new bindings, and read the other column. The replacement now fails with 40001:
  `test_earlier_view_keeps_its_meaning_if_it_changes_during_a_replacement`, which failed without it.
- **Still open,** from the same tester. A view whose text is invalid because another source has changed gets no bindings (`evolved_source`). Marking it too would make every view fail that is mended by replacing a table, so that was not built.
  The cost above is the known issue `follows_its_moved`.
  The tester of the twin's fix (a model) found that a concurrent rename of a table hid the view from the check. The commit now fails if a dependent without bindings was not examined: `concurrent_rename`, which failed without that.
  A wider check of renamed relations failed valid rotations of names, and dbt's concurrent renames.
