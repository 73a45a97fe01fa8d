# A CSV row of only NULLs is dropped, even from Firstlight's own `--output`

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_row_of_nulls_that_was_written_is_read_back`, `tests/sql/test_doubtful_files.py::test_a_row_of_nulls_beyond_the_survey_is_not_dropped_in_silence`

**How it showed.** Three rows read back as two. Beyond the survey there is no warning.

**Cause.** Such a row is taken for a spreadsheet's empty line. (By reading.)

**Tried.** Nothing yet.
