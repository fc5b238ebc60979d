# An idle table was merged again without end

- **Found by** the store tester (a model).
- **Symptom.** On 12 workers, a table of 90 MB was rewritten every 5 s, and `tables/` grew to 1.4 GB in 80 s.
- **Cause.** Each worker of a merge writes a file, so eight or more small files resulted, which were chosen again. A merge that failed with 53000 was also repeated without limit.
- **Fix.** The files of one merge count as one, both toward the minimum of eight and for the rule that a file at least doubles. After 53000 a merge waits for a usable worker, and
  is tried four times in a row at most.
- **Cost.** A table keeps up to one small file for each worker of a merge.
- **Tests.** `the_files_of_one_merge_count_as_one` in `session/src/compaction.rs`. `test_merge_that_is_refused_is_tried_four_times` in `tests/store/test_compaction.py`.
