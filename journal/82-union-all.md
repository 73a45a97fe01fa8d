# 82. Scaling each branch of a UNION ALL

## The problem

A job samples one scan. In a union of two large aggregates, the other branch was a constant stage, complete before the first answer.
The sampled branch was not scaled, because only a plan that ends at its aggregate could be. So an early answer showed 3% of one count
beside all of the other. An aggregate over a union was worse: each cell mixed a part of one table with all of another.

## A union of aggregates

The other branches become broadcast inputs of the final step, as large scalar subqueries already were. The sampled branch is then
estimated as if it stood alone, and the coordinator appends the exact rows. Intervals used to be lost at a union even in one stage,
and now pass through it.

That sends every branch's rows to the coordinator, so it is done only if a planning sample finds at most a million groups in each.
Every partial result used to repeat the broadcast rows, which was harmless for a scalar. Now only the first partition sends them.

Scaling inside a stage would work for any size, and for joins and windows above an aggregate too. It was not built: a receipt would need
every later stage to run twice, and the handover from rows to blocks is decided only after all the groups have been ranked.

## An aggregate over a union

To the sampled branch's rows, a union is only a renaming. The other branches' rows are observed under a number of their own, and
the estimator counts them as it does a take-all block: once, and with no variance. They used to be scanned again at every cut, and are now
aggregated once.

A group that is only in the other branches has no sampled rows, and so would never get an interval, or let a job stop. From a sample of
rows it now gets room for the few typical rows that the sample could have missed. From blocks it gets none, since on a sorted table the
unread blocks could hold any number of its rows.

## Results

In the gate of [entry 81](81-samples-in-stages.md), 98.4% of 640 intervals held for a union of aggregates, and 98.9% of 800 for an
aggregate over a union. None was a wild miss.

## Not done

- The first estimate waited until the other branches had been read whole. [Most are now sampled
  too](bugs/jobs-union-has-no-early-estimate.md), but [not all](bugs/jobs-union-branch-with-a-shuffle-is-read-whole.md).
- An aggregate over a union of two tables is not its receipt divided by its coverage, since only a part of it is scaled. A checker that
  wants the two within a factor of two will reject a right estimate.
