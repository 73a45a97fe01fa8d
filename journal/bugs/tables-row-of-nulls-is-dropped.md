# A CSV row of only NULLs is dropped, even from Firstlight's own `--output`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_row_of_nulls_that_was_written_is_read_back`, `tests/sql/test_doubtful_files.py::test_a_row_of_nulls_beyond_the_survey_is_not_dropped_in_silence`, `tests/sql/test_csv_footers.py::test_every_line_of_a_jobs_output_is_a_record`

**How it showed.** Three rows read back as two. Beyond the survey there is no warning.

**Cause.** Such a row is taken for a spreadsheet's empty line.

**Fix.** Such a row is a record. Only [those that end a file](../695-asking-about-doubtful-files.md#last-lines) which is no job's output are left out, always with a warning.

**Cost.** A spreadsheet's empty row between records now counts, with a warning, as in DuckDB.
