# Fair CPU shares for users

## Problem

Workers ordered tasks by class and deadline, and did not know users. All of a burst has earlier deadlines than the next user's query, which so waited for it. The coordinator held bursts back by their
columns and recent run times, which failed for a burst on different columns.

## Options

| Option | Verdict |
|---|---|
| An equal share for every user | Not built. The heavy queries of 31 users would take turns, so that all would hold their memory until the end |
| Add a user's CPU time to the deadline | Not built. The other user's wait would depend on the share that the burst had before |
| Limit only the class that has the burst | It would change the order among one user's own queries |
| Limit a user who has several executions of one class | Chosen. The order is unchanged for a single user, and among users with one query each |

The shares are start-time fair queueing, in which all users without a burst are one flow. Repaying a debt at the rate of any other user's CPU time is simpler, but two bursts would repay each other and
starve a third user. A CPU is of no use without a thread, so a user's scans do not count against those of a user with less debt, and the reserve has four more threads for users who hold none.

## Measurements

31 aggregations into 12 million groups at once, without shared passes, on one worker of 2 threads and 200 MB. Every answer was checked. Each was run once, on an overloaded machine, and the
second binary was an incremental build, so only the spilled bytes can be compared closely.

| Users | Spilled MB, edab888 | With shares | Mean and last seconds, edab888 | With shares |
|---|---|---|---|---|
| 1 | 1,314 | 1,277 | 5.4, 10.2 | 6.6, 12.8 |
| 4 | 1,602 | 1,615 | 8.6, 15.2 | 10.6, 19.8 |
| 31 | 943 | 933 | 8.8, 15.7 | 8.5, 17.0 |

The shares have no effect on one user, whose times differ about as much as those of four. With keys that did not spill, the last query ended after 8.1 to 8.7 s before and 8.8 to 8.9 s after on one worker,
and after 10.7 to 11.4 s and 10.0 to 10.3 s on two.
