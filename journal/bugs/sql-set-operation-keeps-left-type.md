# `INTERSECT` and `EXCEPT` keep the left side's type, so a value's text can be wrong, and a row can come twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_values.py::test_a_set_operation_has_the_type_that_its_sides_have_in_common`

**How it showed.** The fuzzer's seed 1325004, with `--unions`, gave decimals where DuckDB has floats. A date `EXCEPT` a timestamp was a date, and
its text lacked the time. The integers 16777216 and 16777217 `EXCEPT` a `FLOAT` were compared as one float, but came out as two rows.

**Cause.** DataFusion plans both operations as joins. It casts only the join's keys, and returns the left side's columns.

**Fix.** Numbers, dates and timestamps on both sides are cast to their common type, before copies are dropped or numbered
(`coerce_sides` in `language/set_operations.rs`).

**Cost.** Such a result's column has the wider type. Text beside a number keeps the left side's type, since DuckDB and PostgreSQL
disagree there, and so does a timestamp beside one of a finer unit, which could not hold [far dates](sql-nanoseconds-meet-far-dates.md).
