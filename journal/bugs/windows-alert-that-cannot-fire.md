# Some alerts that could never fire are accepted

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_alert_reach.py::test_a_having_that_passes_an_empty_window_is_refused`

**How it showed.** A `HAVING` that passes an empty window was accepted without `empty_windows` above an outer join, with `ROLLUP`, and with
`NOT IN`.

**Cause.** Only a filter directly above an aggregate of the whole window is probed.

**Fix.** Any filter, semi-join or anti-join above any aggregate is probed, except one that follows a window function over groups, as a
top-k does. A `HAVING` that holds only at some minutes of the hour can still fall between the probes.

**Cost.** More queries must say `empty_windows => true` or `false`.
