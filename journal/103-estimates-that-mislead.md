# 103. Estimates that mislead

Two everyday statements showed early values that were neither estimates nor values so far:

| Statement | First answer | Exact | Why |
| --- | --- | --- | --- |
| This period's count less the last's | −1,977,042 | +5,747 | 1% of one period, less all of the other |
| Revenue per customer | 885.75 | 28.34 | a scaled sum over an unscaled distinct count |

Both cells were labelled. But `--until-error` stopped on them if a `count(*)` stood beside them, pandas dropped the PostgreSQL
port's notice, and `firstlight_usable_estimate_seconds` recorded 0.45 s for an answer whose percentiles were all NULL.

## What to show

| Option | Verdict |
| --- | --- |
| A louder label | No: a label does not survive a frame or a chart. |
| Compute the whole expression from unscaled inputs | It mends the second row only. In the first, one side is read whole. |
| Withhold every column with no interval | Too much: a maximum so far, or a share of a scaled total, is useful. |
| **Withhold what mixes scales** | Chosen. |

`analysis/scaling.rs` is a taint analysis of the plan. Each column collects the kinds of its inputs: so far, a partial total, a scaled
total, a whole total. A scaled total beside a value so far is mixed, and so is a whole total beside a partial one. If a mixed value
chooses rows, by a filter, a join, a key or a `LIMIT`, the rows are withheld too. It replaced two analyses of values so far, one for
each planner. A mean needs no scale, so `max(x) - avg(x)` is only a value so far.

## `usable`

The scheduler's verdict and the client's flag were one value, and want different things. A job with a bare maximum must not stay ahead
of the others for ever, but its estimate is not usable. So there are two: `precision` for the scheduler, and `is_usable` for clients and the metric.

## The PostgreSQL port

A row there cannot be marked. Whether an answer has a value so far depends on the data if the sample is of keys, so it cannot be
decided at the submit. If a job stops with one, the port submits the query again without `until_error`. That wastes one opening.

## CSV

An estimate's columns are renamed (`n_estimate`, `n_low`, `n_high`, `n_so_far`), and it gains `coverage` and, if it was cut off,
`rows_omitted`. A comment line would have broken readers of CSV, and standard error is not saved with the file. A script that expects the exact
answer's names now fails, which is the point.

No speed was measured: the analysis runs once, when a plan is loaded.
