# A query that is still being planned fails if its saved table is replaced or dropped, and its owner then drops a further quota's worth

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the author of [the early deletion](../371-uploads-and-dropped-tables.md), by reading
- **Tests:** `tests/faults/test_saved_tables.py::test_a_query_keeps_a_table_that_is_replaced_twice_during_its_submit`

**How it showed.** A node is frozen after it has planned a query, and before it stores the plan. The table's owner replaces it twice through
another node. The job is then accepted, and fails: "`upload.csv` is gone". The error advises `table add`, which does not apply to a saved
table. No answer is wrong, and the query works when it is sent again.

**Cause.** `trim_dropped` spares only the tables of stored plans. The garbage collector's hour covers a plan that is not yet stored, but the early
deletion does not wait for it.

**Tried.** Nothing. A submit could look at its tables again after it has stored its plan, and end with `table_changed`, which clients retry.

**Cost.** None.
