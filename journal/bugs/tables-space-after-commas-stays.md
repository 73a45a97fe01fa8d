# A space after each comma of a CSV file stays in the text, and so do the quotes after it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_a_filter_finds_the_text`, `tests/sql/test_everyday_values.py::test_quotes_after_the_space_are_quotes`, `tests/sql/test_csv_lines.py::test_a_space_is_dropped_only_if_one_follows_every_delimiter`

**How it showed.** `event = 'delivered'` found nothing, though the header and the numbers were trimmed.

**Cause.** Text is never trimmed, and a quote counts only as a field's first byte.

**Fix.** A file is *spaced* if a space follows every delimiter of its header, or of its first records. Its unquoted fields are then trimmed,
and a quote opens a field after spaces. Our own output quotes text that starts with a space.

**Cost.** Such a file's start is read again.
