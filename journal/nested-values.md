# Arrays, structs and maps

## Problem

One struct column failed `SELECT * LIMIT 10`. The operators, the page format and every memory bound knew only fixed-width values and strings.

## Representation

| Option | Verdict |
|---|---|
| Arrow's lists and structs in batches and pages | Not built. It would be fastest for `unnest`, but each operator, key layout and size bound needs a recursive case |
| One byte string, in which a normal form replaces each float, interval and `numeric` | Loses `-0`, `24 hours` and scales |
| One byte string: an order-preserving key, and then the details that tell equal values apart | Chosen. Hashing and sorting shorten the view to the key, as for a `numeric` |

Each part starts with a marker that gives its width, so one kernel serves all element types. The costs are a byte for each element, and a subscript that takes linear time.
`array_agg` is a `string_agg` of encoded elements, so it needed no new operator, and sorts externally.

`unnest` is a streaming operator. In `FROM t, unnest(a)` the planner applies it to `t` directly. A correlated subquery goes through the general decorrelation instead,
which joins on the whole array: an `EXISTS` took 3,850 ms of CPU where a direct sum of the same elements took 629.

## Scans

A struct's field outside any list is an ordinary column whose definition levels are wider than a bit. So the table gives each field a hidden column,
and filters, statistics, run-time filters and the partition cache need no case for it. Null counts of nested leaves are ignored, as a precaution against writers that leave out the NULLs of ancestors.

Whole values are assembled from a few thousand entries of each leaf at a time, whatever rows they belong to. Decoding whole rows of a leaf first would need 16 bytes and more
for each element before the row's size is known.

CPU milliseconds for 6 million rows, 27 million integers and 15 million tags or items, on two threads, best of up to seven runs. The machine's load average was 50 to 100 on 32 cores, and
the builds were incremental: one flat query moved by 30% between series.

| Query | First version | Second | DuckDB |
|---|---|---|---|
| Sum of a flat column, 10% NULL | 41 | 52 | 78 |
| The same as a field | 48 | 55 | 76 |
| The same at depth 3 | 63 | 58 | 79 |
| Sum of `unnest(integers)` | 1,183 | 629 | 358 |
| `unnest(tags)`, grouped | 1,415 | 1,050 | 453 |
| One field of `unnest(items)` | 3,795 | 396 | 943 |
| Three fields, grouped | 5,981 | 2,851 | 1,456 |

The second version has three changes. Comparing a group of eight levels at once affects only the rows of fields. Typed loops over the elements of a list give the gain on integers and tags.
Unnesting an array for each used field, instead of an array of structs, gives the rest on items. A profile of the integer query then had as many samples in the encoding as in
the decoding, and together most of the worker's. Only a list layout in batches would remove those.

A third version copies each run of elements without testing for NULLs, and inlines the accessors across crates. The four `unnest` queries then took 422, 660, 327 and 1,938 ms,
and DuckDB 353, 462, 953 and 1,824 in the same series. The integers took 598 against 390 with `unnest` in the `SELECT` list. Fields took at most 1.11 times as long as flat columns.

## Files

A stored table has real Parquet lists and structs, so that its fields prune and other tools read it. Storing the encoding would have been simpler, but would freeze it.
The parquet crate writes only whole rows, with levels, indexes and copies of tens of bytes for each element, which a row of 8 MiB cannot afford. A chunk with a value of over
24 KiB therefore gets plain pages that may end within a row.

## Clients

PostgreSQL's binary arrays must be rectangular, and a column's type is announced before its rows exist. So an array of arrays is `json`, as is a map.
asyncpg looks up every array type with a recursive query, which is replaced by an equivalent one.

## Found on the way

A list of 32 or more rows after `IN` was hashed by keys but compared by bytes, so a per-value `1.00` did not match `1.0`.
