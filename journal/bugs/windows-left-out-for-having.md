# A window with records is left out if a HAVING on its group key removes them all

- **Status:** fixed
- **Class:** 5
- **Reported as:** windows 8
- **Found by:** the author of the `windows` report on `96875c7`
- **Tests:** `tests/streams/test_window_names.py::test_a_window_with_records_is_not_left_out_for_its_having`

**How it showed.** A count over such groups never said 0.

**Cause.** The optimiser turned the `HAVING` into a `WHERE`.

**Fix.** No filter is pushed below an aggregate of windows.

Seen beside it: `max` of a joined column was refused, because the optimiser made the windows the inner side of a
semi-join. That rule now leaves continuous queries alone; `tests/streams/test_joined_tables.py` has the case.

**Cost.** Such a query holds the groups that it will drop.

**Attacked.** By running, with `TUMBLE` and `HOP`: `DISTINCT`, `ROLLUP`, an outer `WHERE`, a join and an `IN` above the aggregate all
gave 0. [`QUALIFY` did not](windows-left-out-for-qualify.md). A `HAVING` that is never true [was refused](windows-false-condition-is-refused.md).
