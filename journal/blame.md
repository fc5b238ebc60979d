# Which query a lost worker counts against

**Problem.** A closed connection counted as a crash of every query that was computing. Two ended its sharing, three ended its use of the cache and put it in a
quarantine on half of the workers, and a fourth there failed it. So each loss made the next attempt longer, and likelier to meet another loss.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| The evidence | The worker's signal handler names the execution of the faulting thread, and a networking thread sends that. The process dies when the coordinators have closed their connections, or after 2 s | A file for the next process: that may never start. All running executions: it blames the neighbours too |
| Presence at several deaths | It only counts toward the 16 faults | A lower limit: a rack's failure looks the same, and every wide query is present at every death |
| The limit | Three reports. A failed allocation may name an innocent task, and the first in a shared pass names all members | Four: without the quarantine, each neighbour would have one more attempt than before |
| The neighbours | A reported abort of another execution counts toward no limit | A fault: six resubmissions would fail them |
| Halving groups | Only if no restarted query has completed since the last fault | Never: a pass that is longer than the time between faults would fail all its members |
| Avoiding workers | Only those with two faults, if they explain three quarters of all. Such a query reads the other replicas | Each worker with one fault, from the third: under churn that is every query. Any with two: random kills soon hit one twice |
| A restart that needs fills | The fill's start is its next attempt, for the 60 s | Doing without after 15 s: its shuffle then slows the fill |
| Losses without a report | From the eighth, a random backoff. Their cause meets every loss, and so reaches 16 before each query that was waiting during one | Failing only the youngest query: it may be innocent, and coordinators would disagree. Restoring the quarantine: it fails queries for four lost machines |

The quarantine's last commit is c1bd3478.

## Measurements

Two endless neighbours, beside a query that is submitted repeatedly. Each row is one run at a load average of about 100.

| The query | c4c2470c | 93e9de45 | Now |
|---|---|---|---|
| Gets one worker, or one of three, killed in a cgroup that shrinks to 70 MB | 4 or 5 kills; the neighbours survive all three submissions | 16 kills in 3 s; both fail at the first | 16 or 17 kills in 21 to 27 s; the first fails at the third submission on one worker, and at the second on three |
| Aborts a worker of eight threads | | 3 to 16 aborts; a neighbour fails at the tenth submission | 3 aborts in each of 15 submissions; both survive |

`SA_RESETHAND` had let a second aborting thread end the process before the report.

## Open

- An abort on the only networking thread, one that leaves no heap for the report, and a kill by the kernel blame nobody. The neighbours keep about 12 faults from such a
  query, and the backoff seldom separates them if it runs for over 10 s before each loss. The quarantine told them apart.
