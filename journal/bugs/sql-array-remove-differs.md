# `array_remove` and `array_replace` change only the first match

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_driver_values.py::test_postgresqls_array_functions_answer_as_there_or_are_refused`, `tests/sql/test_exposed_functions.py::test_a_function_gives_its_references_values_or_an_error`

**How it showed.** `array_remove([2,1,2], 2)` gave `[1,2]`, and removing NULL gave NULL.

**Cause.** DataFusion's functions are exposed as they are.

**Fix.** Both change every match, and a NULL matches a NULL, as in PostgreSQL (`language/list_edits.rs`).

**Cost.** A query that wants only the first match must call `array_remove_n` or `array_replace_n`.
