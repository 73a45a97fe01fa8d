# Damage to the rows of a file of windows fails queries until that file is deleted

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [a related fix](streams-derived-file-is-not-remade.md)
- **Tests:** `tests/faults/test_store_copies.py::test_a_file_of_windows_with_damaged_rows_is_made_again`

**How it showed.** With one bit flipped before the footer, every query of the table failed. The error says to delete the file.

**Cause.** The planner, which writes these files, checks only their footers. The job that reads the rows cannot tell it.

**Tried.** Nothing yet.
