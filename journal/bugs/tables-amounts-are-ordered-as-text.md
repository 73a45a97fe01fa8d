# Amounts and times that are read as text are ordered by their letters, often with no warning

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions, and one of the documented limits
- **Tests:** `tests/sql/test_everyday_values.py::test_the_greatest_value_is_right_or_has_a_warning`, `tests/sql/test_everyday_values.py::test_a_zero_date_is_named_like_any_other_stray`, `tests/sql/test_everyday_values.py::test_a_stray_in_nested_json_is_named`, `tests/sql/test_doubtful_files.py::test_numbers_are_not_ordered_as_text`, `tests/sql/test_text_order.py::test_amounts_are_not_ordered_by_their_letters`, `tests/sql/test_text_order.py::test_codes_still_sort`

**How it showed.** `max` of `987`, `12 500` and `45 000` was `987`. `$9.50` sorted above `$10.25`, with a warning.

**Cause.** Such a column is plain text to SQL. The warning rests on a list of forms, and does not look inside structs.

**Fix.** The index lists the columns and members of which at least half looks like amounts or times, and a query that
[orders one as text](../695-asking-about-doubtful-files.md#ordering) is refused. A cast or `--schema` settles it.

**Cost.** Inference looks at each value a little longer. Not measured.
