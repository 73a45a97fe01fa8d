# 85. The level of extreme rows

A uniform sample cannot estimate a sum that a few rows decide. On every heavy tail below, the old sample was usable only
when exact, and on negative outliers in small groups 53% of its first intervals were far off.

## Which rows

They must be chosen without regard to rank, be in no other level, and be few, since every query reads them.

| Option | Why not |
| --- | --- |
| The top few of each block | An incident fills whole blocks. |
| Thresholds from the index's bounds | Text has none, and a maximum does not say how many rows lie near it. |
| Thresholds from a pilot | A pilot misses an incident, so nothing would bound the level. |
| A survey job before the build | It parses a text table twice. |
| Rank divided by size (priority sampling) | Every row would need its own weight, in every aggregate. |
| **A loose screen from a pilot, and exact thresholds from a tally in the same pass** | Chosen. |

The pilot reads 16 batches. A row that lies over twice as far from a column's centre as its 1st or 99th percentile is a
*candidate*. Mappers send candidates both to the level of extreme rows and to any level that their ranks give them, and send
a histogram of them to every reducer. The reducers each derive the same thresholds from it, and keep each candidate in one
place. The job checks that they agreed. The thresholds are thus no part of the design, and each segment has its own.

The rows that a sum needs are in proportion to the mean square that is left to chance. So a threshold maximises
`n ln(mean square before / after) - rows taken`, where `n` is the budget: one row in 128, and at most 2^20. While the columns
together exceed the budget, `n` is discounted. A column that gains under 5% gets none, which rules out identifiers and light
tails with no rule about names or types. The 60 million reference rows give about 15,000 extreme rows, and `incidents` 110,000.

The index lists the rows' numbers, so no reader compares a value with a threshold, and a poor choice cannot make an answer
wrong. A scan reads them as the start of level zero, observed as rows that were read whole, which `UNION ALL` needed too.

## Results

12 million rows, a sample of 1/9, 20 samples each; count, sum and mean of 40 groups that the table is sorted by. *Usable* is
the median share read. *Held* and *far off* are of the first intervals.

| Tail | Usable, before | After | Held and far off, before | After |
| --- | --- | --- | --- | --- |
| Pareto 1.2 | 100% | 1.8% | 97.1%, 0 | 95.4%, 0 |
| Pareto 0.5 | 100% | 2.0% | 94.8%, 0; but 3.6% of all answers' were far off | 97.5%, 0; and none |
| Lognormal 2.5 | 100% | 6.0% | 97.9%, 0 | 95.6%, 0 |
| 0.1% are large and negative | 100% | 1.5% | 96.2%, 1.5% | 94.9%, 0 |
| The same, in 500 skewed groups | 100% | 11% | 44.6%, 53% | 97.0%, 0 |
| One giant row | 100% | 3.6% | 94.8%, 0 | 95.3%, 0 |
| Zero but for 0.2% | 100% | 4.2% | 97.7%, 0 | 96.9%, 0 |

The last two were measured later, when a first estimate waited for half a million rows. With 500 skewed groups all six tails
passed the gate, but the smallest groups mostly outran the sample.

On `incidents` at 60 million rows, in five runs, revenue by depot was usable at 3% instead of 57%. For the 40 largest depots
in the storm's week it was 5% instead of 100%. `storm_week` itself needs more than that week's sample holds at this size. At 600
million rows the incident has 900,000 rows, which the budget allows; that was not run. A larger table gets only the top of it.

## Wrong guesses

- I put the threshold just under the last row taken. For one giant row that is nearly the giant, so the narrowed bounds still
  allowed for another, and nothing was gained. It now lies just over the greatest row that is left.
- If every value but zero is extreme, the sample has no variance, and that had meant "too rare for an interval".
- The pilot read the start of each block. In small files in time order it saw only early identifiers, and many later rows
  became candidates: `by_depot` took 19 processor seconds instead of 14. It now thins whole Parquet blocks.

## Limits

A filter that selects mostly extreme rows, such as `charge > 1000`, has a nearly exact count at 1% coverage. Its receipts are
right, but a checker that wants an estimate within a factor of two of its receipt divided by its coverage rejects it.
Merging segments keeps their extreme rows, so a table that grows by extension can hold a few times the budget.
