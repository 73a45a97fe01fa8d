# `cast_to_type` truncates where `CAST` rounds

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the comparison of every function with DuckDB
- **Tests:** `tests/sql/test_exposed_functions.py::test_a_function_gives_its_references_values_or_an_error`

**How it showed.** `cast_to_type(2.5, 1)` gave 2, and DuckDB 3.

**Cause.** DataFusion makes a cast of the call in its optimiser, after our own rules have corrected the casts.

**Fix.** The call becomes a cast once its arguments' types are settled (`language/edge_values.rs`).

**Cost.** None.
