# A program's windows are not the table `windows_JOB`

- **Status:** fixed
- **Class:** 5
- **Reported as:** windows 8
- **Found by:** the author of the `windows` report on `96875c7`
- **Tests:** `tests/streams/test_window_names.py::test_a_programs_windows_are_a_table_under_its_id`

**How it showed.** There was no such table, so an unnamed program's windows could not be queried.

**Cause.** They were hidden from everybody, since a program may read what analysts cannot.

**Fix.** They are a table for the program's own user, and for everybody if the job has a name.

**Cost.** None.

**Attacked.** By running: a named and an unnamed program's tables could be read under their ids, also after their stream was dropped. Other users were not tried.
