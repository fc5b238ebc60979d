# A quick and dependable `.ci/run`

**Problem.** `.ci/run` took 52 minutes on 32 cores: a cold build of edab888, a cold build of the workspace, and 8 pytest processes, in sequence.

| Option | Outcome |
|---|---|
| About 22 pytest processes on shared cores | 5.3 minutes to build and 13 to test, with flaky failures. Rejected |
| 13 processes on 20 cores, and 3 with 4 exclusive cores each for the timing-sensitive modules | Chosen. Exclusive cores also separate the tests that pin processes. Compilers and Rust tests run only on the 20 |
| Scheduling single tests of long files | Not built. No file is longer than the run, and a file's tests keep their order and fixtures |
| A dependency cache that needs an exact key | Rejected: one new package would cost a cold build. Cargo's fingerprints already decide which registry packages are valid, and the workspace's crates are never cached |
| Renaming `target/edit` to `target/release` to reuse its dependencies | Failed: Cargo rebuilt them |

The first run took 24 minutes beside other work, at a load of 180, and had one failure: a race in `test_web_page.py`. Its tests took 13,400 s in total, of which 1,300 were timing-sensitive.

**Expected failures.** A test in `tests/known_bugs/` whose bug depends on a timeout, a rate or the progress of a cache fill is not strict, so it cannot fail a run by passing.

**A killed fault check** left its file systems frozen, since `unshare --kill-child` sent SIGKILL to the only process that would thaw them. Now the namespace's init process
does nothing but clean up, in a session of its own (`tools/faults/namespaces.py`). A SIGKILL that names that init process still leaves them frozen.
