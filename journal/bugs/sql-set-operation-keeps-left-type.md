# `INTERSECT` and `EXCEPT` keep the left side's type, so a value's text can be wrong, and a row can come twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the fuzzer
- **Tests:** `tests/sql/test_values.py::test_a_set_operation_has_the_type_that_its_sides_have_in_common`,
  `tests/sql/test_values.py::test_integer_division_follows_the_type_of_a_set_operation`

**How it showed.** The fuzzer's seed 1325004, with `--unions`, gave decimals where DuckDB has floats. A date `EXCEPT` a timestamp was a date, and
its text lacked the time. The integers 16777216 and 16777217 `EXCEPT` a `FLOAT` were compared as one float, but came out as two rows.

**Cause.** DataFusion plans both operations as joins. It casts only the join's keys, and returns the left side's columns.

**Fix.** Numbers, dates and timestamps on both sides are cast to their common type, before copies are dropped or numbered
(`coerce_sides` in `language/set_operations.rs`).

**Cost.** Such a result's column has the wider type. Text beside a number keeps the left side's type, since DuckDB and PostgreSQL
disagree there, and so does a timestamp beside one of a finer unit, which could not hold [far dates](sql-nanoseconds-meet-far-dates.md).
An integer beside a decimal with no places, such as a `HUGEINT`, stayed an integer, until a later fix.

**Attacked.** About 800 queries were run against DuckDB and the build before the fix: all four operations, nested, with repeated names, with
ordered, limited and distinct sides, in and below subqueries, on lists, unsigned and huge numbers, zones and far dates. So were parameters on the
PostgreSQL port and early answers; a continuous query was only submitted. Both seeds that showed it now agree. The fix had two new bugs, both mended:
[a subquery failed on the widened column](sql-subquery-reads-a-widened-column.md), and `//` over integers that had become whole decimals kept a
fraction. [Three rare forms](sql-set-operation-is-not-always-widened.md) were mended later.
