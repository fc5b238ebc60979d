# L4 and L5 in the backups of earlier releases

**Found by** the tester of the store's fixes (a model).

## Fixed: a restored store's backup over an earlier release's longer catalog

**Symptom.** An old backup was restored with this release, and a later backup went to the old destination. Restoring that replayed the abandoned versions.

**Cause.** They name no parent, like those that an old coordinator confirms during a rolling upgrade.

**Fix.** The first start on an old backup commits an empty version, and each version records its time on the store's clock. A copy is never older than its
original. So in a backup, a version without a parent is discarded if its object is older than both the commit and the object of the version before it. If the
backup is copied again without its modification times, that evidence is lost, and the next case applies.

**Test.** `test_earlier_releases_version_after_the_head_is_replayed_unless_it_predates_it` in `tests/store/test_store_upgrade.py`.

## No fix is possible

In each case below, the binaries of 73f8706 were run through two histories that need different outcomes. The two catalogs were equal apart from their random
nonces, which nothing else refers to.

| | First history | Second history |
|---|---|---|
| L5 | Create `kept` (version 1), create `abandoned`, drop `kept`, and back up. Restore version 1, create `later`, and back up to the same destination. `kept` must exist | Create `kept`, create `later`, drop `kept`, and back up. `kept` must not exist |
| L4 | A store at `/p` exports `x.parquet`, and has a table over `/p/exports/x.parquet`. The table must follow the store | A store at `/q` exports its own `x.parquet`, and has a table over `/p/exports/x.parquet`, an external location. The table must not follow |

Rejected for L5: modification times alone, since a directory is copied in any order, and a wrong guess would discard confirmed commits. The checkpoint is copied
first, so it says nothing of later versions. Rejected for L4: following the store whenever it has an export of that name. That would turn SQLSTATE 42501 into another
table's rows in the second history. Both have a script in `tests/known_bugs/`.

**A second check,** by the store's fixer (a model). Both arguments hold. For L5, a refusal would also need evidence: the abandoned versions are older than the last copied one, but so are some in any
unordered or resumed copy, and a second copy erases the difference. For L4, following only a location that is no longer permitted still gives the wrong rows in the second history, once `--external-location` is omitted.
