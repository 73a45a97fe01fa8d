# The page's CSV file hands formulas to a spreadsheet, and does not say that it lacks rows

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** a review of `0d75ffb4` against outside cases
- **Tests:** `tests/api/test_web.py::test_a_download_hands_no_formula_to_a_spreadsheet`, `tests/api/test_web.py::test_a_downloaded_estimate_says_how_many_rows_it_lacks`

**How it showed.** Text such as `=1+1` was saved as it was. An estimate of 647,852 rows was saved as 10,000, with no sign of the rest.

**Cause.** Cells were only quoted, and the count of rows was shown only on the page.

**Fix.** A name or a text that starts like a formula gets an apostrophe. A file that lacks rows has the column `rows_omitted`.

**Cost.** A program that reads the page's file sees the apostrophes. `--format csv` has none.
