# 850. A verdict needs a bound

**The problem.** An estimate was `usable`, and a job stopped at it, unless something objected. Each objection was about a cell, or about one `HAVING` or top k. So every
other way of choosing rows passed: [top rows](bugs/estimates-top-rows-are-called-usable.md), [a late filter](bugs/estimates-late-filter-that-hides-nothing.md),
[a `NOT IN`](bugs/estimates-second-aggregate-is-not-judged.md), [a hidden order](bugs/estimates-hidden-order-without-a-limit.md) and [a frame](bugs/estimates-frame-lacks-a-group.md).

| Option | Against |
| --- | --- |
| One more objection for each form | That is how the list grew. The next operator passes by default. |
| Let replicates move the calls that only choose rows | They exist only with a sample of rows and under 20,000 groups, and cannot make a group that was never seen. Not built. |
| **List the steps that are bounded, and refuse a verdict for any other** | Some jobs that were right to stop now run to the end. |

`analysis/row_choice.rs` walks the plan once, when it is loaded, and notes for each column which calls it comes from. Its verdict goes through `Caveats`, which every early answer passes.
It lowers `usable` and the stop, but not the precision by which jobs are scheduled, so no job's place in the queue changes.

Two doubts are only known at a cut, and the reducers' judgement gives them: a ranking that is not shown is still open, or over a tenth of the shown rows could yet fail a `HAVING`.
Those already forbade a stop, and now forbid `usable` too. A top k by a shown estimate, as in the workload, is judged as before.

**Cost to the workload.** The six reference queries and 30 of the benchmark's questions ran once on each build, on 3 million rows with one sample and `--until-error 30%`. The same 19
were usable and stopped early on both. Two differed in coverage then, 13% to 6% and 12% to 13%.

**What stands in the way.** `lag` and means over groups keep their intervals, which assume that no group is missing. Taking them away would leave no moving average an interval. Both those and
the stop could come back where the index or a census shows that every group has been met. The forms in the tests are listed by hand, and not generated.
