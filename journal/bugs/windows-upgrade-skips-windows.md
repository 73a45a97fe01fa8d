# An upgrade fails every continuous query, and submitting it again leaves windows out

- **Status:** fixed
- **Class:** 5
- **Reported as:** streams 10
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/streams/test_published_windows.py::test_an_upgrade_leaves_out_no_window_of_a_named_query`, `tests/streams/test_published_windows.py::test_a_query_that_failed_goes_on_from_its_first_unpublished_window_when_it_is_submitted_again`

**How it showed.** Window 1 was second 0, and after an upgrade window 2 was second 6.

**Cause.** A new build failed every job of the old one. The next job of that name numbered its windows on, but began at
the watermark.

**Fix.** A continuous job goes on under the new build, which uses no checkpoint of another and so maps all unpublished
windows again. If a named job does fail, the next of that name, over the same windows, starts by default at its first
unpublished window.

**Cost.** None.

**Attacked.** By reading only: a new build that plans the query otherwise is not stopped by the plan's digest, and one that cannot load it fails the
job, so that a new submit goes on from its first unpublished window.
