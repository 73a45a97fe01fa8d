# An estimate shows `row_number()`, or another window function of its groups' keys, as if it were exact

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_steps_above_groups.py::test_a_window_function_of_the_keys_is_exact_or_marked`

**How it showed.** With many small groups, `--until-error` stopped at a `row_number() OVER (ORDER BY k)` of 216 for 2,005, and a `sum(k) OVER ()` of
238,976 for 2,049,010. The estimate was `usable`, and named neither in `so_far` or `no_interval`. The PostgreSQL port returns such a value, with an interval of no width.
`count(*) OVER (ORDER BY k)`, which is the same number, is marked.

**Cause.** `Relation::window_function` in `analysis/scaling.rs` takes only `count` to depend on which groups have been met. `IntervalAnalysis` calls a column exact if it
uses no aggregate. (By reading.)

**Fix.** A window function that reads no aggregate is a value so far, as `count` was.

**Cost.** A value that combines one with a scaled total is withheld.
