# A space after each comma of a CSV file stays in the text, and so do the quotes after it

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_a_filter_finds_the_text`, `tests/sql/test_everyday_values.py::test_quotes_after_the_space_are_quotes`

**How it showed.** `event = 'delivered'` found nothing, though the header and the numbers were trimmed.

**Cause.** Text is never trimmed, and a quote counts only as a field's first byte. (By reading.)

**Tried.** Nothing yet.
