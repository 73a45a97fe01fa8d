# 541. The slowest queries again, and where the SQL goals stand

**The problem.** TPC-DS Q67 and Q72 had last taken [4 to 6 times DuckDB's CPU](442-four-slow-queries.md), on a machine too busy to time them. The goal is no query over 4 times its time.

**The first finding** was that the release already met that, in one run on six cores at a load of about 70: Q67 took 1.9 times and Q72 2.3. But Q57 took 3.9, and DuckDB gains more than we do from a quieter machine.
So the profiles of six of the slowest were read for causes that other queries share.

These are CPU-seconds at scale 5, of the release and the new build by turns; Q67 has the range of all its runs. Each change touches the query of its row, and no other of these changes does, but for the trimming of dictionaries.

| Query | Cause | Change | DuckDB | Before | After |
| --- | --- | --- | --- | --- | --- |
| Q72, cold | A join's keys dropped rows, but skipped blocks only if the planner had read them | A scan skips a block whose bounds hold no key | 0.6 | 3.2 | 2.6 |
| Q72, cached | | The same | 0.7 | 2.6 | 2.5 |
| Q57 | A `WITH` query that is used three times was computed six times: twice in stages, and twice on each node for the estimates | Stages for the exact answer read the maps' groups. A node evaluates a repeated part once. Not measured apart. | 0.5 | 1.8, 1.8 | 1.1, 1.2 |
| Q95 | `EXISTS` with an inequality tested every pair, twice over | It stops at a row's first match, and is evaluated once. Not measured apart. | 0.8, 1.0 | 1.8, 2.3 | 0.7, 0.9 |
| Q22 | Stages merged and rolled up the estimator's observations at the last cut too | They are dropped there, as without stages | 1.4 | 4.3 | 3.0 |
| Q67 | For each estimate, one thread sorted all the groups, while the exact answer waited | Reducers drop the groups that rank too low | 6.7 to 7.6 | 14 to 22 | 12 to 26 |
| Q4, Q11 | Trimming a dimension's dictionary visited all its entries | It ranks the codes that occur | 2.2; 1.6 | 4.5; 3.1 | 4.6; 3.0 |

**Q67 did not get cheaper.** That sort was 5% of its CPU. In four runs it now gave two or three estimates where it had mostly given one, and the first after 0.6 to 1.2 s instead of 1.2 to 4.3. Its cost follows how late the last of them is cut.

## Wrong guesses

- That decoding was Q72's cost. It is, but only until the table is cached.
- That the dictionaries were a sixth of Q11. A flat profile names closures badly, and the call graph put those samples in gathering the join's columns. That change shows no gain here.

## What is left

| Query | Its profile | What would mend it |
| --- | --- | --- |
| Q72; by their plans, also TPC-H Q3 and Q18 | 10 million rows are shuffled to meet a few sales: 9% of the CPU scatters them, 11% encodes them, and 24% decodes and merges them, for three cuts. 10% finds the bounds that the estimator needs. | Maps that can wait for a stage's keys. That changes the protocol, and delays the first estimate by a scan of the other table. |
| Q67 | 33% groups nine sets of each row, 30% merges 10 million groups, and 16% copies and encodes them. With `--blocking` it takes 11 CPU-seconds. | Keys that stay codes through a shuffle. |

Sampling the smaller table of Q72 instead was not built: every estimate would then read all of the larger.

## The goals

| Goal | Outcome |
| --- | --- |
| Names are bound once, and then named rules run | **Met.** [No retry is left.](540-the-last-retry.md) |
| `language` under 10,800 lines, without the new forms | **Missed:** 12,271. That entry has the account, and both attempts. |
| The everyday statements, and the outside cases that were refused | **Met:** 66 of 66 on 30 million rows, and 9 of 9. Three rare forms are refused without advice. |
| Views, saved tables, `SHOW`, `DESCRIBE` and `EXPLAIN` | **Met.** They were tried again by HTTP and the command, and `tests/api/test_views.py` passes. |
| The last seven days by a subquery cost at most twice a literal | **Met:** 0.99 to 1.17 times the CPU, in four rounds of 15 on 30 million rows |
| One planner, no limit of processor time, joins by cost, the races | **Met** [before](440-one-planner.md). No `sql-*` bug about memory is open. |
| TPC-H and TPC-DS in at most 1.2 times DuckDB's time | **Met:** 0.92 to 1.01, and 0.84 to 0.87, in [three runs](../docs/performance.md#joins-and-windows) |
| No query over 4 times | **Met** in those runs, narrowly: TPC-H Q3 took 3.8 times once, and TPC-DS Q57 3.5. That is on six cores of a busy machine. Q72 still takes 4.1 to 5.2 times the CPU, so a quiet one may show a miss. |
| Windows in at most 1.5 times its CPU | **Met:** 0.64 to 0.70, and 0.9 at worst |
| 100,000 fresh random queries with no difference | **Missed by four,** of two kinds. See below. |

## The random queries

104,000 ran, in all ten modes, from seed 5,400,000. The last 75,000 were on `615fb57b`, and the others on a merge shortly before it, with the same planner. 103,261 agreed with DuckDB, and it had no answer to 454.
281 were refused, all for an overflow of 64-bit integers. Four differed:

| Seeds | Difference | Why it stays |
| --- | --- | --- |
| 5400183 and 5400273, `--cached` | `least` and `greatest` give `0.0` for `-0.0`, so a division by them has the other infinity | The guide already lists that. |
| 5400170 and 5400469, `--unions` | In a union of a `FLOAT`, a decimal and then a `DOUBLE`, the decimal is rounded to a `FLOAT` first. DuckDB widens all the branches at once. | It is PostgreSQL's documented rule, DuckDB's if the first two are a subquery, and the release's. Changing it would need a third edition. The guide now lists it. |

The fuzzer was not taught to excuse either.
