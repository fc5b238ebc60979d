# Telling a query that crashes workers from its neighbours

## Problem

A query that crashes workers must fail by its fourth crash, and no other may. At edab888 suspects took turns on all workers, and each
worker reported what else had been active. Beside newly arrived queries the cause needed seven crashes, yet any four kills a third
of a query apart failed an innocent one. Under a rolling restart, a query longer than the interval never ended.

## Options

1. **The exit status.** The kernel's out-of-memory kill and an operator's are the same signal. Not built.
2. **The progress at each crash.** A bad row recurs at the same progress, but so does a periodic kill. Not built.
3. **The place of the fourth crash.** Run the query alone on some workers: only a crash there counts. Chosen.

For the size of that set, by arithmetic: on 1/k of the workers, a random kill hits with probability 1/k, and the query takes k times as
long. One worker of 400 makes a minute into hours. Half costs at most twice the time, and leaves other queries the other half through the
existing rule for occupied workers. **So a fourth random kill within the quarantine still fails an innocent query half of the time.** Only
keeping finished work can remove that. Taking the half that started last avoids it for kills in order of age.

The quarantined request takes the whole worker through the ordinary slot ledger. That removed three messages and the worker's tracking of
pairs. Queries take turns by least CPU time at their crashes, since the cause has usually just arrived. One that has no turn after 40 s
preempts the one that runs, which keeps the deadline in the way that a full cluster does.

An idle worker's crash clears a quarantined query only while that query computes. Otherwise a query that crashes all its workers at once would
be cleared by the second closed connection.

## Rolling restarts

The same halving applies from a query's third drain. With N workers replaced at intervals of t, a query of duration T is best run on about
sqrt(N T / t) replaced ones. Halving meets the growing number of replaced workers near there, without knowing the order or the interval.
Using only the workers that registered since the first drain would start with one. Narrowing from the second loss was rejected because
two faults in a long query are common, and it would double the last attempt.
