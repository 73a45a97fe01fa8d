# A continuous query starts on a joined table that lacks a file, and shows none of its warnings

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_a_continuous_query_passes_on_its_tables_warnings`, `tests/streams/test_first_windows.py::test_an_unfinished_file_bars_only_a_new_query_and_python_shows_other_warnings`

**How it showed.** A file was open for writing at the submit. Every window lacked its rows, and nothing said so.

**Cause.** The planner threw the warnings away, and the query keeps its copy of the table.

**Fix.** A continuous query is refused while a table that it joins has a file that is still being written. Its tables' other warnings are in
`started`, which every reader gets, and which the command line and Python show. The page and the table of windows do not show them.

**Cost.** Such a submit must wait for the writer.
