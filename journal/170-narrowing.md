# 170. Narrowing all the way

After the sample, estimates froze. `make demo` showed 2,229,200 ± 8,400 from 11% read to 88%. [The handover to blocks](79-percentiles-and-the-handover.md)
never happened in 150 runs, and could not for a count: a group that outruns a sample of 1/28 has under 43,000 rows, and the room for one unseen block is 122,880.
Yet every refresh paid for it, with a walk over the cut's blocks and three sets of intervals where one is shown.

## The estimator

The blocks that were read count exactly. Only the others are estimated, from their own sampled rows. The state cannot keep those by block,
so a table's chunk maps its block's sampled rows once more and observes them as one more level, `RETIRED`, with an empty state. The estimator
subtracts that level from the others. Exact state, receipts and the protocol are untouched, and no block is observed.

| Choice | Options | Chosen |
| --- | --- | --- |
| How retired rows pass the query | A flag on each row, in one pass; a second small batch and page | The second. It changes no kernel, and costs one more page for each chunk. The first was not built: it would also save the copy that drops sampled rows. |
| Random groups, under joins and shuffles | Subtract two estimated variances; give a row the same group both times | The second, by a hash of its block and position. Each variance has an error of 18%, so at 90% read their difference would be noise. |
| A cut with a table's block but not all of the sample | Narrow anyway; wait | Wait, since rows are retired from all levels at once. Groups with only retired rows are dropped before any answer. |

## Results

Half-widths at 90% read against the sample's, and the share of intervals that held there, over 60 samples of 1/16 (`estimator`'s tests):

| Table | Width | Held |
| --- | --- | --- |
| 2 groups | 0.32 | 95.0% |
| 5 groups: mixed, sorted, compacted | 0.34, 0.35, 0.35 | 97.3%, 96.9%, 96.9% |
| 60 groups: mixed, sorted | 0.41, 0.39 | 97.8%, 98.4% |
| 1% of the log is late | 0.34 | 98.9% |
| Pareto 2.5; lognormal 2, with no level of extreme rows | 0.81; 0.96 | 98.8%; 100% |

The last row is the room for 3.7 unseen rows at the bound, which does not shrink.

Through the binary (`make bench NAME=narrowing`): 20 questions on 40 million `compacted` rows with a sample of 1/28, every answer checked, on a shared machine.

| | Width at 50%; 90% | Held | Usable before exact | CPU against `--blocking`, three runs |
| --- | --- | --- | --- | --- |
| Before | 1.00; 1.00 | 95.8% | 8 | 1.51, 1.23, 1.31 |
| Narrowing alone | 0.80; 0.40 | 96.2% | 12 | 1.51, 1.28, 1.39 |

On `in_order` the widths were 0.77 and 0.45, and on `by_depot` 0.88 and 0.26, with 97.9% and 97.1% held. The other two layouts were not run.
The second build was only lightly optimised, so compare ratios with care.

## Wrong guesses

- I expected widths to be monotonic. Three things made them grow, and are mended: degrees of freedom taken from the few active rows, a
  downward allowance for events that had been counted exactly, and skew applied to the allowance for rounding (10%). A fourth took longer, and a test's limit was loosened for it meanwhile:
  a column's typical skew came from the active rows, so one retired event in one group widened every other group by 3%. It now comes from all the sampled rows.
  I first blamed a rate's lower limit, which stays at zero while counted events lift the estimate. Raising it changed nothing.
- "Any order that ignores a block's sampled rows" was already false in one place. A tiny block that the sample takes whole gets no chunk, so
  its rows would stay scaled to the end, and by calculation a table of one-row blocks would be estimated at nearly twice its size. A job with over three such rows does not retire.

## Left to do

Percentiles, counts of keys, unions of samples and queries of over 260,000 groups still freeze. The room could be dropped for a group whose
blocks have all been read, but that needs the index by group. A grouped query with under 10,000 sampled rows is never usable, since a whole
group could lie in one unread block.
