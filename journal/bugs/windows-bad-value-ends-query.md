# One value that cannot be cast ends a continuous query, and its windows are then deleted

- **Status:** fixed
- **Class:** 1
- **Reported as:** windows 4
- **Found by:** the author of the `windows` report on `96875c7`
- **Tests:** `tests/streams/test_failed_windows.py::test_one_value_that_cannot_be_cast_does_not_end_a_query`, `tests/streams/test_failed_windows.py::test_one_bad_value_does_not_get_the_published_windows_deleted`, `tests/streams/test_failed_windows.py::test_a_failure_at_any_step_is_the_result_of_just_the_windows_that_hold_its_record`, `tests/streams/test_failed_windows.py::test_a_program_that_fails_on_one_windows_records_goes_on`, `tests/streams/test_failed_windows.py::test_no_client_shows_a_failed_window_as_an_empty_one`, `tests/streams/test_published_windows.py::test_the_windows_of_a_query_that_failed_are_kept_until_it_is_cancelled`, `tests/api/test_web.py::test_a_window_that_could_not_be_computed_shows_its_error`

**How it showed.** One record with `"n/a"` where the query cast to a number failed the job at once. Earlier windows that
were still open were never published, and after `--retention` all the others were deleted.

**Cause.** Any permanent failure of a task ended its job, and the collector took every ended job alike.

**Fix.** A failure to map or combine a pane becomes a row of the job's state, and so is committed with the chunks that
caused it. Such a row, or a failure to reduce or finish, makes the window's result an `error`, which every client shows.
A continuous job that fails all the same, as when its stream stops, keeps its windows until it is cancelled or its
stream is dropped.

**Cost.** A `window` event may lack `rows`. A table of windows may have a column `window_error`. A continuous job's
state has one more column, which is null.

**Attacked.** With a mapper and a reducer that failed for 25 s on any input, which found
`windows-program-outage-fails-windows`; and by killing one or two of three nodes after a failure that would not recur.
Reading found `windows-failure-known-to-one-partition`.
