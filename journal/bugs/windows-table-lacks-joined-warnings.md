# The table of a query's windows lacks the warnings of the tables that the query joins

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/streams/test_first_windows.py::test_the_table_of_windows_has_the_warnings_of_the_joined_table`

**How it showed.** It is what [the last fix](windows-drop-their-tables-warnings.md) leaves. A joined column was compared as text, and an answer from the table of windows did not say so.

**Cause.** The warnings are only in the continuous job's `started` event. (By reading.)

**Tried.** Nothing yet.
