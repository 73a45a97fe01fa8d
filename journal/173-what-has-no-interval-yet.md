# 173. Minima and maxima, and what has no interval yet

## Minima and maxima

A maximum lies between its value so far and the index's bound on the other rows, which the estimator already has for sums. The bound is over all
the needed blocks, and not only the unread ones, since that would take a pass over the index at each refresh.

`--until-error` could wait for such an interval, but a small group's maximum never reaches the table's bound, so the job would never stop.
A wide one therefore stays marked as a value so far. Jobs with no sample, and queries of nothing but minima and maxima, still get none.

## Tables with no sample

At 99% read, a depot's rate of 4.0% had the interval 2% to 51%. Can the index show that an unread block is mixed like the others? **Not by its bounds.**
Take a block with depots D001 to D500, and give all but two of its rows to one small depot, all late. The bounds and counts are the same, and
that depot's rate may go from 4% to 51%. Any rule that reads only the index and the other blocks gives both tables one interval, and `test_unseen_blocks.py`
has such tables. Two things might tell them apart, and neither was tried:

- A column chunk's compressed size bounds its entropy from above only, so it is evidence and no proof.
- Reading just the key column of every block gives each group's size in each. But that is much of such a query's cost.

So the intervals over the whole table stay, and the command still says that `table add` is the remedy.

## Not built

[All but the narrowing came later.](241-samples-of-ids.md) Samples of keys beside the sample of rows, narrowing for counts of keys, and lists of blocks by id. A table's record, its pin in a plan and its preloading
each assume one sample. Narrowing a distinct count needs one flag for each sampled key: whether a table's block has shown it.
