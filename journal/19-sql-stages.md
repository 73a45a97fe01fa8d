# 19. Cutting SQL into stages

## The problem

One stage samples one table and has every node read the rest whole. That was refused above 50 million rows, so a join of
two large tables, or `sum(x) / (SELECT sum(x) FROM scans)`, did not run at all. Windows and sorts ran on the coordinator.

## What we chose

The planner walks DataFusion's logical plan from the leaves. Each node's rows are either *small*, a plan that any
partition can work out, or a *stream* that is spread over the partitions. A stream grows by row-wise operators until
something needs its rows to meet, and that ends a stage. The operators are those of one stage. Only the join is new.

| Decision | Why | Not chosen, and not built |
| --- | --- | --- |
| A query stays in one stage unless another table is over 50 million rows or about 256 MiB | It shuffles only groups, and refreshes in milliseconds. | One planner for all queries. |
| A key maps to a *bucket* of 4,096 hashes within one partition, and its rows are salted inside that | No page grows with a hot key, and a row's partition is the same in every attempt. | Salt from a row's content: a flood of equal rows defeats it. |
| A join holds 8 MiB of the side whose lonely rows matter, and streams the same buckets of the other past it | The held side can be cut anywhere, even within a key. So one loop serves every kind of join and any skew, and a full join is two passes. | Holding the smaller side, which needs a mark for each row of the other when both are hot. |
| Rows carry their block's number through the joins, and are grouped block by block at early cuts | The state is then what one stage would have made, so the estimator is unchanged. A test holds the two to the same intervals. | Showing every join "so far". |
| A sort for `--output` first counts equal rows, and divides at the first groups of each partition | Groups lie in hash order, so those are a random and repeatable sample, and equal rows cannot flood one range. | Sampling rows as they arrive, which differs between attempts. |
| The number of groups is judged from how many of one block's keys recur in another, with fixed blocks | The choice of path then owes nothing to the seed, so neither does the order of unordered rows. | The pilot's forecast, which reads the seed's first block. |
| `WHERE ... LIMIT` looks at the first blocks while planning, and the plan keeps just those that suffice | The answer is repeatable, and the protocol needs no way to end early. | Stopping at the first cut with enough rows, which depends on timing. |

## Measured

`make tpch`: scale 10, four nodes of 4 threads and 2 GiB, on etcd. All 22 answers equalled DuckDB's, undisturbed and with a
node killed. Each was run once, on a machine with a load of 100 to 160 on its 32 cores, so the times say little: Q9 took
longer undisturbed than with a kill. An earlier run was equal too, but two of its kills came too late, so a kill that
misses is now tried again at the job's start.

| Query | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Stages | 0 | 0 | 3 | 3 | 3 | 0 | 0 | 3 | 0 | 3 | 0 |
| DuckDB, s | 3.4 | 1.0 | 1.0 | 0.5 | 0.7 | 0.3 | 0.8 | 1.4 | 2.8 | 1.5 | 0.3 |
| Undisturbed, s | 3.1 | 37.1 | 4.4 | 1.2 | 5.3 | 0.4 | 10.0 | 1.9 | 55.8 | 12.8 | 3.7 |
| With a kill, s | 10.3 | 9.2 | 7.6 | 4.1 | 10.2 | 2.3 | 9.8 | 4.5 | 17.0 | 6.1 | 2.3 |

| Query | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Stages | 3 | 4 | 0 | 4 | 0 | 4 | 6 | 0 | 5 | 7 | 0 |
| DuckDB, s | 0.4 | 1.2 | 1.1 | 0.8 | 0.7 | 1.6 | 1.6 | 0.4 | 0.4 | 4.5 | 0.4 |
| Undisturbed, s | 1.4 | 1.4 | 2.6 | 3.4 | 1.8 | 14.6 | 8.7 | 0.4 | 2.9 | 29.0 | 9.3 |
| With a kill, s | 3.1 | 4.4 | 3.2 | 4.0 | 1.6 | 11.2 | 13.5 | 2.4 | 4.7 | 17.3 | 7.3 |

The slowest are in one stage, and read up to 256 MiB whole on one thread. On a single node, Q2 took 8.4 s so, and 0.9 s
with `--small-rows 4000000`; Q9 took 17 s and 11 s. The limit for one stage was too high: see [22](22-what-did-not-fit.md).

Skew, on 24 million rows and four nodes of 128 MiB: a semi join on a key with three values, and a left join in which half
the keys were NULL and a quarter were one value. Both equalled DuckDB's, and no node's resident memory passed 143 MiB.

## What went wrong

- That semi join took 50 s, since each piece of a hot key read all of the other side. A pass now ends once every held row
  has a match, and it takes 14 s.
- DataFusion's sort under a window is not stable. With `row_number()` among ties, a row's number could then depend on
  which other partitions shared its window of hashes. We add the row's place as a last key. This came from reading its
  code, and not from a failure.
- In Q18 DataFusion tests `o_orderkey IN (...)` last, so all 60 million joined rows were shuffled again at every cut. Such
  a test now moves down to the table that it is about. It went from 53 s to 9 s, in single runs on that machine.
- Of some 1,200 random queries run both in one stage and in many, three differed. One stage had been tidying NaN and -0 by
  accident, as it carried rows as keys. They agree now that floats are made comparable wherever they are compared.
- Two blocks with no key in common suggest that no key ever recurs. A table with 4.3 million shipments was so judged
  to have over 16 million, and the limit for spreading a distinct count is now set high.

## Known limits

- Wiring is fixed at submit, from sizes that ignore filters. A subquery with a few groups is shuffled against the sampled
  table, where copying it would do. Nor are joins reordered, or a shuffle skipped when rows are already in place.
- A hot key takes no more memory than another, but one thread does all of its work.
- A window of 8 MiB, its index and the page being built are outside the node's memory budget, on each thread.
