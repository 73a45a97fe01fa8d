# A query's name gives 404 while it is being used again

- **Status:** fixed
- **Class:** 5
- **Reported as:** windows 7
- **Found by:** the author of the `windows` report on `96875c7`
- **Tests:** `tests/streams/test_window_names.py::test_a_name_is_never_unknown_while_it_is_used_again`, `tests/streams/test_window_names.py::test_no_table_or_stream_hides_the_windows_of_a_running_query`

**How it showed.** Readers that attached by name during a new submit were told that there was no such job. If the
submitting node died just then, that lasted a minute. A table could also take the name, and hide the windows.

**Cause.** The name pointed at the new job before that had a plan.

**Fix.** The name's record keeps the previous job, which answers until the new one has a plan. An abandoned claim is
fenced after 5 s. No table or stream may take a running query's name.

**Cost.** A name's record gains a job id at its end.

**Attacked.** By running: names in another case are refused too. A stream's `NAME_rejected` and the table `windows_JOB`
[were not covered](windows-name-gives-another-table.md). The reuse of a name was only read.
