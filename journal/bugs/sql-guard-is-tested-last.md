# A condition that can fail is tested before the one that guards it

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_guard_is_tested_first`, `tests/sql/test_rare_forms.py::test_a_guard_hides_only_the_errors_of_rows_that_it_decides`, `tests/sql/test_fuzz.py::test_repeated_plans_and_guarded_casts_agree_with_duckdb`

**How it showed.** `regexp_full_match(code, '[0-9]+') AND code::INT > 9` failed on `n/a`.

**Cause.** DataFusion puts cheap conditions first, and counts casts and divisions as cheap. In any order, it mostly evaluates both sides of an `AND` for every row.

**Fix.** When a predicate fails, its parts are tested one by one, each on the rows that the others leave undecided (`operators/guards.rs`). A cast that two
conditions share is no longer computed below their filter. See [journal 701](../701-guards.md).

**Cost.** A batch with a guarded bad value is tested again, and its conditions are compiled again. That was not measured.
