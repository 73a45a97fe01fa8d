# A third join `USING` one column is refused as ambiguous

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the planner's developer, while writing another test
- **Tests:** `tests/sql/test_lookalikes.py::test_any_number_of_joins_may_use_one_column`

**How it showed.** `FROM t JOIN a USING (k) JOIN b USING (k) JOIN c USING (k)` failed with "Ambiguous reference to unqualified field k".

**Cause.** DataFusion takes namesakes for one column only if a single join has merged them all.

**Fix.** The binder writes such a join with `ON`, once it has spelled out each `*`.

**Cost.** None. Only joins that were refused are changed.

**What is left.** A third `NATURAL JOIN` on one column gets the same error. The manual lists it among the refused forms.
