# The table's blocks replaced one group's right interval with a narrow, wrong one

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples 1
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_unseen_rows.py::test_blocks_do_not_replace_an_interval_that_the_rows_contradict`, `tests/sql/test_unseen_rows.py::test_no_interval_of_a_count_lies_below_what_has_been_counted`

**How it showed.** One depot of 200 had a late rate of 0.283. The sample gave 0.29 ± 0.02, and the blocks then 0.085 ±
0.005, at which 13 of 20 jobs stopped. A count's interval could also stay below what had already been counted.

**Cause.** The handover let 2% of the cells be contradicted by any amount, and the blocks' intervals had no room for one odd
block. The honesty gate pooled all cells, and so missed it.

**Fix.** The blocks' intervals [leave room for unread blocks](estimates-unread-blocks.md), also after a sample, and one cell
that is 4.4 standard errors from the rows prevents the handover. A count's or positive sum's upper limit is moved past the
total so far. The gate now also fails if any one cell is far off in a fifth of the runs.

**Cost.** With small groups the blocks seldom take over, so the estimate stays as the sample left it. In the estimator's
test with 60 groups and 400 blocks they took over in none of 60 runs, where they had in most.

**Attacked.** By running: an odd block that raises one group's sum and mean, one that lowers them, and two odd blocks among 12 groups, with six
seeds each. Of 27,792 intervals 97% held, and the worst missed by two half-widths. The blocks never took over, so a handover itself was not seen.
