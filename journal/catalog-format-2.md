# The catalog's format 2, and the migration to it

## Problem

In format 1 a relation was a name, and a managed table was one directory. A second writer's files had no place, a change logged the whole file list, so two
appends would conflict, and the collector parsed its key from the directory's name. A table's columns existed only in its footers. Cases for three earlier
releases were spread over the log reader, the checkpoint, the activity and the resolver, which planned some views twice to emulate old output names.

## The model

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Ids | 64 random bits | A counter: every two creating transactions would conflict, or ids would change at the commit |
| Key of a relation | Schema id and name, with its files under its id | Its id: needs a name index, and a separate check for two transactions that take one name |
| Owner | A role id, or a name for users without an entry | An implicit entry for each owner: a user's first two transactions would conflict over it |
| A column in files | A stored name that never changes | Parquet's field ids: existing files have none, so the name would be needed anyway |
| A reader's claim | Table id and catalog version | The ids of the queries that wrote its files: 10,000 inserts would mean 10,000 ids in each activity, and a steady stream of readers would keep a removed file for as long as its directory has a live one |
| Unknown fields | Refused, and new ones are omitted at their default | Ignored, as in format 1: an older build would ignore a deletion vector or a grant, and drop it from its checkpoint |

Defaults, `NOT NULL` and comments are further fields of `Column`, grants of `Relation` and `Schema`, and a deletion vector of `DataFile`. Compaction is `RemoveFiles`
with `AddFiles`. No SQL statement issues `RemoveFiles` yet; the store's tests cover its conflicts and its collection.

## The migration

The danger is a coordinator of edab888 that still runs. It reads `format` only at its start, and its collector expires results before it reads the catalog.

- **A new log under another prefix** would leave the old one writable, so confirmed commits could be lost.
- **One transaction with the whole catalog** must read every table's footer before it competes for a version, so a busy old coordinator could starve it. It also
  stops that collector only through `catalog_head`, whose writes can overtake each other.
- **Chosen: an empty seal, then `format`, then the content.** The seal is cheap to retry. edab888's collector starts each pass by looking two versions ahead, finds the content,
  and fails before it deletes anything.

Results, manifests and the history keep version 1, since they did not change. A start on a directory with 200 tables of edab888 took 0.47 s with the migration, and 0.23 s
after it (one run each, on a loaded machine). The content was one object of 105 KB.

`tests/store/test_store_upgrade.py` kills the coordinator before each of its writes to a bucket, and resumes from that state on the bucket and on a copy in a directory.
It also runs edab888 beside a new coordinator.

## Views of earlier releases

The migration writes the old default names into the text as aliases. The earlier belief that the catalog does not tell 7eb0671's views from 73f8706's was wrong:
only the former lack `renamed_columns`. A checkpoint shows that a later release has served them. Without one they keep 7eb0671's names, which fixes P13. With one they keep
73f8706's, unless those are duplicates or the text refers to an old name. That test is syntactic, because planning would make the migration wait for every mount
that a view reads. It misses a duplicate that arises only through `*`; such a view fails with an error until it is replaced.

Three things were never recorded, and stay as they were: the lineage (L5) and the location (L4) of a backup from before edab888, and the zone of such a view. Fixing the zone to UTC
would give all readers one instant, but would silently change the answers of a team that works in one other zone.
