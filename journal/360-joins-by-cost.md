# 360. Joins by cost

## The problem

Joins ran in the order of the text. At scale 1, on a busy machine, TPC-DS took about 3 times DuckDB's time, and its Q72 took 54 times. The plans
and profiles showed four causes, of which order was only one:

- One thread on each node evaluated every broadcast side, while the others waited. Q11 gave its first estimate after 2.2 s of its 2.3.
- DataFusion joined those sides with both inputs in memory, copying every string at every join: half of Q11's CPU.
- A fact table was aggregated or shuffled whole, though a filtered dimension then dropped 99% of it.
- A shuffle sorted its rows into a million buckets, so every merge copied them one by one.

## What keeps stored plans valid

A job stores its text and a digest of its logical plan, and every node plans it again. The rewrites come after the digest, so no edition and no
stored field changed. Continuous queries skip them, an ended job needs only its schema, and two builds never share a batch job.

## Where estimates come from

| Option | Verdict |
| --- | --- |
| Run each dimension's filter while planning | Not built. The counts would have to be stored, and a submit that must not wait for the store would get another plan. |
| Sketches of distinct values in the index | Not built. It is the right cure for text keys, but changes a stored format. |
| **Rows and bounds from the index** | Chosen. The plan is a function of what it already pins. |

Such estimates are rough, so each mechanism is built to survive a wrong one:

| Mechanism | If the estimate is wrong |
| --- | --- |
| A join's keys filter the scan below it, as a bitmap | It uses the real keys, so the order of a star's joins hardly matters. |
| A semi join on a small table, pushed below aggregates and shuffles | The small table is read twice for nothing. |
| A *key list* from one side of a shuffle join filters the other | A list that passes 8 MiB becomes "no filter". |
| The groups of a large table are broadcast | Only a bound decides that, never an estimate. |

Broadcasting whatever is *expected* to be small was the first plan. It turns a bad guess into a failed query, and so became the key list.

## Measured

Scale 5, on an otherwise idle machine that ran two suites at once. Each had 12 cores, for two nodes and DuckDB 2.0 by turns. The faster of two runs counts, and
the whole was done three times. Every answer was right. The old build was not run there: an earlier measurement, beside DuckDB 1.5.5, gave it 2.57 over both suites.

| Over DuckDB's, geometric mean | Time | CPU | The worst times |
| --- | --- | --- | --- |
| TPC-H | 1.03, 0.97, 1.02 | 0.86, 0.83, 0.85 | Q3 and Q18, up to 2.9 |
| TPC-DS | 1.03, 1.03, 1.07 | 0.77, 0.80, 0.80 | Q67 7.1 to 13.0, Q72 6.5 to 8.6, Q22 5.7 to 6.5, Q97 4.3 to 5.2 |

**The goal of no query over 4 times is missed by those four.** With one mechanism switched off at a time, in one run of TPC-H:

| Without | Time | CPU | It shows most in |
| --- | --- | --- | --- |
| nothing | 0.97 | 0.83 | |
| semi joins and key lists | 1.16 | 1.08 | Q21, Q17 |
| keys that filter scans | 1.05 | 0.95 | Q21, Q9 |
| ordering | 1.05 | 0.91 | Q5, at 3.7 |
| [helping threads](361-threads-that-help.md) | 1.05 | 0.81 | Q2 |
| our join in small plans, with DataFusion's in its place | 1.03 | 0.84 | Q9, Q11 |

The last gap is no more than that between runs. Ours stays since maps need it anyway, and DataFusion's still runs full joins and those with no keys.

## Wrong guesses

- **The textbook formula on a calendar.** `d_year = 2001` keeps 1/200 of `date_dim`, but a fifth of the sales. The smaller domain now counts.
- **"A text column is as distinct as its table has rows."** Then `buyers.region = shops.region` looks like a join by key, and is done first, to
  spare the large table a probe. A query that had always run then ran out of 1 GiB. `test_join_plans.py` keeps it. A join that the bounds cannot vouch
  for is now never made a build side.
- **A threshold on the whole cost.** TPC-H's Q21 kept its written order, since two shuffles that no order avoids hid the difference.
- **Filtering one branch of a union is harmless.** The groups that it leaves incomplete are dropped by the join, but a `HAVING` could divide by zero first.
  Found by reading.

One fault got past the tests: listing each key once read beyond the last bucket, if the last row repeated a key. Fresh seeds hit it in one query of 100, and the
fuzzer counted each crash as a refusal, of which it allows 8%. It now counts a crash as a wrong answer.

## What is left

- Maps cannot wait for a stage, so the sampled table is shuffled whole against any other large table, however few rows that leaves (TPC-H Q18,
  TPC-DS Q54). Not sampling it would be quicker, and would lose every estimate.
- Grouping by a join's key before the join would spare Q22 and Q67 their strings, but an aggregate of aggregates has no intervals.
- Q72's plan joins each row of inventory to the seven days of its week, and only then shuffles it. That takes 22 to 28 times DuckDB's CPU, where an earlier
  version of the estimates took 16. A join that multiplies rows should not be trusted before a shuffle.
- Q67 and Q97 stay in one stage at scale 5, since their groups are judged to be few. So the coordinator alone ranks them, or runs their full join. The
  choice of stages rests on two sampled blocks, and does not yet consult these estimates.
- The single-stage and the multi-stage planner share these rewrites, but are still two.
