# 351. More kinds of interval, and more that narrow

[Fifteen of 20](243-joined-aggregates.md) everyday statements had intervals. Percentiles and counts of keys still froze after the sample, and [`by_depot`](244-the-neediest-blocks-first.md) narrowed late.

## Choices

| Problem | Options | Chosen |
| --- | --- | --- |
| `corr`, `covar_*`, `regr_*` | Rewrite as sums; give them a formula of measures | A formula. A rewrite would round the exact answer, and change stored plans. Narrowing, replicates and samples of keys then need no code. |
| A count of under four events | No interval; the room for unseen rows | The room. The old rule was about usefulness, but "0, and at most 178" is what a search for duplicates wants. A rare *group* still has none, since it is shown only when overstated. |
| Distinct counts of a key | A flag in each entry of the list; a second list of retired keys | The second list, which leaves the kernels alone. Rows that are read whole must retire their keys too, or those count twice. |
| Percentiles | Merge the lists; add the active values' weights to the exact list | Add weights. Active values near the estimate count as being on its rarer side, since on a sorted table they may be all of the tail. |
| A small depot lies in one block | [The neediest first](244-the-neediest-blocks-first.md); small blocks first | Small blocks first. It reads only the index, and all jobs still share one order. |

## Results

Over 20 samples of 1/16, none was far off:

| Kind | Held: first estimate | last | Last width against the first |
| --- | --- | --- | --- |
| Correlations, covariances, regressions | 99.2% to 100% | 100% | 0.9 |
| Rare counts | 99.2% to 100% | 100% | |
| Percentiles | 94.8%, 96.7% | 99.2%, 98.6% | 0.46, 0.39 |
| Distinct counts of a key | 97.9% | 96.7% | 0.27 |

Correlations are too cautious, and hardly narrow. By inference, the room for 3.7 rows at the corner of both bounds is most of their width.

On 10 million `compacted` rows, 17 of the 20 statements have intervals before half is read. The z-scores are not counted: a script passed them, but the row that I looked at had none.
Distinct pairs and deciles have none, for the reasons in entry 243.

On 100 million `by_depot` rows with a sample of 1/28, the median width of 20 questions was 0.72 at half and **0.51 at 90%**, in one run, and 97.8% held. The goals are 0.9 and 0.45.
Earlier runs, on 40 million rows with other questions, gave 0.88 and 0.26, and 0.96 and 0.10. No run compares the two orders on the same questions.
So the new order may have traded one goal for the other: the large depots now come last.

## The cost of a sample of ids

CPU seconds to the exact answer on 100 million `compacted` rows, warm, on a quiet machine:

| Query | Usable at | With the sample | `--blocking` | Ratio of medians |
| --- | --- | --- | --- | --- |
| `transit_by_service` | 0.7% | 26.4, 28.5, 24.8 | 27.0, 25.9, 25.8 | 1.02 |
| `lead` by shipment | 0.7% | 141, 148, 148 | 140, 140, 149 | 1.06 |
| Pickups joined to deliveries | 5.6% | 20.6, 21.1, 20.1 | 16.5, 18.5, 13.8 | 1.25 |
| `customers_by_depot` | 11% | 4.7, 4.7, 4.9 | 3.1, 3.2, 3.1 | **1.52** |

Before it narrowed, the last was about 1.35 on 40 million rows. Its profile had 45% more time in sorting and merging lists, and a tenth of the total in random groups and observations.
Narrowing groups a ninth of the rows once more, which took it from 22 to 26 ns a row. That is with two savings, which were not measured alone: a block's random groups are
cached, and a keyed row's address is no longer hashed. Marking retired keys in the first pass would be the next step. The self-join spends over a quarter of its time copying text through the shuffle.

## Storage at 30 TB

Calculated from the sizing rules, for ten columns. They predict 23.8 bytes for a sampled row of the reference table, which took 21.6.

| Rows | Sample of rows | Each id's sample | Each id's lists | All together |
| --- | --- | --- | --- | --- |
| 240 billion of 125 bytes | 1/24: 5.4% | 1/224: 0.58% | up to 1.25% | up to 9.0%, or 2.7 TB |
| 2 trillion of 15 bytes | 1/28: 5.7% | 1/320: 0.49% | up to 2.4% | up to 11.4%, or 3.4 TB |

At 2 trillion rows, an id has lists only if its values average over 1.6 rows in each block that holds them. With no lists the total is 6.6%.
