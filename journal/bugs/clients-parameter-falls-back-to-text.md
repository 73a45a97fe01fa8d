# An untyped parameter is moved by its offset, or rounded, in a `CREATE TABLE`, a `BETWEEN` and other places

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_driver_values.py::test_jdbcs_timestamp_keeps_its_time_of_day`, `tests/api/test_driver_values.py::test_an_untyped_number_is_not_rounded`, `tests/api/test_parameter_places.py::test_a_local_time_ignores_the_offset_that_jdbc_sends`, `tests/api/test_parameter_places.py::test_a_decimal_keeps_its_digits`

**How it showed.** JDBC's `setTimestamp` counted 16 rows for 14, and saved them.

**Cause.** Every error of inference is swallowed, and the parameter becomes text. Inference does not look inside a `CREATE`, and lacks
several places.

**Fix.** A parameter is text only if its place takes text. A statement that cannot be planned without values, as with `date_part(?, at)`, is typed
when it is bound. Inference also looks inside a `CREATE`, before `BETWEEN` and `IN`, at the other sides of a set operation and at the other arguments of any
call. A missing table or a passing fault fails the `Parse`. See [journal 700](../700-typing-parameters-when-they-are-bound.md).

**Cost.** Such a statement is planned a few more times at each `Bind`, which was not measured.
