# H3: a cancelled expression kept computing

**Found by** the memory tester (a model). After 57014, `md5(repeat(label, 240000))` in a filter or one quadratic `regexp_count` kept
its CPU and reservations for hours. Two such statements without a table blocked `SELECT 1`.

**Cause.** Tasks yielded and saw cancellations only between batches, and a batch or a single row can cost any amount.

**Fix.** `plimsoll_protocol::preemption`: kernels report their work, and every 65,536 steps the thread's check runs. A worker's task
yields and sees its cancellation there, a branch of a shared pass also its member's, and a planning thread calls `check_budget`.
Each kernel call reports, as do rows with a constant string, and the loops of regular expressions, `LIKE`, `translate` and the trims.
Pruning by partition values runs on an I/O thread, so it gives up after 32 checks and leaves the predicate to the scan.

A task that is suspended inside an expression runs no drain on its thread, because the pattern cache is borrowed.

**Cost.** On 4 million rows, best of five on a busy machine: `LIKE` 385 to 422 ms, `~` 797 to 845, `btrim` with a set of characters 312 to 563.

**One search.** A search by the `regex` crates cannot be interrupted, and 8 MB of text with a pattern of a thousand states took over 30 s. A limit on their
product would refuse searches that work. So from 2^29 bytes times states, `regex/simulation.rs` runs Pike's algorithm on the crates' automaton, and reports
each byte. Their lazy DFA can be stepped too, but has neither groups nor Unicode word boundaries. Such a search loses the DFA and the prefilter: on a loaded machine a
pattern for e-mail addresses took 1.5 s on 8 MB, and 7 ms on 1 MB, which is below the limit.

**Test.** `tests/execution/test_costly_queries.py::test_costly_expression_yields_and_stops`, and `tests/sql/test_long_regex.py` for the simulation's matches.
