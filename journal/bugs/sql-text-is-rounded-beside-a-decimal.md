# Text that is compared with a decimal is rounded to that decimal's digits

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_text_is_not_rounded_for_a_comparison`, `tests/sql/test_whole_text.py::test_text_is_compared_by_all_of_its_value`

**How it showed.** `attrs ->> 'kg' > 2.5` missed 2.54.

**Cause.** DataFusion cast the text to the other side's type, `DECIMAL(2,1)`.

**Fix.** Text that is no literal is compared with decimals in 38 places, and with dates as a timestamp (`language/compared_text.rs`).
`nullif(text, decimal)` is refused. See [journal 641](../641-conversions-that-nobody-wrote.md).

**Cost.** Such comparisons take 256 bits. Not measured. A stored continuous query keeps the old meaning, and says so.
