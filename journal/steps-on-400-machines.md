# Steps on 400 machines

## The question

An earlier build of this round, whose commits are lost, had two replicas, claimed ranges and codes, but admitted a query on all workers at once. On 400 machines its closed loop had a p95 of 26.8 s,
and the slowest `route_day` of a warm burst waited for admission for 9.3 of its 16.3 s while the machines were 40% to 50% idle.

**Does admission by each worker remove that wait at full size, and what is the next bottleneck?** One machine cannot tell: its workers share their cores, so none is idle while another is slow,
and the exchanges' minimum memory and barriers grow with the number of workers.
