# With the store away, an `--until-error` job that reads all of a cached table ends without its receipt

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** [the sixteenth auditor](../audit/runs.md#16-the-build-of-bf8e1e12)
- **Tests:** `tests/external/test_store_overload.py::test_a_job_that_stops_at_its_last_block_with_the_store_down_has_a_receipt`

**How it showed.** The job ended as `stopped` at a coverage of 1, with the warning about unchecked files. Its rows were right, but it had no
receipt, basis or intervals.

**Cause.** The last cut is finished as an exact answer, which has none of these. `coordinator/driver.rs` then relabels it as `stopped`,
because the store has not confirmed its files.

**Tried.** Nothing. The driver could add the receipt where it relabels the answer: its cut is the commit's, and its rows are the answer's own.

**Cost.** None.
