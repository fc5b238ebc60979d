# Two remainders of the fixes to uploads and the history (open)

Both were found by the final tester (a model), and there was no time to fix them.

| Bug | Cause | Fix to try |
|---|---|---|
| M5: if the only usable worker's uploads hang, some queries restart after 85 s | A timeout restarts the worker's other queries only if the worker is left out | Restart them in any case, without a charge |
| M6: a suspended unnamed portal that is replaced enters the history as failed, if the coordinator is killed at once | Bind and Query drop it without waiting for the record | Close it as the Close message does |

**Tests.** The two scripts in `tests/known_bugs/`, which are expected to fail.
