# Text inside a row, a list or a struct is rounded for a comparison

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_whole_text.py::test_text_is_compared_by_all_of_its_value`

**How it showed.** `(text, 1) IN (SELECT decimal, 1 …)` kept 3,000 rows for 300, and `[text] = [2.5]` kept 70 for 7.

**Cause.** [The earlier fix](sql-text-is-rounded-beside-a-decimal.md) looked only at a value's outermost type, and a subquery's first column.

**Fix.** It looks at every depth and every column (`language/compared_text.rs`).

**Cost.** Such comparisons take 256 bits.
