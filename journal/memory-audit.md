# The memory audit

## Problem

The heap enforces only the sum of all parts of the budget. Memory that nobody reserved stays hidden until the pool is
full at the same moment, and then aborts the worker in whichever allocation comes next. Three such aborts were known:
500 `count(DISTINCT)`, `max` of 8 MB strings, and a sort of 45 million rows. The last had no known cause.

## Options

1. **A heap limit for each operator test.** `heap_limit.rs` already did this. It covers only the operators and
   inputs that it lists, and it missed the sort's bug because none of its strings was inline.
2. **A check for each operator.** Rejected on paper: a sort reserves batches that its source allocated.
3. **A check for each task.** Rejected on paper: one task spends what another reserved, as when it sorts a buffer.
4. **A check for each query, with attribution to operators.** Chosen. A second check covers the whole worker.

A header on each allocation would change size classes and the pages in use. Tags are therefore in a separate mapping,
indexed by address, and the same binary serves both modes. When the audit is off, each allocation and deallocation
takes one more load and one untaken branch.

One operator's unused reservation or one task's unused scratch can hide another's excess. The check is tightest
with one thread and when the last task of a query ends, so the generator favours few threads.

## The known aborts

Under the audit, before any fix, with a tolerance of 256 KiB:

| Query | First report |
|---|---|
| 500 `count(DISTINCT)` | `Expand` had 2.4 MB live and nothing reserved, while it compiled 250,000 expressions |
| 40 aggregates over a `CUBE` of 12 keys | The decoded plan had 15.9 MB live and 15.6 MB reserved |
| `max(repeat(s, 250000))` | `Project` allocated 8.0 MB in a task with 4.8 MB of scratch. The first guess had been the accumulator |
| `row_number()` over 45 million rows | `Window` had 375.0 MB live and 374.8 MB reserved. With a tolerance of 4 MiB, 384.6 and 374.7 MB, in its merge |

## Findings

| Unreserved memory | Fix |
|---|---|
| A plan was assumed to take 32 times its encoding. A column reference takes 40 times, before it is compiled | The planner bounds each node and expression |
| `Expand` decoded and compiled every cell of its projections | Projections are indexes of distinct expressions |
| One row could compute 16 MiB of strings | Scans resume with more scratch, projections and filters defer the row, join conditions reserve |
| Spilling an oversize row of a table copies it twice, on any thread | The table reserves the copies |
| A group takes each `max` from a different row, so it can exceed every input row | The bound is the sum of the columns' maxima |
| Concatenation keeps every string buffer. A merge cursor over inline strings gained an empty one for each page | Compaction counts each buffer's header |
| The empty table that stands in for cold partitions had a full directory | It is reserved, and exists only beside a resident table |
| An outer join padded 8,192 rows at once with NULLs: over 20 MB for a wide side | Padding by slices |
| A revocation had 1 MiB of scratch for a batch and its encoding | 2 MiB |
| Compiled patterns, and the cursors of a merge that a `LIMIT` interrupted, outlived their task | They are freed |
| Each nested cut of a pipeline held a spool, on each lane | The cuts run in turn |
| List entries of page buffers, and the rounding of each buffer of a retained batch | Reserved |

For computed strings, a static bound was rejected on paper. A task knows only that its rows are under 64 KiB, so
`repeat(s, 200)` would take 48 MB of scratch for strings of any length. Waiting for memory in the middle of a task can deadlock.

The generator also showed short queries waiting for 3 to 4 s on one-thread workers. A wide query that was estimated to be short
held the only short scan slot for a whole split. After 100 ms of CPU time, other short queries now pass it.

DuckDB did not finish 500 `count(DISTINCT)` or the wide `CUBE` within the tests' timeout, so it gets equivalent queries.

## A flaky test

`holds_rows_that_do_not_collapse_in_pages_instead_of_tables` failed in 12 of 54 runs on a busy machine, always at 25.0 to 25.2 MB.
The bypass starts when the tables pass 8 MiB, in the middle of a doubling. Batches that other lanes had already begun could
complete that doubling for all 16 tables, which then stayed idle until the input ended. They are now flushed when the bypass starts,
and the test passed 100 of 100 runs.

## Results

`python -m memory_fuzz --seed 100000 --plans 5000 --jobs 18` took 9.4 minutes and 94 CPU minutes, on 32 cores with a load
average of about 100 from other work. No worker aborted, and 2,453 plans spilled.

| Plans | Outcome |
|---|---|
| 4,816 | Equal to DuckDB's result |
| 144 | 53200: a long row needs more scratch than the pool can give |
| 15 | 53200: the long strings of a join condition were refused |
| 14 | 54001: too many relations, or too large a plan |
| 10 | 53000: the minimum exceeds half the pool |
| 1 | 53200: groups with equal hashes exceed the available memory. Not investigated |

The audit made one report, of 140 KB beyond the tolerance: a cancelled execution released its plan's reservation before its
last task ended. After that fix, 2,500 plans from seed 200000 gave no report and no abort: 2,426 were correct and 74 refused.

