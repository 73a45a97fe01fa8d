# With no rows, the page hides that records were skipped

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 13
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_web_answers.py::test_the_page_mentions_skipped_records_when_no_row_matched`

**How it showed.** It said "every record counted once" and "nothing matched".

**Cause.** The notes were drawn only below a table.

**Fix.** They are shown for an empty or a written answer too, and the heading says that records are left out.

**Attacked.** By running: a count of nothing, a `HAVING` and a union that leave no row, and an `EXISTS`. Each named the
skipped record. `LIMIT 0` does not, but no record could change its answer.

**Cost.** None.
