# A small metadata file took a coordinator past its budget

- **Found by** the lake tester (a model).
- **Symptom.** A gzipped Iceberg metadata file of a few kilobytes took over a gigabyte to parse. A Delta commit and the pages of a checkpoint had no limit.
- **Cause.** Only the decompressed size was limited, and a parsed JSON object can take a hundred times its text.
- **Fix.** A first pass estimates the memory without keeping the text. What exceeds 16 times the stored size is reserved from `--memory-budget`. Reserving all of it was rejected, since it would refuse ordinary files
  below the documented 256 MiB. Commits and pages have fixed limits.
- **Cost.** A gzipped file is decompressed twice, and one of over about 50 MB of JSON needs more than the default budget.
- **Tests.** Those of gzipped metadata, a huge commit and checkpoint pages in `tests/lake/test_metadata_limits.py`.
