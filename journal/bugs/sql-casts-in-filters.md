# A cast to `BOOLEAN`, or a `TRY_CAST`, in a filter selects the wrong rows

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 17
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_values.py::test_a_cast_in_a_filter_is_honoured`, `tests/sql/test_conversions.py::test_casts_have_their_usual_values`, `tests/sql/test_conversions.py::test_a_compared_value_must_fit_its_cast`

**How it showed.** `WHERE i::BOOLEAN IS FALSE` skipped a block from -170 to 170 that held zeros. `TRY_CAST(i AS
DECIMAL(3,1)) > 2` kept 170, whose cast is NULL.

**Cause.** Pruning cast a block's bounds, though these casts do not keep order. The optimiser removes any cast to a decimal
from a comparison.

**Fix.** A condition with such a cast prunes nothing. A `TRY_CAST` to a decimal becomes a call, which the optimiser leaves
alone.

**Cost.** A filter with a `TRY_CAST` reads every block that its other conditions allow.

**Attacked.** About 55 filters with casts to decimals, integers, text, dates and times, against DuckDB. A plain `CAST`
to a narrower decimal was still dropped from a comparison, so that a value that did not fit gave a row and no error.
`language/narrowing.rs` now keeps it, and such a condition skips no blocks.
