# A start that waited for storage answered no health check, and systemd gave up on it

- **Found by** the operator tester (a model).
- **Symptom.** `/healthz` and `/readyz` did not answer while a starting coordinator waited for its store. A unit that exited five times in 10 s, as with a late mount, stayed `failed`.
- **Cause.** The HTTP port was bound before the wait, and served after it. The units had systemd's default start limit.
- **Fix.** The health checks are served from the start, and other requests wait as before. Both units have `StartLimitIntervalSec=0`.
- **Tests.** `test_health_checks_answer_while_the_start_waits_for_the_store` and `test_systemd_never_stops_restarting_a_unit`, which reads the units and does not run systemd.
