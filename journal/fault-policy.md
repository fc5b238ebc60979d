# One retry policy, and a scheduler of parts

## Problem

At edab888 `impl Scheduler` spanned ten files, a group was a `Query` with its first member's submission, and a query had six
retry counters. Each fix had added a heuristic that corrected an earlier one. Outside tests showed the cost: one hang of the store
used all 16 retries of a bystander on 48 workers, a pause of 3.5 s at 80% lost all the work, and the only worker's outage of
over 10 s failed its queries.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a query remembers | The list of its interruptions. Limits, group size, scratch, width and quarantine are functions of it | Counters: every correction (a "crash" that was a reset) needed its own refund |
| Who moves waiting queries | One reconciliation, when the caller takes the effects and something has changed | A call at the end of each handler, which callers had to remember |
| A peer reports a crash before its connection closes | The report is held for 0.5 to 1 s. A crash or a drain then shows as itself | Restarting at once and reclassifying later, which was a second path into the crash count. Holding delays only the restart after a cut |
| The deadline | 55 s from the fault's start, with the age that the worker reports | Four waits of 10 to 40 s, each counted from the detection. An upload takes up to 42 s to time out, so their sum could be 82 s |
| Many reports of one outage | A report whose access has hung since its attempt began is the same fault, until the deadline | Failing at the deadline regardless: two workers' upload timeouts of 42 s would fail a query |
| A store or location outage | Only queries that have met it avoid the worker | Leaving out every worker that reports one: with 47 of 48, a new query would be stuck on the last |
| The wait for a silent worker | As long as the execution had run, from 2 to 10 s, which costs at most twice the better choice. The heartbeat carries it to the exchange | The coordinator's timeout alone: peers gave up after 2.4 s, so the execution failed anyway |
| A slow worker | New executions avoid it at once. A running one moves after as long as it had run, and later the milder the slowness is | Deciding by progress, which was 0.34 at 62 of 64 s |
| A query that needs a whole worker | Later queries pass it. After 10 s it preempts them, once no earlier one is in its way | Blocking later queries, which idles the worker behind an endless earlier one |

A query without any usable worker now fails after 55 s instead of 10, unless none has ever registered. That is the price of surviving
the only worker's restart.

## Constants

`git grep -E '^\s*(pub(\([a-z]+\))? )?const [A-Z_]+:'` over `coordinator/src` and `worker/src/{control,scheduler}` gives 84 at 73f8706,
110 at edab888 and 83 after this work. Seven of the removals only merge similar values: four waits of 2 or 3 s became the protocol's
`GRACE_TICK_COUNT`, which that count leaves out, as it does `LEASE_DURATION`.

## Wrong guesses

- I counted a hung spill disk as each query's spill error. The worker fails all its executions for it, so six hangs on different
  workers failed a bystander. It counts only among the 16 faults.
- Room for another user's short query was checked only against the planned grants. With two coordinators a recall crosses the start,
  and the burst took the room anyway. The check now also applies to what is really free.
- I expected exclusions to keep a query off a full disk. In seeds 300 to 3,000 of the simulation, one query that preemptions had delayed met the
  same disk after each exclusion, and failed at its fourth error. A query now avoids a worker on which it has had two.
- A restart met the deadline only in name for a query of one split, which visited one blocked worker after another for 75 s. If two workers have
  reported the outage and the next attempt uses no CPU at the deadline, the query now fails.
- Fair CPU shares alone did not replace the burst limit. A burst took all 48 running queries of its user, whose cheap query on other columns
  then queued for 6.1 s. The last of the 48 is now kept from the burst.
