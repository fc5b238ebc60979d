# Admission without a leader

## Problem

Several coordinators share the workers. A query needs its minimum reservation on every one of its workers, so two
coordinators that each hold part of what the other needs deadlock, and a wide query can lose every race to narrow ones.

## Options

1. **Refuse, release everything, ask again.** This was the starting design. It needs a retry timer, which is polling,
   and a separate lease on the capacity that a worker saves for a refused ticket. An older ticket also displaces a
   tentative grant, so a start can cross a displacement and fail on some workers only. Not built.
2. **Requests wait at the workers in ticket order, and a grant is recalled rather than displaced** (the inquire and yield
   of Maekawa's mutual exclusion). The coordinator yields unless it has already started the attempt. There is no timer,
   a start cannot fail, and the connection's lease covers the waiting request. Chosen.

The recall is needed: with recalls dropped, the simulation finds a seed that hangs, and that is now its planted deadlock.
The cost is one round trip before each start, and that a paused coordinator keeps its grants until its lease expires.

## Fairness

Tickets issued at submission would be first come, first served: one user's 300 queries would precede everyone. A
per-user virtual clock in the ticket needs the service rate, which is unknown. So the coordinator keeps a fair queue, and
issues tickets only while fewer than four queries of a class wait at the workers. In the simulation, a second user's
query starts within eight starts of a 300-query burst, and a short query at once.

The CPU deadline was first specified from the submission time. That would undo the fair queue: every query of the burst
would outrank the second user's after admission. It counts from the ticket instead, which is the same for a query that
does not queue.

## Retries keep their room

If a failed attempt is released before the next is requested, waiting queries take its capacity, and the retry has to
wait for one of them to finish. The next attempt is therefore requested first, under the old ticket, and the failed one
released after it on the same connections. In the simulation, with the workers full and more queries waiting, all
running queries restart within 2 s of a crash.

## What went wrong

The timeout for "no worker" was first kept per query, from when it left the queue. With the per-user limit of 48,
200 queued queries would have failed in batches 10 s apart. It is now one counter for the cluster.
