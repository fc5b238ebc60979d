# A worker in a crash loop was never excluded

**Found by** the scheduler tester (a model), from the code. In the simulation, a query failed after four crashes of one worker that returned before its retry was planned.

**Cause.** Faults are keyed by process, and each process has a new identity.

**Fix.** A new process inherits the crash count of the one last lost at its address, or else at its IP address. After three early crashes it is excluded until it
has run twice as long as its predecessor, plus 8 s. If several workers of one machine restart together, they may exchange their counts.

**Test.** `simulation/crashes.rs`: `a_worker_in_a_crash_loop_is_excluded`.
