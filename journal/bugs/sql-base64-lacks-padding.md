# `encode(x, 'base64')` leaves out the padding

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the comparison of every function with DuckDB
- **Tests:** `tests/sql/test_exposed_functions.py::test_a_function_gives_its_references_values_or_an_error`

**How it showed.** Seven bytes gave `YSxiLCxhYg`, where DuckDB and PostgreSQL end with `==`.

**Cause.** DataFusion's `base64` is the form without padding.

**Fix.** The call asks for its padded form (`language/edge_values.rs`). `decode` reads both.

**Cost.** New texts do not equal those that were saved without padding.
