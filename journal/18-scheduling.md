# The p99 wait for a usable estimate

**The problem.** Alone, `late_by_depot` was usable in 73 ms from the first day. In a rush of 80 different queries, the
median wait was 1.3 s and the slowest 8 to 14 s ([baseline](00-baseline.md)). All 80 together need about 6,000 blocks to
be usable, little more than one scan, so the tail was not work. We traced each slow query's estimates, and asked of
each unusable one which cells were bad.

The trials below ran on a quiet 8-core machine: four nodes, 600 million rows, the same three sets of 80 queries. The
order of the scan was random, and repeats of one build differed by up to 50%, so only large steps mean anything.
"Never" is a query that was not usable when the trial was cut off.

| Step | Slowest usable, s | Median, s |
| --- | --- | --- |
| The baseline (two sets; cut off at 15 s) | never, 14.3 | 2.4, 1.9 |
| 1. A job's merges take that job's place in the queue (cut off at 8 s) | never, never, never | 3.9, 1.9, 2.7 |
| 2 to 5, without the cache | 4.6, 4.0, 5.0 | 1.6, 1.3, 1.4 |
| 6. With the cache, and a seed for each job | 3.7, 4.3, 4.4 | 1.5, 1.1, 1.4 |
| 7. With one seed for jobs that run together | 3.9, 3.5, 4.2 | 1.3, 0.9, 1.2 |

Step 1 was measured together with the estimator's first use of the index, and the figure for step 6 kept columns on
their first decoding.

## What made the tail

1. **Merges waited behind other jobs' chunks.** A top-k query had read 836 blocks before its first estimate, because
   every large merge queued in the background. Now an errand has its job's place. This alone did not move the p99.
2. **Usable estimates became unusable again.** This was the real tail. The block at the edge of a time filter has only
   some of its rows pass. When it entered the sample it looked like an outlier, and the interval of every count grew
   from about 2% to 10%. By then the job was *settled*, and had a sixteenth of the machine, shared with 70 others. The
   index knew of that block all along; the estimator had dropped the clue, because it told only two blocks from the rest.
3. **Being settled was for ever, and came too easily with few cells.** With six cells, all must be good, and one whose
   interval is only just narrow enough is off too often. Such cells now count as a risk, and a job can become rough again.
4. **Nodes drifted apart.** Each ran the job that had had least of *its* time, so cuts came at 2, 5 and 10 blocks, with
   no intervals. Now the order is by round and then by age, which every node sees alike.
5. **Most blocks lie wholly inside a query's span of time.** Their statistics prove it, so the column is not decoded.

Steps 2 to 5 were measured only together. The estimator's later work on small strata is in [08](08-estimator.md).

## Sharing the decoding

Decoding is about half of a block's cost, so we expected a cache of decoded columns to halve the wait. **With a seed
for each job it did next to nothing** (steps 5 and 6): 80 samples scattered over the table seldom meet, and the 6 GB
that the cache had was a quarter of what they touched. It needs the second half of the idea. A scan follows the whole
table's order and skips what it does not need, and jobs that run together take one seed. Then the first few hundred
blocks of that order are everyone's sample. Even so the gain is only some 10 to 25%. Filling the cache is paid for in
page faults (9 to 18% of the profile), and we suspect that reading it is bound by memory, at 8 bytes a value.

It pays far more for exact answers, which are no longer each a scan of their own: on 32 cores the last of the 80 came
after 16 to 20 s, where the baseline took 35 to 40 s.

What it costs:

- A column is kept the second time that it is decoded, and that scan is slower: 1.0 s against 0.74 s for
  `late_by_depot`. The third takes 0.2 s. **So a repeated query is not comparable with DuckDB's**, which decodes every time.
- Up to a third of a node's memory. **A wrong guess:** we first took that third from state for good, and
  `transit_by_service` went from 18 s to 34 s. Now the cache shrinks as state grows.
- Jobs that share a seed share their luck. The seed changes every five minutes, a job that runs alone gets its own, and
  `--seed` overrides both.

## The baseline against `6e5cd19`

On a quiet 32-core machine, with 600 million new rows, alternately, each run on a new cluster. Every answer was right,
and the gate passed in each (95.8 to 96.4% of first usable intervals held).

| 80 at once, seconds | Baseline | Now |
| --- | --- | --- |
| Usable, p99 | 5.97, 10.86, 9.19 | **1.71, 2.61, 1.74** |
| Usable, median | 1.45, 1.38, 1.25 | 0.54, 0.63, 0.46 |
| First estimate, p99 | 0.76, 7.13, 0.72 | 1.04, 1.18, 1.13 |
| The last exact answer | 37.8, 36.7, 37.6 | 19.4, 19.6, 19.2 |
| DuckDB, one after another | 33.0, 32.5, 32.9 | 30.0, 31.6, 31.9 |
| Peak memory, GB | 4.6, 13.8, 7.2 | 41.5, 45.1, 40.6 |

The slowest usable estimate takes 0.05 to 0.08 of DuckDB's time for all 80, and the last exact answer 0.60 to 0.64 (the
aim is 0.5). The slowest is now a top-k query every time. The first estimate's p99 is usually *worse* than it was.

| Alone, median (worst) | First s | Usable s | Exact s | `--blocking` s | DuckDB s | Shuffle MB |
| --- | --- | --- | --- | --- | --- | --- |
| `late_by_depot`, filling the cache | 0.034 | 0.088 (0.093) | 1.02 (1.14) | 0.20, from the cache | 0.59 | 1.6 |
| `late_by_region_day`, from the cache | 0.035 | 0.048 (0.049) | 0.29 (0.31) | 0.30 | 0.72 | 0.5 |
| `storm_week` | 0.081 | 0.147 (0.164) | 0.42 (0.43) | 0.49 | 0.36 | 8.7 |
| `top_customers` | 0.115 | 0.193 (0.215) | 2.41 (2.54) | 2.94 | 2.31 | 140 |
| `customers_by_depot` | 0.079 | no intervals | 1.76 (1.81) | 1.58 | 4.38 | 129 |
| `transit_by_service` | 0.155 | no intervals | 17.8 (18.3) | 13.8 | 15.2 | 8,398 |

In the same runs the baseline's `late_by_depot` was usable in 0.072 s and exact in 0.70 s, and its `top_customers` was
usable in 1.16 s. An earlier comparison, of `c842cba`, gave a p99 of 1.54 s in one run; its other two ran out of time,
while `transit_by_service` was slow.

## Tried, and not kept

| What | Result |
| --- | --- |
| AVX2 and thin LTO | Slowest 3.7, 4.8, 4.6 s, against 5.0, 4.1, 4.7 and 3.2, 3.3, 4.2 without. Within the noise, and the build is slower. |
| The allocator keeping freed memory for 100 s | Page clearing fell from 18% of the profile to 9%, and the waits did not move. |
| Background threads at a low priority of the kernel's | Not built. A descheduled one could hold a lock that the network needs. Long merges give way between pages instead. |

## What is left

[40](40-coded-columns.md) and [41](41-fresh-memory.md) go on from here.

Twice as many blocks are mapped before the last job is usable as the jobs need, because rounds overshoot and settling is
cautious. Top-k queries on many keys are a tenth of the queries and about a quarter of the CPU. A query with three groups
still reads 32 whole blocks, where a slice of each would do. And jobs share a block only through memory: running them
all over it while it is in the processor's cache would avoid both costs above.
