# Some functions give a wrong value, such as `extract(minute FROM a - b)`

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 14
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_values.py::test_functions_give_their_usual_values`, `tests/sql/test_conversions.py::test_functions_of_times_have_their_usual_values`, `tests/sql/test_conversions.py::test_other_functions_have_their_usual_values`, `tests/sql/test_conversions.py::test_a_null_inside_a_list_sorts_as_the_greatest_item`

**How it showed.** The minutes of 2 days 05:30:10 were 3210. `$5` in a replacement vanished. `x ISNULL` and `lag(x, NULL)`
were `x`. A year had 360 days, series ended in 2262, summer time ended in 2099, and NULL matched NULL in `list_has_any`. A
series of dates dropped the hours of its step, and a NULL inside a list sorted as the least item under `DESC`.
`RANGE 29 PRECEDING` over dates counted months, and `list_sort` put NULLs first.

**Cause.** DataFusion and Arrow define these otherwise than DuckDB and PostgreSQL do. `date_diff` went through a float that
could not hold the microseconds.

**Fix.** `language/times.rs` and `functions.rs` rewrite each call, or replace it with a function of our own. For a year
after 2099, `AT TIME ZONE` uses the rules of a listed year with the same calendar.

**Cost.** `$1` in `regexp_replace` is now plain text: write `\1`. A query that relied on `extract(hour FROM a - b)` for all
the hours needs `epoch(a - b) / 3600`.

**Attacked.** Parts of differences, series, zones, replacements, offsets of `lag`, frames and sorts of lists, against
DuckDB. `list_has_any` of a list that is NULL was false if the other had no items but NULLs; that is mended.
