# Dates such as `30/12/2026`, numbers beside an `NA` or with a decimal comma, and nested JSON are silently text

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a review of `0d75ffb4` against outside cases
- **Tests:** `tests/sql/test_text_values.py::test_times_are_read_in_the_order_that_their_column_shows`, `tests/sql/test_text_values.py::test_a_column_is_read_as_its_values_settle`, `tests/sql/test_text_values.py::test_a_value_with_two_meanings_fails_only_the_queries_that_read_it`, `tests/sql/test_text_values.py::test_nested_json_has_lists_and_structs_in_the_table_and_its_sample`

**How it showed.** The README's late rate was wrong on a spreadsheet's export, a maximum was 9.5 and not 1250.75, and a list's length counted characters.

**Cause.** Inference knew only SQL's own forms, and fell back to text without a word.

**Fix.** [Each column's values settle its notation](../101-values-as-people-write-them.md). A value with two meanings fails the queries that read it,
and a column that is text by accident has a warning.

**Cost.** Such columns change type at the upgrade, and text tables' samples are built again. `--schema` keeps a column as text.
