# A burst of underestimated queries delays other users (open)

- **Found by** the tester of the last fixes (a model).
- **Symptom.** Behind one user's 150 queries of 0.2 s that are classed as short, another user's such query takes 24 to 30 s. Before preemption it took 10 to 15 s.
- **Probable cause.** The other query is underestimated too. It is preempted and becomes medium, so it ranks behind the burst's remaining short ones.
- **Not fixed,** for lack of time. Preemption was kept, because without it such queries starved cheap ones without a bound (H4).
- **Test.** `tests/known_bugs/M4_burst_delays_other_user.py`, which is expected to fail.
