# A continuous query starts on a joined table that lacks a file, and shows none of its warnings

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_a_continuous_query_passes_on_its_tables_warnings`

**How it showed.** A file was open for writing at the submit. Every window lacked its rows, and nothing said so.

**Cause.** The planner threw the warnings away, and the query keeps its copy of the table. (By reading.)

**Tried.** Nothing yet.
