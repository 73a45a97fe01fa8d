# `lpad` and `rpad` panic for a constant negative length, if the filling is a column or NULL

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/sql/test_functions.py::test_padding_to_a_constant_negative_length_gives_nothing`

**How it showed.** `lpad(s, -1, s)` and `rpad(s, -2, NULL)` failed with "the query crashed: capacity overflow". The node went on.

**Cause.** [The earlier fix](sql-valid-query-fails.md), in `generators.rs`, raises a negative length to zero only if it is an array.
DataFusion makes a constant into one later, unless the filling is constant text too.

**Fix.** A constant length is raised to zero, as a column of them already was.

**Cost.** None.

**Attacked.** A tester ran six paddings to a negative length, with a cast, a NULL and an empty filling. None panicked.
