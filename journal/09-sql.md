# 09. How much of DataFusion to use

## The problem

A chunk must give the same bytes on any node, and an answer the same bytes under any partitioning. DataFusion's
executor promises neither. And the main query should cost no more than DuckDB's 3 ms of CPU a block, decoding included.

## What we chose

DataFusion parses, plans, optimises and evaluates expressions. We cut its logical plan along the route from the sampled
scan to the top, and run the filters, projections and join probes ourselves, a block at a time. Every aggregate, even one
in a small subquery, uses our exact state. Only windows, `unnest`, `VALUES` and joins of two things already in memory go
to its executor, one node at a time, on one partition. Running whole physical plans for each chunk was not built or
measured: it would rebuild each join's hash table for every block, and its sums depend on order.

Every node plans the text again instead of receiving a serialised plan. That costs 1 to 2 ms.

Rows are put in a canonical order (the `ORDER BY`, then every column) before the coordinator's operators see them. The
order of key hashes would be repeatable too, but reads as a shuffle, and a top-k needs a tie-break that reducers and the
coordinator share.

## Measured

600 million reference rows, one thread, the median of 200 blocks, in three alternating runs. The machine was shared, with
a load average of about 100 on 32 cores.

| ms a block | Strings decoded as they are read | Expressions and probes on the dictionary | DuckDB |
| --- | --- | --- | --- |
| `late_by_depot` | 4.45 to 4.50 | 2.44 to 2.48 | 3.0 |
| `late_by_region_day` | 4.74 to 4.82 | 2.67 to 2.70 | 3.8 |

DuckDB's figures are the targets, and were not taken in the same run. The top of the profile is now all zstd and
Parquet decoding. `plan` takes 3 to 7 ms on the six reference queries, which includes the pilot's read of one block;
the first plan in a process took 7 to 32 ms. The pilot chose 1 reducer for the first three queries and 32 for the others.

Still slow: grouping by a `CASE` of string constants (6.5 ms a block) or by `strftime` (18 ms). Both build a string for
each row.

## What went wrong

We ran about 200 varied queries beside DuckDB. We expected trouble in the joins that we wrote, and there was none. The
wrong answers came from defaults that we had trusted:

- `a - b > INTERVAL '1 day'` was false for every row. DataFusion turns both sides into (months, days, nanoseconds) and
  compares those in order, so no number of hours reaches a day.
- A float compared with a decimal becomes a `DECIMAL(30, 15)`. `weight_kg IN (SELECT charge ...)` lost a fifth of its rows.
- `FROM t` with no `SELECT` is planned as no columns at all, and `DISTINCT ON` panics without a function registry.
- `sum(x)` and `sum(x::DOUBLE)` get the same name, and so cannot be in one query.

Each is now corrected or refused before DataFusion's own rules run. We also began by letting an error at an early cut
fail the job. But a partial count can be a zero divisor in a sound query, so such a cut now just has no answer.

## Left for later

Whatever is not sampled is read by every node on one thread. [19](19-sql-stages.md) is about queries for which that is
too much.
