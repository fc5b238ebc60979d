# UPDATE, DELETE and MERGE

Erasing 15 rows rewrote all 9 million of their table, and dbt's incremental models failed on their second run. Only the chosen option of each decision was built, so the
others have reasons and no numbers.

## One query with three outputs

| Option | Outcome |
|---|---|
| One query for the positions, one for the new rows, one for `RETURNING` | Repeats the join, and `random()` or a tie would make them disagree |
| Write the joined rows, and derive the three from those | Writes every new row twice |
| **The result writer splits each batch** | One plan and one manifest. The scheduler, retries and publication are unchanged, because a part's stream is in its sequence number |

A row is identified by a hash of its file's name and its position. An index into the snapshot's files would be smaller, but shared passes and the partition cache
combine snapshots, and need values that depend only on the file.

`MERGE` must fail if it changes a row twice. A grouping by row would cost a shuffle. The coordinator sees it for free: the union of the positions is then smaller than their count.

## Conflicts

A file has a list of disjoint vectors, one for each statement, instead of one that each statement rewrites. Two commits on one file then commute, and the second only checks that they
are disjoint. With conflicts by file, any two updates of a small table would conflict.

| How a merge avoids failing a user's commit | Outcome |
|---|---|
| It yields to open transactions | A table that is always being updated is never merged, so erasure has no bound. It also cannot know what a `REPEATABLE READ` transaction will change |
| The user's commit undoes the merge | Fails once a third commit has deleted from the merged file |
| Files store permanent row ids | Every scan of a merged file would decode them |
| **It records where each row went** | A merge is an update that changes no value, and its positions carry their destination. Whoever commits second translates |

The records are parts of the merge's result, which a claim on the merged files keeps.

## Measurements

`python -m bench.merge`, scale 0.02, 8 workers of one thread and 200 MB, on 32 cores at a load average of 20 to 40. Scale 0.05 was not run.

| Round | Cold `route_day` | `MERGE` of 3.49 million into 120 million rows |
|---|---|---|
| 1 | 1.57 s, 8.33 s of CPU | 0.90 s, 4.53 s of CPU |
| 2 | 1.85 s, 8.23 s | 0.95 s, 4.40 s |
| 3 | 1.51 s, 7.18 s | 1.17 s, 4.58 s |

Single runs on 4 workers of two threads: deleting 60 million scattered rows took 1.0 s, and an `UPDATE ... FROM` of 53 million 8.2 s. The merge after that deletion took 5.0 s,
while further deletions of 560,000 rows each committed; the slowest of 11 took 1.45 s, and their median 0.52 s. 500 single-row updates in one transaction took 30 s, since each is a query and
reads the files of those before it.

## Mistakes

- `RETURNING` gave a `varchar(n)` with the trailing spaces that the writer removes.
- Vectors were combined only in a pass that merged no files, which a table with steady updates never has.
- The retention of merged files applied to their whole directory, so each later merge would have extended that of the earlier ones.
- DuckDB is no reference for the count of an `UPDATE ... FROM`: it counts a row once for each match.

## The port onto 0.6.0

| Problem | Choice | Rejected |
|---|---|---|
| Each write stored `row_count`, and each merge `merge_query_id`, so 0.6.0 refused a store without any deletion | A file's row count comes from its footer. A merge's query is the write that ended in the version of the removal | Storing them only once a table has deletions: the first deletion can race with a merge |
| dbt's threads got 40001 when they renamed two tables of one view | Redirects and cascaded drops of one view commute. The commit plans them again | Retrying in dbt, which it does not do |
| The second `dbt build` failed for any view of a model: "does not exist" | dbt learns from `pg_depend` what its cascade drops, and that was empty. The earlier project had no such view | |
| `SET price = $1 WHERE id = $1` typed the parameter at `SET` | Inference visits what is below the new values first, as PostgreSQL does | |
| A source or `RETURNING` could continue the generated `SELECT` | The tree without its four expected parts must print as `SELECT` | A list of refused clauses |
| A widened column reopened a table within `REPEATABLE READ` | The pinned files get the wider definition | A key with the widened columns, which would have listed the files again |

A parameter that only `SET` and `RETURNING` share gets its type from `SET`; PostgreSQL visits `RETURNING` first.
