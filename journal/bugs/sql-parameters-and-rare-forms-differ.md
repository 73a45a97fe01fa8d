# A parameter in a `UNION` or beside `sqrt`, a cast beside a catalog function, `a < b BETWEEN` and a constant `GROUP BY ALL` give other values

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_on_the_postgres_port`, `tests/sql/test_exact_rows.py::test_gives_duckdbs_rows_or_is_refused`, `tests/api/test_parameter_places.py::test_an_integer_is_not_compared_as_text`, `tests/api/test_parameter_places.py::test_a_double_is_not_made_single`, `tests/api/test_parameter_places.py::test_a_cast_rounds_in_a_query_of_the_catalog`, `tests/sql/test_rare_forms.py::test_a_comparison_applies_after_the_test_on_its_right`, `tests/sql/test_rare_forms.py::test_group_by_all_groups_by_no_constant`

**How it showed.** `SELECT 2.7::int, current_schema()` gave 2, a parameter was rounded or sorted as text, and two forms had other rows than
in DuckDB.

**Cause.** Inference did not look at unions, and took the root of a `REAL` for a `REAL`. Queries of the catalog run on bare DataFusion, which truncates. The parser
gives `<` and `BETWEEN` one precedence. Constant keys were dropped only beside an aggregate.

**Fix.** Parameters take their types from a set operation's other sides, and from coerced operands. A query of the catalog rounds its casts. A comparison
applies after a `BETWEEN`, `IN` or `LIKE` on its right. `GROUP BY ALL` with only constants and no aggregate groups nothing.

**Cost.** None.
