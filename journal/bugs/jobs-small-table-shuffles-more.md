# On a table of a few million rows, early answers can shuffle over twice what `--blocking` does

- **Status:** open
- **Class:** 5
- **Reported as:** suite 9
- **Found by:** the author of the `suite` report on `96875c7`
- **Tests:** `tests/faults/test_limits.py::test_early_answers_shuffle_little_more_than_a_blocking_run_on_a_small_table`

**How it showed.** `top_customers` on a million rows shuffles 3.0 MB, and 1.2 MB with `--blocking`. The promise is 1.25 times. With
3 million rows in blocks of 4,096 it was 1.2 times. No answer is wrong or late.

**Cause.** The rows sent are as many, but a job's first chunks also carry their observations, from which intervals are made. In a
table of few blocks, all chunks are among the first ([journal 16](../16-combining.md)).

**Tried.** It was measured again, and nothing was changed. To observe fewer chunks of a small table would take away its intervals,
and a costly query on a small table needs them as much as any. The excess is bounded by those first chunks, whatever the table's size.

**Mended in part.** A scan of up to 16 blocks can have no interval before its end, so it now observes none, and the case of a million rows passes.
With 3 million rows in 25 blocks the ratio is 1.85, and the test has that as its expected failure. With 10 million it is 1.13.

**Cost.** None.
