# A condition that tells `-0.0` from `0.0` is applied to both sides of a join on floats

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_values.py::test_a_condition_on_the_sign_of_zero_stays_on_its_side_of_a_join`

**How it showed.** `a JOIN b ON a.f = b.f WHERE 1 / a.f < 0` lost the rows in which `-0.0` had matched `0.0`.

**Cause.** DataFusion copies a condition on a key to the other side, as if equal values were the same.

**Fix.** Filters are not pushed through a join if one has a float key in a division, a cast or a function (`language/optimizer.rs`).

**Cost.** Such a query filters after its join, and so may skip fewer blocks. That was not measured.

**Attacked.** By running five more joins against DuckDB: with a comma, `USING`, `IN`, `||` and three tables. All were right. Of nine plans compared with
the build before, only that with a function of a float key had its filters moved, and it still skipped the same blocks.
