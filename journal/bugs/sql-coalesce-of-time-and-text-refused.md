# `coalesce` of a time or a date with bare text is refused in a select list

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/sql/test_conversions.py::test_coalesce_takes_text_for_a_time_in_a_select_list`

**How it showed.** `SELECT coalesce(ts, '2024-01-01') FROM t` fails with "user-defined coercion failed", as in 96875c7. It works
in `WHERE`, and with `TIMESTAMP '2024-01-01'`.

**Cause.** Probably that DataFusion types a select list while it builds the plan, before our own coercion has read the text.

**Tried.** Nothing yet. The plan is to coerce the arguments when the call is planned.

**Cost.** None yet.
