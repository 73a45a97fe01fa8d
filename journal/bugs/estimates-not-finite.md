# A sum that is infinite or NaN had a narrow, finite interval from the sample

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples 10
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_unseen_rows.py::test_a_sum_that_is_not_finite_gets_no_narrow_interval`, `tests/sql/test_unseen_rows.py::test_a_sample_of_keys_gives_no_interval_for_a_sum_with_a_nan`

**How it showed.** With one such value in a million, 8 of 10 jobs stopped at a finite sum.

**Cause.** Values that are not finite were left out of the extreme rows, and out of the bounds.

**Fix.** They are extreme rows. An infinite bound allows no interval, and a value so far that is not finite is shown as it
is.
A sample of keys has no extreme rows, so a column in which its build has met a NaN has no bound.

**Cost.** The build screens every block of a float column, unless its file says that it has no NaN.

**Attacked.** By running. NaN, an infinity and a sum that overflows, bare and under `least`, `CASE` and `WHERE`, from rows, keys, blocks and
CSV. No interval was far off.
