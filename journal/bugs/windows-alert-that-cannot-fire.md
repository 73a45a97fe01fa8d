# Some alerts that could never fire are accepted

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_alert_reach.py::test_a_having_that_passes_an_empty_window_is_refused`, `tests/streams/test_alert_conditions.py::test_a_condition_that_passes_an_empty_window_is_refused`

**How it showed.** A `HAVING` that passes an empty window was accepted without `empty_windows` above an outer join, with `ROLLUP`, and with
`NOT IN`.

**Cause.** Only a filter directly above an aggregate of the whole window is probed.

**Fix.** A condition on any aggregate is probed, in a filter, an inner join, a semi-join or an anti-join. One on the ranks of groups, as in a
top-k, is not. A tester of the fix added inner joins, and filters after a window function. A `HAVING` that holds only at some minutes of the hour
can still [fall between the probes](windows-alert-between-the-probes.md).

**Cost.** More queries must say `empty_windows => true` or `false`.
