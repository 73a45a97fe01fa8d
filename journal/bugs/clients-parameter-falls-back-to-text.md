# An untyped parameter is moved by its offset, or rounded, in a `CREATE TABLE`, a `BETWEEN` and other places

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_driver_values.py::test_jdbcs_timestamp_keeps_its_time_of_day`, `tests/api/test_driver_values.py::test_an_untyped_number_is_not_rounded`

**How it showed.** JDBC's `setTimestamp` counted 16 rows for 14, and saved them.

**Cause.** Every error of inference is swallowed, and the parameter becomes text. Inference does not look inside a `CREATE`, and lacks
several places. (By reading.)

**Tried.** Inference now looks inside a `CREATE` and before `BETWEEN` and `IN`. A missing table or a passing fault fails the `Parse`. Left are a
unit that is a parameter, as in `date_part(?, at)`, a union's branch and `lag`'s default. Those need values to be bound in the syntax tree.
