# `coalesce` of a time or a date with bare text is refused in a select list

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_conversions.py::test_coalesce_takes_text_for_a_time_in_a_select_list`

**How it showed.** `SELECT coalesce(ts, '2024-01-01') FROM t` fails with "user-defined coercion failed", as in 96875c7. It works
in `WHERE`, and with `TIMESTAMP '2024-01-01'`.

**Cause.** DataFusion types a select list while it builds the plan, before our own coercion has read the text.

**Fix.** Until then the text is wrapped in a stand-in that has the other argument's type (`language/untyped_text.rs`). This also
serves `ifnull`, and booleans.

**Cost.** None.

**Attacked.** By its author, against DuckDB: as a key, in and around aggregates, with a far date, and with each kind of time.
A second reader added joins, windows, subqueries and parameters, and found nothing.
