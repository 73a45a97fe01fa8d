# `date_trunc` and `date_bin` fail on 9999-12-31

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_an_open_end_has_a_month`

**How it showed.** They failed with a cast error, though no column had nanoseconds.

**Cause.** DataFusion's functions work in nanoseconds. (By reading.)

**Tried.** Nothing yet.
