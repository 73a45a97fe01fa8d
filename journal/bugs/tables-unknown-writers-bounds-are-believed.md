# Wrong Parquet bounds from a writer that is not known to be bad give a wrong exact answer

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_bounds_that_the_rows_contradict_give_no_wrong_answer`

**How it showed.** With one value hidden by its footer, `max(x) WHERE x < 1100000` was 7777777.

**Cause.** Bounds are believed unless their writer is listed, and are never checked against rows.

**Fix.** Bounds and counts of NULLs are believed only from listed writers, but [an earlier index keeps its own](tables-old-index-keeps-unknown-bounds.md).
[Rows are still not checked against bounds](../695-asking-about-doubtful-files.md#bounds), so a false footer that names a listed writer is believed.

**Cost.** No block of any other writer is skipped, and its estimates have no bounds to use.
