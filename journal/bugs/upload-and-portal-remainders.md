# Two remainders of the fixes to uploads and the history (open)

Both were found by the final tester (a model), and there was no time to fix them.

| Bug | Cause | Fix to try |
|---|---|---|
| M5: if the only usable worker's uploads hang, some queries restart after 85 s | A timeout restarts the worker's other queries only if the worker is left out | Restart them in any case, without a charge |

**Tests.** The two scripts in `tests/known_bugs/`, which are expected to fail.
