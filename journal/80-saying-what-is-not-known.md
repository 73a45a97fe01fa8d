# 80. Saying what is not known

## Rows that are missing from a stopped answer

`--until-error` looked only at the rows that were shown. On 16 million rows of the `incidents` layout, stopping at 10%:

| Query | From | Lacked a true row, before | After |
| --- | --- | --- | --- |
| Counts by service; one lasts three hours | blocks | 19 of 25 runs | 0 of 25; none stopped early |
| | rows | 0 of 12 | 0 of 12; all stopped, at 1.6% |
| Late rate by depot, with one 0.02 points above the `HAVING` threshold | blocks | 17 of 25 | 0 of 25; none stopped early |
| | rows | 8 of 12 | 0 of 12; none stopped early |
| `HAVING` a count that is near no depot's | either | 0 of 37 | 0 of 37; the median stop is where it was |

**`HAVING`.** The filter is divided into comparisons, each is judged by the interval of its own expression, and they are combined
in three-valued logic. Running the filter at the limits of each aggregate would have needed no analysis, but it misses a group
that straddles a narrow `BETWEEN`, and it counts twice the errors that cancel in a ratio. A group must be three standard errors
from the threshold, since it gets a new chance to seem decided at each estimate. Only the 2,000 or so largest hidden groups are
examined: intervals for two million would cost more than the estimate.

**A top k** is counted in the same way, but holds a job up only if a hidden group could beat the last row by more than the error
asked for. The hundredth and the next of two million customers are nearly tied, so a strict rule would never stop.

**A short-lived group, from blocks.** To be sure of a group in any 0.1% of the blocks takes thousands of blocks, which is all of
most tables, and `sql --table` would never stop. The index sees some such groups for nothing: `same_day` is the greatest service in
its blocks. A job now waits for such a block. **A key that sorts among the others is still missed**, and only a sample mends that.

## Why the clients say what they do

- **`so far`, and not `± ?`.** `206,056 ± ?` reads as an estimate of unknown quality, when it is a count of a quarter of the table. The
  event's `so_far` names such columns. It is not "at least", since a sum may fall, and a ratio move either way. Tracing them through
  the plan found three kinds with no mark at all: window functions over plain rows, `count(*) OVER ()` over groups, and a partial count
  used as a key.
- **`basis` stays `rows`** after the blocks take over, and while no level is whole. It says that a sample covers what the query reads.
  `unseen` is true in both cases: in the first the sample still bounds it, and in the second it is 100%. It was too small under
  `ROLLUP`, where each row was counted once for each set.
- **A bound is rounded up,** and coverage down, so that rounding never flatters an estimate.
- **The event has numbers, and each client makes the sentence.** One test holds all four to the same words.

## Proportions

This is reconstructed from the code and its history. `--until-error` at first judged a column in points if its name ended in
`_rate`. It stopped too soon on an exchange rate, and late or never on a late rate under another name: 5% of a rate of 0.1% is out
of reach, and nobody needs it. Now the plan decides (`sql/src/analysis/proportions.rs`). A mean of an indicator is a proportion, and so
is a count over a count whose conditions it shares, perhaps rounded or times 100. Any other mean is one only if its values have all
been 0 or 1. A form that is not recognised is judged against its own size, which for a small rate only makes the job read more.
