# `date_trunc` and `date_bin` fail on 9999-12-31

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_an_open_end_has_a_month`, `tests/sql/test_exposed_functions.py::test_a_function_gives_its_references_values_or_an_error`

**How it showed.** They failed with a cast error, though no column had nanoseconds.

**Cause.** DataFusion's functions work in nanoseconds.

**Fix.** A date is given to them in microseconds, which is all that `date_bin` needed. If `date_trunc` fails, its times are moved by whole cycles of
400 years, in which the calendar repeats, and the results are moved back (`language/far_times.rs`).

**Cost.** A batch with a far time is truncated twice.