In 8 of the 500 clusters, the slowest of the short queries took over 2 s, and at most 4.7 s; there were 55,043 in all. In the
second run it was 5 of 250 clusters, and at most 4.5 s.
When such clusters ran again, the short query was in one of two states:

- Queued for a slot, behind wide queries. They were probably estimated to be short, and so claimed that class's memory.
- Started, with no CPU time, on a worker at the minimum cap whose pool was full. It probably waited for its minimum or its scratch.
After [fixes for both](query-isolation.md#short-queries-beside-the-random-plans), `--seed 20000 --plans 5000 --jobs 10` at bc0d8fd, at a load average of about 35, had
4,863 correct results, 137 refusals, no abort and no report. 2,288 plans spilled, and the slowest of 27,872 short queries took 1.39 s.

## The cost of all the fixes

Together they took the worker's mapped code from 34.8 to 35.7 MB, past its limit of 35. One codegen unit for five of our crates, `operators` among them, gave
34.8 MB, but changed the code of the join's lookup. One unit for crates off that path, and for rustls, reqwest and clap, gives 34.2 MB, and the lookup has its old size.
New kernels later took it to 35.36 MB. One unit for the HTTP and S3 clients, and `opt-level = "z"` for option parsing and logging, gave 34.68 MB.
Packed relocations (`-z pack-relative-relocs`) would save most of their 2.2 MB, but need glibc 2.36, so they were not tried.

Medians of `route_day` in `solo`, on the standard cluster, run in turn with 7eb0671:

| Build | Runs of each | Seconds | 7eb0671 | Ratio |
|---|---|---|---|---|
| One unit for `operators` | 7; 20 | 5.09; 4.98 | 4.83; 4.87 | 1.05; 1.02 |
| Final | 15 | 4.94 | 4.81 | 1.03 |
| Final, with the order of the builds reversed | 15 | 4.11 | 4.11 | 1.00 |

Single runs ranged from 3.8 to 6.4 s, so a difference of 2% is neither shown nor excluded. The final build spills about 25 MB more, of 250.

## Regressions that the random plans found later

**Pages.** The encoder of packed rows reserved the length of all of a page's strings before it wrote each string column. At the second
column that doubled the buffer, so spilling a long row took three copies where its table had reserved two. Two of 1,000 plans failed.

**Plan sizes.** Three random queries that 7eb0671 runs needed 64 to 98 MB of the 59 MB that a worker admits. Each exchange adds 256 KiB to a
query's minimum, so the first guess was the stages of run-time filters, hot-key branches and histograms. A plan that exceeds a limit is now planned
again without those. A budget shared by the rewrites would keep some of them, but the optimizer does not know the stage count.

That fixed one query. Another still had 187 stages instead of 33: the NULL check of `IN`, `ANY` and `ALL` guarded a subquery that
was already guarded, which inlined copies of the outer query. Guarding it once fixed the other two.

## Tables, exports, shared passes and mixed workers

Both runs had 5,000 new seeds and 6 cores, on a machine with a load average of over 100. Neither gave a wrong result.

| Code | First seed | Correct | Refused | Failed | Unreserved memory | Slowest short query |
|---|---|---|---|---|---|---|
| cee5c46 | 300000 | 4,867 | 88 | 45 | 15 plans, one revocation, and one abort in the audit's backtrace | 10.5 s |
| With the fixes, as of 76ba324 | 400000 | 4,923 | 69 | 8 | None | 32 s |

The failures of the second run:

| Seeds | Failure |
|---|---|
| 400233, 400234, 402943, 403495, 403827 | The statement timeout of 120 s. The last four finished when run again; 400233 had been queued behind 400234 |
| 403655 | [A join condition's retry did not fit](bugs/join-condition-retry-does-not-fit.md), at the smallest cap |
| 403997 | The only larger worker had been excluded as slow |
| 401232 | The rerun wrote its table again, with other row groups. It now reads the same table |

One worker drained and exited on a SIGTERM that the fuzzer had not sent. In 13 clusters a short query took over 2 s. Twelve repeats of seeds 400390 to 400399 did
not show their 32 s again: the slowest took 7.6 s, and 5.9 s with cee5c46.

## Runs with tables, exports, shared passes and mixed workers

Neither had a wrong result, an abort or a timeout, and neither was clean. The machine was heavily loaded.

| Seeds | Code | Correct | Refused | Failed | Short queries over 2 s |
|---|---|---|---|---|---|
| 510000 to 514999 | efdab14, before a rebase | 4,938 | 61 | 1, fixed in a4b024a | One, of 2.18 s |
| 520000 to 524999 | e45a16c with the change of a4b024a | 4,936 | 62 | 2, [still open](bugs/more-threads-hold-a-larger-page.md) | One, of 2.09 s |

The second also found [a panic](bugs/dropped-table-writer-panics.md), which is fixed.
