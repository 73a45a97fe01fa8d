# A hundred bytes of constants wedge or kill a node while the query is planned

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 3
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_costly_steps.py::test_folding_a_constant_stays_within_memory`, `tests/faults/test_costly_steps.py::test_abandoned_statements_do_not_wedge_a_node`

**How it showed.** `levenshtein` of two folded 3 MB constants held a thread for hours, with no job to cancel. Nested
`replace` asked for gigabytes.

**Cause.** DataFusion's optimiser calls functions on constants directly, with none of the metering that a running query
has.

**Fix.** While the optimiser runs, every function is wrapped (`language/folding.rs`). It is folded only if the run-time
cost model says that it takes one step, and a budget check comes before each call. Any other call is left for run time.

**Cost.** Two more walks of the plan, not measured. A large constant is computed for each batch rather than once.

**Attacked.** DataFusion's simplifications were searched for comparisons by type or by value. The wrapper hid
`make_array` from `array_has`, which cost a simplification and no answer; it is now exempt. Constants too costly to fold
gave the right answers in a filter, a projection and `VALUES`. A `LIMIT` that is such a call is refused.
