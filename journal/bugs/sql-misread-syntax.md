# `m."Key"` reads the entry `key`, `count_if` sums integers, and `GROUP BY ALL` loses the total of an empty table

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql (seen, with no test)
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_subqueries.py::test_key_of_a_map_is_not_folded_to_lower_case`, `tests/sql/test_subqueries.py::test_count_if_counts_the_numbers_that_are_not_zero`, `tests/sql/test_subqueries.py::test_edge_of_the_syntax_is_answered_or_refused_as_in_duckdb`

**How it showed.** Each was seen by hand. The last needs a column that is computed from the alias of a constant.

**Cause.** Every name is folded to lower case, `count_if` only cast its argument to a number, and constants were looked
for before aliases had been substituted.

**Fix.** A map's key after a dot is refused unless it is in lower case, and the error shows the brackets to use.
`count_if` casts to a boolean first. Constants are looked for again after each substitution.

**Cost.** None.

**Attacked.** By running: `GROUP BY ALL` with aliases of constants, keys and aggregates, and `count_if` of no rows and over a window. No answer
was wrong. Maps were not tried.
