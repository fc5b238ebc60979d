# One statement could make a coordinator hold any number of file lists

- **Found by** the lake fixer (a model), from a lead on the memory of file lists.
- **Symptom.** A union of 100 `AS OF` versions of one table held 100 lists, whatever `--memory-budget` was.
- **Cause.** The caches were limited, but not the lists of running statements. Those of a latest version are shared, and those of earlier ones are not.
- **Fix.** The lists of earlier versions are reserved from a pool of twice the budget. At most four of a table are loaded at once, since a list's size is known only afterwards.
- **Cost.** At the default budget, statements can use about 1.8 million files of earlier versions at once, or any two lists.
- **Not changed.** The cache of latest versions keeps its 3 GiB outside the budget. Its size follows the tables that exist, and inside the default budget a table of a million files would be refused.
- **Test.** `test_file_lists_of_earlier_versions_are_limited_by_the_budget` in `tests/lake/test_metadata_limits.py`, which failed without the fix.
