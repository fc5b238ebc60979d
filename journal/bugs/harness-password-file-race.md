# A test cluster of two coordinators with a password sometimes did not start

**Found by** `.ci/run`, as a refused connection in the set-up of `tests/clients/test_flight_tokens.py`.

**Cause.** The harness rewrote one password file for each coordinator. The first binds its ports before it reads that file, so it could read it while it was
empty, and exited. That happened in 2 of 1,222 starts.

**Fix.** The file is replaced atomically.
