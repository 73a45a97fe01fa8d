# `array_remove` and `array_replace` change only the first match

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_driver_values.py::test_postgresqls_array_functions_answer_as_there_or_are_refused`

**How it showed.** `array_remove([2,1,2], 2)` gave `[1,2]`, and removing NULL gave NULL.

**Cause.** DataFusion's functions are exposed as they are. (By reading.)

**Tried.** Nothing yet.
