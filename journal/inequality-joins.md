# Joins on keys and inequalities

## Problem

A hash join tested its inequalities on every pair with equal keys. `NOT EXISTS` on a hot key, and as-of joins in any spelling but `ASOF JOIN`, took quadratic time.

## Options

A join operator with sorted chains was not built: it would need its own spilling, and code in the worker. The planner already had three linear plans, for
joins without keys and for `ASOF JOIN`. Each now takes keys.

The as-of rewrite looks at the algebra after decorrelation: a first rank, or a lone `min` or `max`, of the inequality's operand, in groups that do not read that input.
So one rule serves `LATERAL`, scalar subqueries, `DISTINCT ON` and `GROUP BY`. It only adds an equality, and the original operators still decide the result.

`EXISTS` is rewritten whatever the estimated pairs, because a missed hot key is quadratic and a needless grouping is not.

## Results

Measured on 1ca152b, which still clamped open ranges ([replaced](quadratic-joins.md)). CPU milliseconds on 2 workers x 2 threads x 256 MiB, for 3 million events and 4,380 rates in 12 regions. The machine's load was 25 to 130 on 32 cores, and unchanged
queries moved by up to 30%. Each row depends on one rewrite.

| Query | Before | After | DuckDB |
|---|---|---|---|
| `NOT EXISTS` of a later row; one key has 30,000 rows | 2,095 | 210 | 38,406 |
| `LATERAL (... LIMIT 1)` | 15,227 | 784 | 661, as `ASOF JOIN` |
| The same as a scalar subquery | 11,563 | 1,095 | 851, as `ASOF JOIN` |
| Ranges from `lead` | 3,762 | 417 | 3,865 |
| The same with `LEFT JOIN` and an open last range | 5,221 | 235 | 4,254 |
| `x_band_join`, 8 million rows | 1,616 | 702 | 1,885 |
| TPC-DS 95 at scale factor 1: a self-join becomes a semi join | 336 | 163 | 178 |

## What failed

- Cells alone made the open range slower (7,195): the left rows cannot be copied, so all ranges share the widest one's level. Clamping every bound to the last range's start fixed that.
- Turning every such inner join into a semi join took a query out of a shared join. Now only a join that is larger than both inputs is changed.
- The lateral form took 1,236 while the operators above kept their estimate of all pairs.
- `JOIN rates r ON r.region = e.region AND r.valid_from = (SELECT max(...))` took 48 s, and still exceeds a timeout of 20 s. The subquery's domain is read from the join's output. Reading it from one input
  would be wrong for a subquery that can fail, and slower after a selective join.
