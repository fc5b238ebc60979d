# Sharing across coordinators

## Problem

Each coordinator merged only its own queries, and did not see the others' pending fills. On 16 machines a warm burst took 18.7 s with three coordinators, against 10.9 to 13.9 s with one.

## Options

| Option | Verdict |
|---|---|
| Workers share each bucket's read among executions | Not built. Reading is 85 of a warm `route_day`'s 311 CPU seconds. The join and the aggregation, which a pass also shares, are 187 |
| Send the optimized query to one coordinator | Not built. Tables of four formats, their snapshots and the estimator's samples would all need an encoding |
| Proxy whole sessions to one coordinator | Not built. Its crash would fail every client |
| **Send the statement, plan it twice, and compare digests of the plans and file versions** | Chosen |

The comparison makes the copy of the session a matter of speed only. Whatever it lacks, such as a transaction's changes, gives another plan, and the client's coordinator then runs the query.
Workers name the leader, so there is no election and no new option. Relaying the messages through a worker would avoid connections between coordinators, but would queue results under its memory cap.

The price is that a delegated query is planned twice, and loses its attempt if the leader fails. Queries of over 30 s are therefore not delegated.

## Measurements

Scale 0.02 on 8 workers of one thread and 200 MB, with TLS and a warm cache. Each figure is one run at a load average of 70 to 150 on 32 cores, so only CPU times compare well. Answers were not checked.

| Workers' CPU seconds | One coordinator | Three |
|---|---|---|
| `varied` burst, seed 3, at e02a4eb1 | 38.1 | 62.8 |
| The same with delegation | 32.6 | 30.7 |
| Seeds 4 and 5 | 26.8, 26.0 | 27.3, 28.4 |
| One query of `peak`, in a closed loop for 20 s without `depot_day` | 1.09 | 1.15 |

In that loop, `route_day`'s p95 was 21.3 s with one coordinator and 18.9 s with three, from 26 completions each. Appended files were not measured.

## What failed

- The leader's attempts are numbered from 65,537, so that two coordinators never write the same parts. But a worker deleted the directory of every lower number, which took a burst from 34 to 288 CPU seconds. A leader
  that resumed after a pause could also have deleted the published parts that way. A worker now deletes only the same coordinator's attempts.
- An execution's id was the query's id plus a count of requests, which two idle coordinators have in common. The retry after a paused leader then collided with the leader's execution.
- A heartbeat carried the status of the last tick, which at start-up listed no coordinator. The leader thus vanished for a second, which a test showed only under load.
- At first only the leader sent messages. They fit in a paused origin's socket for minutes, so the origin now acknowledges each status.
