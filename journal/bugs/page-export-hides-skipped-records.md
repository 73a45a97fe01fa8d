# The page's CSV of an exact answer hides that records were skipped

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_download_says_if_records_were_skipped`

**How it showed.** The card said so, but the file was a plain `JOB-exact.csv`.

**Cause.** The download knew only of coverage and omitted rows.

**Fix.** The file has a column `skipped_records`, for answers and for windows, and an answer with warnings says so in its file's name. No cost.
