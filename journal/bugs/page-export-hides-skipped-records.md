# The page's CSV of an exact answer hides that records were skipped

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_download_says_if_records_were_skipped`

**How it showed.** The card said so, but the file was a plain `JOB-exact.csv`.

**Cause.** The download's name ignores skipped records. (By reading.)

**Tried.** Nothing yet.
