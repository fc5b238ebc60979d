# One lost completion of an upload fails an export

- **Found by** the record tester (a model).
- **Symptom.** 40003 after 30 s, for `COPY TO` and for the copy of a large saved result. 0.5.0 has it too.
- **Cause.** `COMPLETION_SILENCE_TIMEOUT` outlasts the client's 11 s of retries, so the request is sent once. The poll for the object covers only a lost reply.
- **Not fixed.** No time. The request is conditional and can be repeated, but a second full timeout would take a hung store's error to 60 s.
- **Test.** `lost_completion` in `tests/known_bugs/`, which is expected to fail.
