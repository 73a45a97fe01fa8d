# A continuous query is refused if a correlated subquery has a `HAVING` on its total, or a further subquery in its value or its correlation

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/streams/test_window_subqueries.py::test_other_correlated_subquery_reads_the_windows_once`

**How it showed.** A second reader compared what 96875c7 and this build accept over `TUMBLE`. Eleven forms had become "A
query can read its windows only once". The three in the test still are, and such a query that is running fails at the
upgrade. The first was answered wrongly before; the other two were accepted.

**Cause.** These forms are unnested with a second read of the outer table (`language/correlation/domain.rs`).

**Tried.** The other eight no longer need that read: `ANY` and `ALL`, a correlation under a projection, a `LATERAL`
total, `IN` of a total or of a `DISTINCT`, and a date that equals a timestamp. The plan for the rest is to left-join the
grouped total ourselves, and to treat an uncorrelated scalar subquery as a constant.

**Cost.** A `LATERAL` total beside windows is one join for each of its values.
