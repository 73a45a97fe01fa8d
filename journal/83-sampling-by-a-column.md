# 83. Sampling by a column

## The problem

A sample of rows cannot estimate `count(DISTINCT shipment_id)` or `transit_by_service`: it holds one or two of a shipment's
six rows, and nothing says how many shipments it has missed. If a row's rank is a hash of its key, the whole levels are a
Bernoulli sample of keys, and both become ordinary totals and means. But every other query on that table now has a
cluster sample, and row-level moments would understate its variance by up to the rows of a key.

## The variance between keys

A key's rows lie in several chunks, so no mapper can square a key's total.

| Way | Why it was or was not taken |
| --- | --- |
| Sort each level by rank, so that no key spans blocks | Moments would be exact. But a filter on time could skip no block, a lost block could only be made again from the whole table, and new files would split keys anyway. Dropped on paper. |
| Add the key to every query's `GROUP BY` while it reads the sample | Exact, but a query with 500 groups would shuffle a row for each sampled key. Dropped on paper. |
| Keep a second sample, of rows, for ordinary queries | Twice the bytes and twice the lifecycle. Dropped on paper. |
| **Random groups, picked by the rank's low bits** | Taken. Totals add up across chunks, and joins needed the same method. |

At first each of the 64 random groups was aggregated apart and the pages merged. Observing them all in one more pass over the
grouped rows is cheaper. These are a node's processor seconds for the whole exact answer, on 12 million rows with a sample of
1/9: the median of five runs of a lightly optimised build on a busy machine, so only the ratios within a column mean much.

| Sampled by | `late_by_depot`, apart | in one pass | `storm_week`, apart | in one pass |
| --- | --- | --- | --- | --- |
| rows, with no random groups | 0.15 | 0.14 | 0.32 | 0.20 |
| `shipment_id` | 0.40 | 0.28 | 0.62 | 0.36 |
| `customer_id` | 0.58 | 0.26 | 0.90 | 0.39 |

So on a table that is sampled by a key, the exact answer to an ordinary query costs about twice as much.

## Counting keys

The state at a cut also holds keys from part of a level and from the table's own blocks, of which only some rows have been
read. A key's level follows from its value, so the reducer sorts them out for each estimate, and the mappers need not know.
For a distinct count it ranks each value in a group's list. For an aggregate of aggregates it ranks each inner group, and the
whole ones are then treated as sampled rows, so `HAVING`, top-k and `--until-error` came with no new code.

Partly read keys must not touch an estimated group, even as a fallback: `count(*) FILTER (WHERE scans < 6)` is nearly all of
them. They only supply groups that the sample lacks, and not even those if the outer key is an inner count. A histogram's
estimate therefore has fewer groups than its receipt, and a checker that wants the two equal will object. The other choice
was to show groups that do not exist. Such a checker also objects to a distinct count that is named `n`, which is rightly far
less than its receipt divided by its coverage.

A distinct count beside other calls, with over 50 million values in a group, ran in stages and had no intervals. It is now
rewritten as two aggregates, unless it has a sum of floats, which that would round twice.

## Heavy hitters

The reference log's largest customer has 5% of the rows. In the sample it would swamp its level, and outside it every total
would be 5% low with a narrow interval. So `table add` counts keys in up to 256 blocks, and NULL and up to 1,024 heavy hitters
are ranked by address. `table add` then took about half a second in all, for 12 million rows. Sampled by `customer_id`, 20 samples of 1/16 had from
742,747 to 762,680 rows, where 750,000 are expected.

Three things follow. Intervals leave room for a few unseen keys as large as the largest whole one. A group with one sampled
key is not scaled, which makes `GROUP BY` the key right with no special plan, and also `GROUP BY` a customer's name. And where
keys are counted, heavy hitters count once each, with their possible error added to the interval in full.

## Results

12 million reference rows, each file sorted by depot, a sample of 1/16, and 20 samples for each key. *Held* is for the first
estimate with intervals, and for the last before 8.5% had been read. No case had more than 0.11% of wild misses.

| Query | By `shipment_id`: held, % | By `customer_id`: held, % |
| --- | --- | --- |
| `late_by_depot` | 99.1, 97.9 | 99.2, 97.7 |
| `late_by_region_day` | 98.0, 96.7 | 98.0, 96.6 |
| `storm_week` | 97.6, 96.5 | 99.2, 98.1 |
| `top_customers` | | 96.8, 96.3 |
| Distinct keys beside a count | 95.6, 96.1 | 98.1, 97.6 |
| `transit_by_service`; a mean of customers' sums | 95.0, 97.5 | 98.3, 100 |

`transit_by_service` was usable in all 20 runs, in the median at 1.6% of the rows, which is the lowest level.
`tests/sql/test_key_samples.py` runs the gate on a table in which one id has a fifth of the rows and a tenth have none, and on
Zipf's law. Its first estimates held from 95% to 100%.

## Not done

- All that heavy hitters' inner aggregates add is treated as uncertain. The mean revenue of a customer came out as ±50%, though
  those sums are known far better. A jackknife over the heavy hitters' random groups should mend that.
- A distinct count by depot, on a table sampled by customer, was ±38% in the median depot. Part of that is the room for a
  thousand heavy hitters that so small a group has not shown yet.
- Counts of keys do not improve after the sample, even where the count so far is a better lower bound.
- A heavy hitter that lies wholly between the surveyed blocks is not found, and nothing then allows for it.
- Nothing was measured on more than 12 million rows, or in an object store.
