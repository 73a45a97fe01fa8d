# In a text table of over 256 MiB, numbers and dates that the survey missed are misread in silence

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_value_means_the_same_beyond_the_survey`

**How it showed.** `max(fee)` was `9.5` for 1250.75, and a zoned time was taken as local.

**Cause.** A column with no evidence is text, or has no zone, and no later value contradicts that. (By reading.)

**Tried.** A zoned time among local ones [is now refused](tables-one-value-overrules-a-column.md). Numbers and dates remain.
