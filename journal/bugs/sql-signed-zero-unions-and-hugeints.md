# `least` of a negative zero, a union of `FLOAT` and a decimal, two uses of `HUGEINT`, and two spellings of an interval give other values than DuckDB

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_value_is_duckdbs_or_is_refused`, `tests/sql/test_exposed_functions.py::test_a_function_gives_its_references_values_or_an_error`

**How it showed.** A division gave the other infinity, 123456789.12 became 123456792, a median lost its half, and `TRY_CAST` gave NULL.

**Cause.** `least` normalises its arguments, a union is widened two branches at a time, `HUGEINT` is not marked in its type, and the parser
lacks those spellings.

**Fix.** `least` and `greatest` of floats give one of their arguments unchanged (`language/float_extremes.rs`). A chain of unions is flattened before it is
widened. A cast to a list of `HUGEINT`s is marked as one of integers, and `//` divides a value that the query casts to `DECIMAL(38,0)` as a float. Both
spellings of an interval are read, in every edition. A table's column of `DECIMAL(38,0)` is still divided as an integer, since a saved `HUGEINT` has that type too.

**Cost.** `least` and `greatest` of floats no longer use the vectorised kernel, which was not measured.
