# `least` of a negative zero, a union of `FLOAT` and a decimal, two uses of `HUGEINT`, and two spellings of an interval give other values than DuckDB

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_value_is_duckdbs_or_is_refused`

**How it showed.** A division gave the other infinity, 123456789.12 became 123456792, a median lost its half, and `TRY_CAST` gave NULL.

**Cause.** `least` normalises its arguments, a union is widened two branches at a time, `HUGEINT` is not marked in its type, and the parser
lacks those spellings. (By reading.)

**Tried.** Nothing yet.
