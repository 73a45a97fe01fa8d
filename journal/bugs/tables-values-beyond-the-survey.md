# In a text table of over 256 MiB, numbers and dates that the survey missed are misread in silence

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_value_means_the_same_beyond_the_survey`, `tests/sql/test_text_order.py::test_a_column_whose_values_inference_missed_is_not_compared_as_text`

**How it showed.** `max(fee)` was `9.5` for 1250.75, and a zoned time was taken as local.

**Cause.** A column with no evidence is text, or has no zone, and no later value contradicts that.

**Fix.** If a partial survey leaves a column blank, the starts of up to 256 other files are surveyed too. A column that is still blank
[cannot be ordered](../695-asking-about-doubtful-files.md#ordering), or compared with a written number or date, without a cast or `--schema`. A zoned time among local ones
[was already refused](tables-one-value-overrules-a-column.md).

**Cost.** Up to 12 MiB more are read for such a table.
