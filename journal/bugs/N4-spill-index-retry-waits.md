# N4: a retry for a full spill index waited for unrelated queries

- **Found by** the tester of [the retry](spill-index-filled-by-others.md) (a model). It was never released.
- **Symptom.** The retry stayed queued while any other long query ran on the worker, even one that spilled nothing.
- **Cause.** It asked for all of the worker's scratch, as a substitute for room in the index.
- **Fix.** Executions report their share of the index, and the retry's slot request has a share of its own: what the query held, plus half of the rest. Its full need is
  unknown, so each further failure halves what it leaves to the others. A share exceeds half of the index, so a worker runs one such retry at a time.
- **Cost.** Three fields in the protocol. A query can need several retries where it needed one.
- **Left.** Later queries that spill can [pass the waiting retry](large-page-passed-by-later-queries.md).
- **Test.** `test_a_query_is_retried_if_another_fills_the_spill_index` in `tests/execution/test_scratch_retry.py`.
