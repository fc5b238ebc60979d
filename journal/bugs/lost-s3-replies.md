# One lost reply from S3 failed a statement, and several stalled it

- **Found by** the fault check on S3, and the known and record testers (models).
- **Symptom.** A reset instead of the reply gave 58030 for the checksums of a temporary copy, and for the completion of a `COPY FROM` of over 5 MiB. While a fifth of the replies
  never arrived, writes and exports took 66 to 86 s.
- **Cause.** `object_store` repeats neither a conditional create nor a bulk deletion after a reset, and only some callers read the key back. The retry of a completion finds no upload.
  A write makes about twenty requests in sequence, and each lost reply cost 10 s, or 30 s for an export's completion.
- **Fix.** The HTTP client marks every interrupted write as repeatable, which covers all callers of `put_new` and all deletions. An upload whose completion fails looks for its
  object, and an export looks for it every 3 s while it waits. So do, every 2 s, commits and the writes of `catalog_head` and of checksums. Reads of metadata are hedged after 2 s (`storage/src/hedging.rs`).
- **A first attempt** also hedged conditional creates. The tester of the fix (a model) showed that their copies conflict, and overload a store whose writes are slow.
- **The sum still had no bound.** Sixteen inserts commit in turn, so with 30% of the replies lost the last waited for minutes. Any answer resets the clock of an outage.
  - A process now remembers a lost reply for 30 s, once the bucket has answered again. Meanwhile it hedges after 250 ms, and also small ranges and small parts. A part's key never gets other content,
    and a collector deletes one that appears late. Other writes and deletions get no copies, since one could overtake a later write of its key. A ticket is read back instead.
  - Each statement has a `StallClock`, which runs in that state while the statement waits for the catalog, its turn or a commit. At 30 s the statement fails.
    The transfer of rows does not count, since a long export would otherwise fail while it advances.
- **Two regressions,** found by the tester of that fix (a model). A late copy of a write of `activity/` removed a newer claim, so only parts are hedged now. And one slow reply failed 115 of 120 queued inserts,
  since every reply slower than 250 ms renewed the state. Only 2 s of silence does that now, and the clock runs only while 8 of the last 64 replies were overdue.
- **Cost.** Up to two more copies of a read, when a server that was fast stops answering, and five of a small request after a lost reply.
- **Tests.** The tests of lost and slow replies in `tests/faults/test_store_outages.py`.

## A lost reply to a coordinator's large upload

- **Found by** the operator tester (a model).
- **Symptom.** `COPY TO` and `COPY FROM` failed with 58030 if one `PUT` of over 128 KiB got no reply.
- **Cause.** Its timeout ends after the 11 s in which `object_store` retries, and a coordinator has no retry of the query.
- **Fix.** A coordinator sends a part once more after that timeout, for 8 s. An earlier copy was rejected, since it would compete with the original on a slow link.
- **Cost.** If every large upload hangs, such a statement fails 8 s later, after up to 50 s. On a link that needs over 8 s for the part, the lost reply still fails it.
- **Test.** `test_large_upload_survives_a_reply_that_never_arrives`, which failed without the fix.
