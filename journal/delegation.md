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

MEASUREMENTS

## What failed

- The leader's attempts are numbered from 65,537, so that two coordinators never write the same parts. But a worker deleted the directory of every lower number, which took a burst from 34 to 288 CPU seconds. A leader
  that resumed after a pause could also have deleted the published parts that way. A worker now deletes only the same coordinator's attempts.
- An execution's id was the query's id plus a count of requests, which two idle coordinators have in common. The retry after a paused leader then collided with the leader's execution.
- At first only the leader sent messages. They fit in a paused origin's socket for minutes, so the origin now acknowledges each status.
