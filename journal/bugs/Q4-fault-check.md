# Q4: the fault check passed on a release with known bugs

Found by an audit of the tests' history (a model).

**Symptom.** The check found no violation on 73f8706, although one worker's fault could fail queries there.

**Cause.** It had a directory store, 4 workers, short queries and one fault at a time. Two faults excused four failed attempts, any outage excused errors,
and a member that ran again alone was only counted. It checked reservations only on an idle cluster, and CI did not require an interrupted pass.

**Fix.** `docs/promises.md` describes the check as it is now. Two rules became less strict, or are less strict than a first version:

- The wait for a first attempt has no promised limit, so the end of an earlier query restarts its 60 s. It had measured 58.5 s in a correct run.
- The release after a cancellation counts from the repair of a frozen directory store, as for any hung disk. A worker's task blocks in the kernel's write,
  and holds its reservation for as long. Moving those writes to other threads was not tried.

**Test.** On 73f8706, `--store s3 --scale 0.0001 --refusal-probability 0.02 --seed 1` fails for a cancelled member's spill (H13). A draft with one kind of fault less,
and so another schedule, also reported 75 errors from one worker's missing mount and a damaged result from its corrupting spill disk (both H10). 8 of 14 cases of its
`--matrix` failed there, for H6, H10 and the rolling restart.
