# A title above a CSV header, and a spreadsheet's empty rows, are counted as records

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a review of `0d75ffb4` against outside cases
- **Tests:** `tests/sql/test_csv_lines.py::test_lines_that_are_no_records_are_left_out`, `tests/sql/test_csv_lines.py::test_a_name_in_words_is_the_column_that_another_file_has_with_underscores`

**How it showed.** The title became the header, and the header a record, which made every column text. `,,,` added a group of NULLs.
`Scan Time` in one file and `scan_time` in another were two columns, each half NULL.

**Cause.** The first line was the only candidate for a header, and any line with enough fields was a record.

**Fix.** [Titles, comments and empty rows are left out](../102-one-rule-for-a-header.md), with a warning that names `--skip-lines` or
`--keep-empty-rows`. Names match between files without their spaces, hyphens and underscores.

**Cost.** A database's row of nothing but NULLs needs `--keep-empty-rows`.
