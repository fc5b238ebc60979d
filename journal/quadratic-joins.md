# Joins on alternatives and ranges

## Problem

Everyday joins compared all pairs, and timed out on a million rows: an equality with a range, ranges of floats or text, an outer join with one wide range,
`a = b OR a = c` in its spellings, the null-safe `OR`, and `NOT IN` of rows with NULLs. [Inequalities](inequality-joins.md) have their own entry.

## Design

Every rewrite only adds keys to a hash join, and the query's own conditions still decide each pair. So a wrong estimate costs time, the join spills as any other, and the worker needs two small functions.

| Choice | Rejected |
|---|---|
| `OR`: one join of a copy of the rows for each branch. A pair is kept in the first branch whose keys match | A union of joins reads both inputs once for each branch |
| `EXISTS` with `OR`: a mark join for each branch | Finding the pairs first is quadratic for a key with few values |
| An outer join copies the distinct values of its left operands, and joins the result back | Numbering the left rows needs a window and a grouping of whole rows |
| One wide range: each range is copied for each cell that has a point. Cells have the mean of the ranges' levels | Clamping to the last range's start (1ca152b) misses a wide range in the middle, and was deleted. The smallest level gives a cell for each point if one range is empty |
| Two ranges overlap only if one starts in the other, so that is two joins of points. A full join is a left and an anti join | Copying each range for each higher level puts all narrow ranges in the one cell of a wide level |
| Floats use their ordered bits, and text its first 15 bytes | Removing a common prefix needs a pass over both inputs |
| A bound that can overflow is tested separately on the rows for which it fails | Refusing the rewrite left `t BETWEEN u - 5 AND u + 5` quadratic |

## Results

`python -m bench.join_shapes`: CPU seconds of 3 workers x 1 thread x 200 MB, one run, on a machine with a load of 120 to 150 on 32 cores. Every answer was checked.
Each row depends on one rewrite. "Before" is c4c2470c, cancelled after 5 s.

| Shape | Before, 1 million rows | After | After, 10 million |
|---|---|---|---|
| Key and range; with a computed bound | over 14 | 0.14; 0.06 | 0.56; 0.56 |
| Range of floats; of text | over 14 | 0.38; 0.23 | 6.3; 1.4 |
| `LEFT JOIN` and `NOT EXISTS` with one wide range | over 5 | 0.22; 0.18 | 2.6; 2.3 |
| `LEFT JOIN` with only narrow ranges | **0.08** | **0.19** | 2.5 |
| `OR`; `LEFT JOIN` on `IN`; `= ANY` | over 13 | 0.07; 0.26; 0.33 | 0.59; 2.0; 3.0 |
| `EXISTS` with `OR`; the null-safe `OR` | over 14 | 0.03; 0.03 | 0.41; 0.32 |
| Overlap of narrow ranges; `LEFT JOIN` with one wide | 0.19; over 4 | 0.19; 0.48 | 2.3; 6.6 |
| `FULL JOIN` on `IN` | over 5 | 0.36 | 3.7 |
| `NOT IN` of two columns | over 13 | 0.27 | 1.4 |

- **The cost.** The planner cannot see one wide range, so an outer join with only narrow ones pays for a second pass over its left input.
- Floats grow 17 times for 10 times the rows. Ranges of one width have a level for each doubling of their magnitude, and each point is copied for each level.
- The medians of 120 columns of 50,000 rows exceeded a timeout of 13 s, since each of 120 sorts carried the other columns. One window over a row for each column takes 0.5 s, and 120 subqueries 2.5 s.
- **A wrong guess.** Branches alone left `NOT IN` quadratic: decorrelation had pulled the condition above a cross join. A `DISTINCT` now keeps it there.

## Left

- Two ranges that both have the open form `low < high OR high IS NULL` get no cells, since a NULL `low` matches too.
- Percentiles that differ for each column, or are in grouping sets or a correlated subquery, still stack a sort for each column.
