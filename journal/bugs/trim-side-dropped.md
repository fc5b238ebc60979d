# `trim(LEADING text, characters)` trimmed both ends

- **Found by** the core tester (a model). The fuzzers' fixer (a model) found that `(TABLE t)` was a syntax error.
- **Cause.** The parser library drops the side in that form, so no check of its tree could notice. Only a leading `TABLE` was expanded.
- **Fix.** The dialect parses each `trim` that has a side. `TABLE` is expanded wherever a query can start. At first that also caught the label in `count(*) table`, as the numeric tester (a model) found.
- **Test.** `tests/sql/test_spellings.py`.
