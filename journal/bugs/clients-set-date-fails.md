# JDBC's `setDate` fails against a `TIMESTAMPTZ`

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_driver_values.py::test_jdbcs_date_meets_an_instant`

**How it showed.** `2026-03-09 -04` gave a "Parser error".

**Cause.** The parser of parameters lacks a date with an offset.

**Fix.** A `timestamptz` parameter that is a date and an offset is that day's midnight at the offset.

**Cost.** None.
